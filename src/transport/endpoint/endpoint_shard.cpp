#include "transport/endpoint/endpoint_shard.h"

#include <algorithm>
#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// Longer rounds make larger batches, which matters only once there are many viewers.
constexpr Duration round_spacing(std::uint32_t sessions) {
  return std::clamp<Duration>(sessions * 3us, 1ms, 2ms);
}

WebTransportLimits on_real_time(WebTransportLimits limits) {
  limits.cpu_time = [] { return thread_cpu_time(); };
  return limits;
}

}  // namespace

EndpointShard::EndpointShard(EventLoop& loop, UdpSocket socket, const Certificate& certificate,
                             SessionListener& listener, const WebTransportLimits& limits)
    : loop_(loop), socket_(std::move(socket)), server_(on_real_time(limits), certificate, *this, listener) {
  loop_.watch(socket_.descriptor(), [this] {
    now_ = monotonic_now();
    socket_.receive([this](const Address& from, ByteView packet) { server_.on_packet(now_, from, packet); });
  });
}

EndpointShard::~EndpointShard() {
  loop_.unwatch(socket_.descriptor());
  server_.close_all(monotonic_now());
  socket_.flush();
}

void EndpointShard::send(ConnectionId connection, ByteView head, ByteView body) {
  if (now_ == kLongAgo) now_ = monotonic_now();
  server_.send(now_, connection, head, body);
}

Instant EndpointShard::flush(Instant now) {
  // The viewers' packets do not wait for handshakes.
  socket_.flush();
  const std::uint32_t sessions = server_.counters().sessions;
  const Instant due = server_.poll(now);
  socket_.flush();
  now_ = kLongAgo;
  loop_.set_round_spacing(round_spacing(sessions));
  return server_.counters().sessions == sessions ? due : now;
}

ShardCounters EndpointShard::counters() const {
  return {.udp = socket_.counters(), .sessions = server_.counters(), .idle_time = loop_.idle_time()};
}

void EndpointShard::send_packet(const Address& to, ByteView packet) {
  socket_.send(to, packet);
}

}  // namespace holdfast::inline transport
