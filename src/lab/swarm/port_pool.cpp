#include "lab/swarm/port_pool.h"

#include <netinet/udp.h>
#include <sys/epoll.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <deque>
#include <map>

#include "core/base/random.h"
#include "lab/swarm/lateness.h"
#include "lab/swarm/local_address.h"
#include "transport/net/descriptor.h"
#include "transport/net/envelope.h"

namespace holdfast::inline lab {
namespace {

// The kernel caps each port's buffer. So many are opened that together they hold a new slide for all the
// viewers of a thread that is late.
constexpr int kKernelBufferBytes = 128 << 20;
constexpr std::size_t kMostPortsForBuffers = 128;
constexpr std::uint32_t kFirstOwnHost = 0x7f400000;  // 127.64.0.0
constexpr std::size_t kBatchesInRead = 16;
constexpr std::size_t kPacketsInFlush = 64;
// The odd size keeps the buffers out of each other's cache sets.
constexpr std::size_t kBatchBytes = (64 << 10) + 192;

struct Route {
  Address relay;
  std::uint32_t port = 0;      // its place in the pool
  std::uint32_t own_host = 0;  // on loopback

  friend bool operator==(const Route&, const Route&) = default;
  friend std::size_t hash_value(const Route& route) {
    std::uint64_t relay_host = 0;
    std::memcpy(&relay_host, &route.relay.ip[sizeof(relay_host)], sizeof(relay_host));
    const std::uint64_t own = (std::uint64_t{route.own_host} << 32) + route.port;
    return Random(own).fork(relay_host + route.relay.port).next();
  }
};

struct Port {
  Port(const Address& local, bool has_own_hosts)
      : family(is_ipv4(local) ? AF_INET : AF_INET6),
        socket(check_system(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                            "cannot open a UDP socket")) {
    set(SOL_SOCKET, SO_RCVBUF, kKernelBufferBytes);
    set(SOL_SOCKET, SO_TIMESTAMP, 1);
    set(SOL_SOCKET, SO_RXQ_OVFL, 1);
    set(SOL_UDP, UDP_GRO, 1);
    set(SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
    SocketAddress name = to_socket_address(local, family);
    if (has_own_hosts) {
      set(SOL_IP, IP_PKTINFO, 1);
      set(SOL_SOCKET, SO_BINDTODEVICE, std::to_array("lo"));
      name.v4.sin_addr = {};
    }
    check_system(bind(socket.get(), &name.any, socket_address_size(family)), "cannot bind a UDP socket");
  }

  void set(int level, int name, const auto& value) const {
    check_system(setsockopt(socket.get(), level, name, &value, sizeof(value)), "setsockopt");
  }

  [[nodiscard]] std::size_t buffer_bytes() const {
    int bytes = 0;
    socklen_t size = sizeof(bytes);
    check_system(getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &size), "getsockopt");
    return bytes;
  }

  int family;
  Descriptor socket;
  std::uint32_t overflowed = 0;
};

}  // namespace

class PortPool::State {
 public:
  class Lease final : public ViewerSocket {
   public:
    Lease(State& pool, const Route& route, Receiver receiver, Prefetch prefetch)
        : pool_(pool), route_(route) {
      pool.receivers_.emplace(route, Owner{std::move(receiver), std::move(prefetch)});
    }
    ~Lease() override { pool_.receivers_.erase(route_); }

    void send(ByteView packet) override { pool_.send(route_, packet); }

   private:
    State& pool_;
    Route route_;
  };

  explicit State(const RunClock& clock) : clock_(clock) {
    for (std::size_t at = 0; at < kBatchesInRead; ++at) {
      envelopes_[at].bytes = {&space_[at * kBatchBytes], kBatchBytes};
      messages_[at].msg_hdr = envelopes_[at].header();
    }
  }

  // Ports are taken in turn, so that one is long idle before the same relay hears from it again.
  Route find_route(std::uint32_t viewer, const Address& relay) {
    const bool has_own_host = gives_own_addresses(relay);
    const Address local = has_own_host ? loopback_address(0) : local_address_for(relay);
    Bank& bank = banks_[local];
    Route route{.relay = relay, .own_host = has_own_host ? kFirstOwnHost + viewer : 0};
    const bool has_enough =
        bank.buffer_bytes >= kKernelBufferBytes || bank.ports.size() >= kMostPortsForBuffers;
    for (std::size_t tried = 0; has_enough && tried < bank.ports.size(); ++tried) {
      route.port = bank.ports[bank.turn++ % bank.ports.size()];
      if (!receivers_.contains(route)) return route;
    }
    route.port = ports_.size();
    const Port& port = ports_.emplace_back(local, has_own_host);
    epoll_event wish{.events = EPOLLIN, .data = {.u32 = route.port}};
    check_system(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, port.socket.get(), &wish), "epoll_ctl");
    bank.ports.push_back(route.port);
    bank.buffer_bytes += port.buffer_bytes();
    ready_.resize(ports_.size());
    return route;
  }

  TrueTime read(const std::function<void()>& after_some) {
    const Duration wall = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
    const TrueTime now = clock_.now();
    const Reading reading{
        .from = std::min(std::exchange(read_up_to_, now), now), .until = now, .start = wall - now};
    const int count = epoll_wait(poller_.get(), ready_.data(), static_cast<int>(ready_.size()), 0);
    for (int at = 0; at < count; ++at) {
      for (bool has_more = true; has_more; after_some()) has_more = read_some(ready_[at].data.u32, reading);
    }
    return now;
  }

  void send(const Route& route, ByteView packet) {
    waiting_.push_back({route, waiting_bytes_.size(), packet.size()});
    waiting_bytes_.insert(waiting_bytes_.end(), packet.begin(), packet.end());
    if (waiting_.size() == kPacketsInFlush) flush();
  }

  // What the kernel will not take is lost.
  void flush() {
    std::ranges::sort(waiting_, {},
                      [](const Waiting& each) { return std::pair(each.route.port, each.start); });
    std::array<Envelope, kPacketsInFlush> envelopes;
    std::array<mmsghdr, kPacketsInFlush> messages;
    for (std::size_t at = 0; at < waiting_.size(); ++at)
      messages[at].msg_hdr = address(waiting_[at], envelopes[at]);
    for (std::size_t next = 0, end = 0; next < waiting_.size();) {
      const std::uint32_t port = waiting_[next].route.port;
      while (end < waiting_.size() && waiting_[end].route.port == port) ++end;
      next += std::max(sendmmsg(ports_[port].socket.get(), &messages[next], end - next, 0), 1);
    }
    waiting_.clear();
    waiting_bytes_.clear();
  }

  [[nodiscard]] std::size_t ports() const { return ports_.size(); }
  [[nodiscard]] std::uint64_t overflowed_batches() const { return overflowed_; }

 private:
  // The ports of one local address.
  struct Bank {
    std::vector<std::uint32_t> ports;
    std::size_t buffer_bytes = 0;
    std::size_t turn = 0;
  };

  struct Owner {
    ViewerSocket::Receiver receiver;
    Prefetch prefetch;
  };

  struct Reading {
    TrueTime from;
    TrueTime until;
    Duration start;  // of the run, on the wall clock, by which the kernel stamps
  };

  struct Waiting {
    Route route;
    std::size_t start;
    std::size_t bytes;
  };

  msghdr address(const Waiting& packet, Envelope& envelope) {
    const Route& route = packet.route;
    envelope.peer = to_socket_address(route.relay, ports_[route.port].family);
    envelope.bytes = {waiting_bytes_.data() + packet.start, packet.bytes};
    msghdr header = envelope.header();
    header.msg_controllen = 0;
    if (route.own_host != 0)
      add_control(header, SOL_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = {htonl(route.own_host)}});
    return header;
  }

  // True if there may be more from before the reading began.
  bool read_some(std::uint32_t port, const Reading& reading) {
    const int count = recvmmsg(ports_[port].socket.get(), messages_.data(), kBatchesInRead, 0, nullptr);
    const TrueTime now = clock_.now();
    ViewerSocket::Batch batch;
    owned_.clear();
    for (int at = 0; at < count; ++at) {
      mmsghdr& message = messages_[at];
      batch = {.bytes = {&space_[at * kBatchBytes], message.msg_len}, .packet_bytes = message.msg_len};
      Route route{.relay = from_socket_address(envelopes_[at].peer.any), .port = port};
      read_controls(message.msg_hdr, batch, route);
      // The wall clock may have been set meanwhile.
      batch.came_at = std::clamp(batch.came_at - reading.start, reading.from, now);
      batch.is_recent = now - batch.came_at < Lateness::kNoticeable;
      message.msg_hdr = envelopes_[at].header();
      if (const auto found = receivers_.find(route); found != receivers_.end())
        owned_.emplace_back(&found->second, batch);
    }
    for (const int depth : {0, 1}) {
      for (const auto& [owner, each] : owned_) owner->prefetch(depth);
    }
    for (const auto& [owner, each] : owned_) owner->receiver(each);
    return count == kBatchesInRead && batch.came_at <= reading.until;
  }

  void read_controls(msghdr& header, ViewerSocket::Batch& batch, Route& route) {
    for (cmsghdr* each = CMSG_FIRSTHDR(&header); each != nullptr; each = CMSG_NXTHDR(&header, each)) {
      if (each->cmsg_level == SOL_UDP) {
        batch.packet_bytes = control_value<int>(each);
      } else if (each->cmsg_level == SOL_IP) {
        route.own_host = ntohl(control_value<in_pktinfo>(each).ipi_addr.s_addr);
      } else if (each->cmsg_type == SO_RXQ_OVFL) {
        const auto overflowed = control_value<std::uint32_t>(each);
        overflowed_ += overflowed - std::exchange(ports_[route.port].overflowed, overflowed);
      } else {
        const auto stamp = control_value<timeval>(each);
        batch.came_at = stamp.tv_sec * 1s + stamp.tv_usec * 1us;
      }
    }
  }

  const RunClock& clock_;
  Descriptor poller_{check_system(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::deque<Port> ports_;
  std::map<Address, Bank> banks_;
  boost::unordered_flat_map<Route, Owner> receivers_;
  std::vector<epoll_event> ready_{1};
  std::vector<std::pair<const Owner*, ViewerSocket::Batch>> owned_;  // of one read
  std::vector<Waiting> waiting_;
  Bytes waiting_bytes_;
  TrueTime read_up_to_ = -kForever;
  std::uint64_t overflowed_ = 0;
  Bytes space_ = Bytes(kBatchesInRead * kBatchBytes);
  std::array<Envelope, kBatchesInRead> envelopes_{};
  std::array<mmsghdr, kBatchesInRead> messages_{};
};

PortPool::PortPool(const RunClock& clock) : state_(std::make_unique<State>(clock)) {}

PortPool::~PortPool() = default;

bool PortPool::gives_own_addresses(const Address& relay) {
  return is_loopback(relay) && is_ipv4(relay);
}

std::unique_ptr<ViewerSocket> PortPool::open(std::uint32_t viewer, const Address& relay,
                                             ViewerSocket::Receiver receiver, Prefetch prefetch) {
  return std::make_unique<State::Lease>(*state_, state_->find_route(viewer, relay), std::move(receiver),
                                        std::move(prefetch));
}

TrueTime PortPool::read(const std::function<void()>& after_some) {
  return state_->read(after_some);
}

void PortPool::flush() {
  state_->flush();
}

std::size_t PortPool::ports() const {
  return state_->ports();
}

std::uint64_t PortPool::overflowed_batches() const {
  return state_->overflowed_batches();
}

}  // namespace holdfast::inline lab
