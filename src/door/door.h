#pragma once

#include <memory>
#include <vector>

#include "door/lane.h"
#include "door/thread_team.h"
#include "net/event_loop.h"

namespace holdfast {

// A relay's WebTransport listener on one UDP port. It and its listener belong to the loop's thread, whose
// rounds it spaces 1 to 2 ms apart. The loop's turn must end with flush(), after whatever sends:
//
//   loop.run([&](Instant now) {
//     const Instant due = relay.poll(now);
//     return std::min(due, door.flush(now));
//   });
//
// Its connections are divided into shards, each with a socket, one for each thread. The shards work in step
// with the loop, which waits for the slowest, so the loop's idle time measures them all.
class Door {
 public:
  // The loop's thread is one of `threads`. Each has `limits` to itself. Throws std::system_error if it cannot
  // listen there.
  Door(EventLoop& loop, const Address& local, const Certificate& certificate, DoorListener& listener,
       const WebTransportLimits& limits = {}, std::uint32_t threads = 1);
  // Closes every connection.
  ~Door();

  // Neither calls the listener. An unknown connection is ignored.
  void send(ConnectionId connection, ByteView head, ByteView body = {});
  void close(ConnectionId connection);
  // Runs `work` for every shard at once. Each may send to its own shard's connections.
  void for_each_shard(const ThreadTeam::Work& work);
  // Does all that is due and sends what is queued. Returns when to call it again, which is `now` if it called
  // the listener.
  Instant flush(Instant now);

  // For later handshakes. Nobody is dropped.
  void set_certificate(const Certificate& certificate);

  [[nodiscard]] Address local_address() const { return lanes_.front()->socket().local_address(); }
  [[nodiscard]] UdpCounters udp_counters() const;
  [[nodiscard]] WebTransportCounters counters() const;

 private:
  void receive();
  bool tell_listener(Instant now);

  EventLoop& loop_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  ThreadTeam team_;
  // In this round of the loop.
  bool has_received_ = false;
  bool has_polled_ = false;
};

}  // namespace holdfast
