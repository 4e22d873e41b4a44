#pragma once

#include <memory>
#include <vector>

#include "transport/endpoint/endpoint_shard.h"

namespace holdfast::inline transport {

class ShardThread;

// A relay's WebTransport listener on one UDP port. It and its listener belong to the loop's thread, whose
// rounds it spaces 1 to 2 ms apart. The loop's turn must end with flush(), after whatever sends:
//
//   loop.run([&](Instant now) {
//     const Instant due = relay.poll(now);
//     return std::min(due, endpoint.flush(now));
//   });
class QuicEndpoint {
 public:
  static constexpr std::uint32_t kMaxThreads = 64;

  // Handshakes, encryption and system calls are spread over `threads`, of which the loop's is one. Each has
  // `limits` to itself. Throws std::system_error if it cannot listen there.
  QuicEndpoint(EventLoop& loop, const Address& local, const Certificate& certificate,
               SessionListener& listener, const WebTransportLimits& limits = {}, std::uint32_t threads = 1);
  // Closes every connection.
  ~QuicEndpoint();

  // Neither calls the listener. An unknown connection is ignored. Sending waits for a thread that is behind.
  void send(ConnectionId connection, ByteView head, ByteView body = {});
  void close(ConnectionId connection);
  // Does all that is due and sends what is queued. Returns when to call it again, which is `now` if it called
  // the listener.
  Instant flush(Instant now);

  // For later handshakes. Nobody is dropped.
  void set_certificate(const Certificate& certificate);

  [[nodiscard]] Address local_address() const { return local_; }
  [[nodiscard]] UdpCounters udp_counters() const;
  [[nodiscard]] WebTransportCounters counters() const;
  // As EventLoop::idle_time(), of whichever thread was the busiest between each two calls.
  Duration idle_time();

 private:
  // Null for the loop's own shard, and for an id that is not the endpoint's.
  [[nodiscard]] ShardThread* thread_of(ConnectionId connection) const;
  [[nodiscard]] std::vector<ShardCounters> shard_counters() const;

  Address local_;
  std::unique_ptr<EndpointShard> shard_;
  std::vector<std::unique_ptr<ShardThread>> threads_;
  std::vector<ShardCounters> last_counters_;  // at the last idle_time()
  Duration idle_time_{};
};

}  // namespace holdfast::inline transport
