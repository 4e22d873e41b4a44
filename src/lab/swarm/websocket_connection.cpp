#include "lab/swarm/connection.h"
#include "lab/world/tcp_model.h"

namespace holdfast::inline lab {
namespace {

// TCP, TLS and the upgrade each take a round trip before the first message.
constexpr int kHandshakeRounds = 3;
constexpr std::size_t kHandshakeBytes = 400;
// Past this the real socket is left unread, so that the relay finds its connection behind.
constexpr std::size_t kMaxUnsentBytes = 16 << 10;
constexpr Duration kRetransmitTime = 200ms;

// One direction of a relay's gate, as TCP sees it: what the gate drops or holds is late, and so is all after
// it.
class GateCrossing {
 public:
  // Moves messages from `take` to `give`, as far as `cross` lets them.
  void move(TrueTime now, const auto& take, const auto& cross, const auto& give) {
    while (now >= due_ && (message_ || (message_ = take()))) {
      if (!std::exchange(crossed_, false)) {
        const Arrivals arrivals = cross(PacketShape{message_->size() + kTcpHeaderBytes, true});
        if (arrivals.empty() || *arrivals.begin() > now + 1ms) {
          crossed_ = !arrivals.empty();
          due_ = crossed_ ? *arrivals.begin() : now + kRetransmitTime;
          return;
        }
      }
      give(*std::exchange(message_, std::nullopt));
    }
  }

  [[nodiscard]] TrueTime due() const { return message_ ? due_ : kForever; }

 private:
  std::optional<Bytes> message_;
  bool crossed_ = false;
  TrueTime due_{};
};

// The real WebSocket stands for the relay's end only: each message then crosses a model of TCP over the
// viewer's link. In that model an empty message is the end of the stream.
class WebSocketConnection final : public Connection {
 public:
  WebSocketConnection(ConnectionId id, const Destination& destination, Device& device, LabViewer& listener)
      : id_(id),
        target_(destination.watch),
        device_(device),
        gate_(device.thread.swarm.gates[device.thread.swarm.world.position(destination.relay)]),
        listener_(listener),
        tcp_(device.thread.swarm.world, device.plan.index, destination.relay, device.link,
             device.shared_link) {
    ++device_.thread.websockets;
    ++device_.websockets;
    tcp_.viewer_end().send(Bytes(kHandshakeBytes));
  }

  ~WebSocketConnection() override {
    --device_.thread.websockets;
    --device_.websockets;
  }

  void move_network(TrueTime now) override {
    network_due_ = kForever;
    if (cut_) return;
    const Party self = Party::viewer(device_.plan.index);
    tcp_.poll(now);
    up_.move(
        now, [&] { return tcp_.relay_end().take_message(); },
        [&](PacketShape shape) { return gate_.receive(now, shape, self); },
        [&](Bytes message) { reach_relay(std::move(message)); });
    down_.move(
        now, [&] { return now < news_at_ ? std::nullopt : take_from_relay(); },
        [&](PacketShape shape) { return gate_.send(now, shape, self); },
        [&](Bytes message) { tcp_.relay_end().send(std::move(message)); });
    network_due_ = std::min({tcp_.poll(now), up_.due(), down_.due(), now < news_at_ ? news_at_ : kForever});
    device_.down_bytes += tcp_.down_bytes() - counted_bytes_;
    counted_bytes_ = tcp_.down_bytes();
    // A stalled viewer's receive window closes.
    while (inbox_bytes_ < kStalledInputBytes) {
      std::optional<Bytes> message = tcp_.viewer_end().take_message();
      if (!message) break;
      if (!alive_) continue;
      inbox_bytes_ += message->size();
      inbox_.push_back(*std::move(message));
      browser_due_ = now;
    }
    window_closed_ = inbox_bytes_ >= kStalledInputBytes;
  }

  void deliver(TrueTime now) override {
    for (const Bytes& message : std::exchange(inbox_, {})) {
      if (alive_) reach_viewer(now, message);
    }
    inbox_bytes_ = 0;
    if (window_closed_) network_due_ = now;
  }

  void poll(TrueTime /*now*/) override { browser_due_ = kForever; }

  [[nodiscard]] bool failed() const override { return !alive_ || cut_; }

  void send(TrueTime now, ByteView message) override {
    if (!alive_ || rounds_at_viewer_ < kHandshakeRounds) return;
    tcp_.viewer_end().send(Bytes(message.begin(), message.end()));
    network_due_ = now;
  }

  void close(TrueTime now) override {
    if (std::exchange(alive_, false)) tcp_.viewer_end().send({});
    network_due_ = now;
  }

  void vanish() override {
    alive_ = false;
    cut_ = true;
  }

  // TCP does not outlive its address, and the relay is told nothing.
  void rebind() override {
    cut_ = true;
    browser_due_ = {};
  }

 private:
  void reach_relay(Bytes message) {
    if (message.empty()) {
      socket_.reset();
    } else if (rounds_at_relay_ == kHandshakeRounds) {
      if (socket_) socket_->send(std::move(message));
    } else if (++rounds_at_relay_ < kHandshakeRounds) {
      tcp_.relay_end().send(std::move(message));
    } else {
      socket_ = device_.thread.web.open(target_, [this] {
        news_at_ = device_.thread.swarm.clock.now();
        network_due_ = std::min(network_due_, news_at_);
        device_.bring_forward(network_due_, {});
      });
    }
  }

  std::optional<Bytes> take_from_relay() {
    if (!socket_ || window_closed_ || tcp_.relay_end().unsent_bytes() >= kMaxUnsentBytes) return std::nullopt;
    if (socket_->opened() && !std::exchange(upgraded_, true)) return Bytes(kHandshakeBytes);
    if (!socket_->ended()) return socket_->take_message();
    socket_.reset();
    return Bytes();
  }

  void reach_viewer(TrueTime now, const Bytes& message) {
    if (message.empty()) {
      alive_ = false;
    } else if (rounds_at_viewer_ == kHandshakeRounds) {
      listener_.on_message(id_, message);
    } else if (++rounds_at_viewer_ < kHandshakeRounds) {
      tcp_.viewer_end().send(message);
      network_due_ = now;
    } else {
      listener_.on_opened(id_);
    }
  }

  ConnectionId id_;
  WebTarget target_;
  Device& device_;
  ServerGate& gate_;
  LabViewer& listener_;
  TcpOverLink tcp_;
  GateCrossing up_;
  GateCrossing down_;
  std::unique_ptr<WebSocket> socket_;
  TrueTime news_at_ = -kForever;  // a viewer in modelled time may not have come so far
  std::vector<Bytes> inbox_;
  std::size_t inbox_bytes_ = 0;
  std::uint64_t counted_bytes_ = 0;
  int rounds_at_relay_ = 0;
  int rounds_at_viewer_ = 0;
  bool upgraded_ = false;
  bool window_closed_ = false;
  bool alive_ = true;
  bool cut_ = false;
};

}  // namespace

std::unique_ptr<Connection> open_websocket(TrueTime /*now*/, ConnectionId id, const Destination& destination,
                                           Device& device, LabViewer& listener) {
  return std::make_unique<WebSocketConnection>(id, destination, device, listener);
}

}  // namespace holdfast::inline lab
