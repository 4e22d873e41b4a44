#include "transport/endpoint/quic_endpoint.h"

#include <algorithm>
#include <utility>

#include "core/base/invariant.h"
#include "transport/endpoint/shard_thread.h"
#include "transport/endpoint/steering.h"
#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// A connection's id holds its shard's number from this bit up, and stays below 2^62.
constexpr int kShardShift = 56;

}  // namespace

QuicEndpoint::QuicEndpoint(EventLoop& loop, const Address& local, const Certificate& certificate,
                           SessionListener& listener, const WebTransportLimits& limits,
                           std::uint32_t threads) {
  invariant(threads >= 1 && threads <= kMaxThreads, "an endpoint has 1 to 64 threads");
  std::vector<UdpSocket> sockets = open_steered_sockets(local, threads);
  last_counters_.resize(sockets.size());
  local_ = sockets[0].local_address();
  shard_ = std::make_unique<EndpointShard>(loop, std::move(sockets[0]), certificate, listener, limits);
  for (std::uint64_t shard = 1; shard < sockets.size(); ++shard) {
    threads_.push_back(std::make_unique<ShardThread>(loop, std::move(sockets[shard]), certificate, listener,
                                                     limits, shard << kShardShift));
  }
}

QuicEndpoint::~QuicEndpoint() = default;

void QuicEndpoint::send(ConnectionId connection, ByteView head, ByteView body) {
  if (ShardThread* thread = thread_of(connection)) {
    thread->send(connection, head, body);
  } else {
    shard_->send(connection, head, body);
  }
}

void QuicEndpoint::close(ConnectionId connection) {
  if (ShardThread* thread = thread_of(connection)) {
    thread->close(connection);
  } else {
    shard_->server().close(monotonic_now(), connection);
  }
}

Instant QuicEndpoint::flush(Instant now) {
  for (const auto& thread : threads_) thread->flush();
  return shard_->flush(now);
}

void QuicEndpoint::set_certificate(const Certificate& certificate) {
  shard_->server().set_certificate(certificate);
  for (const auto& thread : threads_) thread->set_certificate(certificate);
}

UdpCounters QuicEndpoint::udp_counters() const {
  UdpCounters sum;
  for (const ShardCounters& shard : shard_counters()) {
    sum.sent_packets += shard.udp.sent_packets;
    sum.sent_batches += shard.udp.sent_batches;
    sum.sent_bytes += shard.udp.sent_bytes;
    sum.unsent_packets += shard.udp.unsent_packets;
    sum.received_packets += shard.udp.received_packets;
    sum.received_bytes += shard.udp.received_bytes;
  }
  return sum;
}

WebTransportCounters QuicEndpoint::counters() const {
  WebTransportCounters sum;
  for (const ShardCounters& shard : shard_counters()) {
    sum.pending += shard.sessions.pending;
    sum.sessions += shard.sessions.sessions;
    sum.handshakes += shard.sessions.handshakes;
    sum.retries += shard.sessions.retries;
    sum.shed_handshakes += shard.sessions.shed_handshakes;
    sum.failed_connections += shard.sessions.failed_connections;
    sum.unsent_messages += shard.sessions.unsent_messages;
  }
  return sum;
}

Duration QuicEndpoint::idle_time() {
  const std::vector<ShardCounters> before = std::exchange(last_counters_, shard_counters());
  Duration least = Duration::max();
  for (std::size_t i = 0; i < before.size(); ++i) {
    least = std::min(least, last_counters_[i].idle_time - before[i].idle_time);
  }
  return idle_time_ += least;
}

ShardThread* QuicEndpoint::thread_of(ConnectionId connection) const {
  const std::uint64_t shard = raw(connection) >> kShardShift;
  return shard == 0 || shard > threads_.size() ? nullptr : threads_[shard - 1].get();
}

std::vector<ShardCounters> QuicEndpoint::shard_counters() const {
  std::vector<ShardCounters> shards = {shard_->counters()};
  for (const auto& thread : threads_) shards.push_back(thread->counters());
  return shards;
}

}  // namespace holdfast::inline transport
