#include "core/base/prefetch.h"
#include "lab/swarm/connection.h"
#include "lab/swarm/local_address.h"
#include "transport/net/udp_socket.h"
#include "transport/quic/webtransport_client.h"

namespace holdfast::inline lab {
namespace {

// Half a minute of a held stream.
constexpr std::size_t kMaxPacketsUnderWay = 16384;
constexpr std::size_t kPacketsAtGate = 16;

// A UDP socket that the thread's loop reads for as long as it exists.
class WatchedSocket final : public ViewerSocket {
 public:
  WatchedSocket(Device& device, const Address& peer, Receiver receiver)
      : loop_(device.thread.loop), peer_(peer), socket_(local_address_for(peer)) {
    UdpSocket::Receiver of_packets = [peer, &clock = device.thread.swarm.clock,
                                      receiver = std::move(receiver)](const Address& from, ByteView packet) {
      if (from == peer) receiver({clock.now(), packet, packet.size()});
    };
    loop_.watch(socket_.descriptor(),
                [this, &device, &thread = device.thread, of_packets = std::move(of_packets)] {
                  prefetch_bytes(&device, sizeof(device));  // during the system call
                  ++thread.sockets_read;
                  socket_.receive(of_packets);
                });
  }
  ~WatchedSocket() override { loop_.unwatch(socket_.descriptor()); }
  WatchedSocket(const WatchedSocket&) = delete;
  WatchedSocket& operator=(const WatchedSocket&) = delete;

  void send(ByteView packet) override { socket_.send(peer_, packet); }
  void flush() override { socket_.flush(); }

 private:
  EventLoop& loop_;
  Address peer_;
  UdpSocket socket_;
};

class WebTransportConnection final : public Connection, WebTransportClientHost {
 public:
  WebTransportConnection(TrueTime now, ConnectionId id, const Destination& destination, Device& device,
                         LabViewer& listener)
      : id_(id),
        relay_(destination.relay),
        address_(destination.watch.address),
        device_(device),
        pool_(device.thread.pool),
        gate_(swarm().gates[swarm().world.position(relay_)]),
        propagation_(swarm().world.propagation(device.plan, relay_)),
        listener_(listener),
        to_link_(pool_, kMaxPacketsUnderWay),
        in_link_(pool_, kMaxPacketsUnderWay),
        up_(pool_, kMaxPacketsUnderWay),
        client_(Instant{now},
                {destination.contact, destination.watch.path, swarm().directory.ca_file(),
                 device.thread.is_modelled()},
                *this) {
    open_socket();
  }

  void move_network(TrueTime now) override {
    move(to_link_, now);
    move(in_link_, now);
    network_due_ = std::min(to_link_.next_due(), in_link_.next_due());
  }

  void use_socket(TrueTime now) override {
    if (move(up_, now)) socket_->flush();
  }

  [[nodiscard]] TrueTime socket_due() const override { return up_.next_due(); }

  void prefetch() const override {
    prefetch_bytes(this, sizeof(*this));
    to_link_.prefetch();
  }

  void prefetch_browser(int depth) const override {
    client_.prefetch(depth);
    if (depth > 0) return;
    in_link_.prefetch();
    up_.prefetch();
    prefetch_bytes(inbox_.data(), sizeof(Bytes));
  }

  void deliver(TrueTime now) override {
    now_ = now;
    for (Bytes& packet : inbox_) {
      if (alive_) client_.on_packet(Instant{now}, packet);
      pool_.give_back(std::move(packet));
    }
    inbox_.clear();
  }

  void poll(TrueTime now) override {
    now_ = now;
    browser_due_ = alive_ ? std::min(client_.poll(Instant{now}).time_since_epoch(), kForever) : kForever;
  }

  [[nodiscard]] bool failed() const override { return !alive_; }

  void send(TrueTime now, ByteView message) override {
    now_ = browser_due_ = now;
    if (alive_) client_.send(Instant{now}, message);
  }

  void close(TrueTime now) override {
    now_ = now;
    if (std::exchange(alive_, false)) client_.close(Instant{now});
  }

  void vanish() override { alive_ = false; }

  void rebind() override {
    old_socket_ = std::move(socket_);
    ++binding_;
    open_socket();
  }

 private:
  // Where a packet is when its time comes.
  enum class Leg : std::uint8_t { kAtSharedLink, kAtLink, kAtViewer, kAtGate, kAtRelay };
  struct Label {
    Leg leg{};
    std::uint8_t binding = 0;  // which of the viewer's addresses it was sent to
  };
  using Line = DelayLine<Label>;

  [[nodiscard]] SwarmCommons& swarm() const { return device_.thread.swarm; }
  [[nodiscard]] Party self() const { return Party::viewer(device_.plan.index); }

  void open_socket() {
    ViewerSocket::Receiver receiver = [this, binding = binding_](const ViewerSocket::Batch& batch) {
      on_batch(binding, batch);
    };
    std::optional<PortPool>& ports = device_.thread.ports;
    socket_ = ports ? ports->open(device_.plan.index, address_, std::move(receiver),
                                  [this](int depth) { prefetch_for_batch(depth); })
                    : std::make_unique<WatchedSocket>(device_, address_, std::move(receiver));
  }

  void prefetch_for_batch(int depth) const {
    if (depth == 0) return prefetch_bytes(this, sizeof(*this));
    prefetch_bytes(&device_, sizeof(device_));
    to_link_.prefetch();
  }

  void on_batch(std::uint8_t binding, const ViewerSocket::Batch& batch) {
    device_.down_bytes += batch.bytes.size();
    // The link is shared with the viewer's other connections, and must meet their packets in order of time.
    const Leg leg = device_.shared_link != nullptr ? Leg::kAtSharedLink : Leg::kAtLink;
    for (ByteView rest = batch.bytes; !rest.empty();) {
      std::array<ByteView, kPacketsAtGate> packets;
      std::array<PacketShape, kPacketsAtGate> shapes;
      std::array<Arrivals, kPacketsAtGate> arrivals;
      std::size_t count = 0;
      for (; count < kPacketsAtGate && !rest.empty(); ++count) {
        packets[count] = rest.first(std::min(batch.packet_bytes, rest.size()));
        shapes[count] = PacketShape::udp(packets[count].size());
        rest = rest.subspan(packets[count].size());
      }
      gate_.send(batch.came_at, std::span(shapes).first(count), self(), arrivals);
      for (std::size_t at = 0; at < count; ++at)
        to_link_.add(arrivals[at], propagation_, {leg, binding}, pool_.copy(packets[at]));
    }
    network_due_ = std::min(network_due_, to_link_.next_due());
    device_.bring_forward(to_link_.next_due(), device_.slack);
    // Nothing that is sent later can pass it on the way to the link, by more than the kernel's ports do.
    const bool leads = to_link_.last_due() <= batch.came_at + device_.slack + kModelledTick;
    if (leads && device_.slack > Duration{} && batch.is_recent) {
      device_.known_until = std::max(device_.known_until, to_link_.last_due());
      device_.thread.fed.push_back(&device_.wake_at);
    }
  }

  // False if nothing was due.
  bool move(Line& line, TrueTime now) {
    const bool is_due = line.next_due() <= now;
    while (line.next_due() <= now) {
      Line::Packet packet = line.take();
      advance(packet);
      pool_.give_back(std::move(packet.bytes));
    }
    return is_due;
  }

  void advance(Line::Packet& packet) {
    const PacketShape shape = PacketShape::udp(packet.bytes.size());
    const auto onward = [&](const Arrivals& arrivals, Leg leg) {
      Line& line = leg < Leg::kAtViewer ? to_link_ : leg == Leg::kAtViewer ? in_link_ : up_;
      line.add(arrivals, {}, {leg, packet.label.binding}, std::move(packet.bytes));
    };
    const auto comes_out = [&](Direction way, Duration past_link) {
      const std::optional<TrueTime> out = device_.link.come_out(packet.at - past_link, way, relay_);
      if (out && *out + past_link > packet.at) onward(Arrivals(*out + past_link), packet.label.leg);
      return out == packet.at - past_link;
    };
    switch (packet.label.leg) {
      case Leg::kAtSharedLink:
        if (const auto out = device_.shared_link->pass(packet.at, shape))
          onward(Arrivals(*out), Leg::kAtLink);
        break;
      case Leg::kAtLink:
        onward(device_.link.down(packet.at, shape, relay_), Leg::kAtViewer);
        break;
      case Leg::kAtViewer:
        if (comes_out(Direction::kIn, {}) && alive_ && packet.label.binding == binding_ &&
            device_.stall.takes(packet.at, packet.bytes.size())) {
          prefetch_bytes(packet.bytes.data(), packet.bytes.size());
          inbox_.push_back(std::move(packet.bytes));
          browser_due_ = std::min(browser_due_, packet.at);
        }
        break;
      case Leg::kAtGate:
        if (comes_out(Direction::kOut, propagation_))
          onward(gate_.receive(packet.at, shape, self()), Leg::kAtRelay);
        break;
      case Leg::kAtRelay:
        socket_->send(packet.bytes);
        break;
    }
  }

  void send_packet(ByteView packet) override {
    up_.add(device_.link.up(now_, PacketShape::udp(packet.size()), relay_), propagation_, {Leg::kAtGate},
            pool_.copy(packet));
  }

  void on_opened(Instant /*now*/) override { listener_.on_opened(id_); }

  void on_message(Instant /*now*/, ByteView message) override {
    if (alive_) listener_.on_message(id_, message);
  }

  void on_closed(Instant /*now*/) override { alive_ = false; }

  ConnectionId id_;
  RelayId relay_;
  Address address_;
  Device& device_;
  PacketPool& pool_;
  ServerGate& gate_;
  Duration propagation_;
  LabViewer& listener_;
  Line to_link_;
  Line in_link_;
  Line up_;
  std::vector<Bytes> inbox_;
  TrueTime now_{};
  bool alive_ = true;
  std::uint8_t binding_ = 0;
  std::unique_ptr<ViewerSocket> socket_;
  std::unique_ptr<ViewerSocket> old_socket_;  // what is still sent to it counts
  WebTransportClient client_;
};

}  // namespace

std::unique_ptr<Connection> open_webtransport(TrueTime now, ConnectionId id, const Destination& destination,
                                              Device& device, LabViewer& listener) {
  return std::make_unique<WebTransportConnection>(now, id, destination, device, listener);
}

}  // namespace holdfast::inline lab
