#include "door/door.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "door/lane_thread.h"
#include "door/steering.h"
#include "net/clock.h"

namespace holdfast {
namespace {

// A connection's id holds its lane's number from this bit up, and stays below 2^62.
constexpr int kLaneShift = 56;

}  // namespace

Door::Door(EventLoop& loop, const Address& local, const Certificate& certificate, SessionListener& listener,
           const WebTransportLimits& limits, std::uint32_t threads)
    : last_counters_(threads) {
  invariant(threads >= 1 && threads <= kMaxThreads, "a door has 1 to 64 threads");
  std::vector<UdpSocket> sockets = open_steered_sockets(local, threads);
  local_ = sockets[0].local_address();
  lane_ = std::make_unique<Lane>(loop, std::move(sockets[0]), certificate, listener, limits);
  for (std::uint64_t lane = 1; lane < threads; ++lane) {
    threads_.push_back(std::make_unique<LaneThread>(loop, std::move(sockets[lane]), certificate, listener,
                                                    limits, lane << kLaneShift));
  }
}

Door::~Door() = default;

void Door::send(ConnectionId connection, ByteView head, ByteView body) {
  if (LaneThread* thread = thread_of(connection)) {
    thread->send(connection, head, body);
  } else {
    lane_->send(connection, head, body);
  }
}

void Door::close(ConnectionId connection) {
  if (LaneThread* thread = thread_of(connection)) {
    thread->close(connection);
  } else {
    lane_->server().close(monotonic_now(), connection);
  }
}

Instant Door::flush(Instant now) {
  for (const auto& thread : threads_) thread->flush();
  return lane_->flush(now);
}

void Door::set_certificate(const Certificate& certificate) {
  lane_->server().set_certificate(certificate);
  for (const auto& thread : threads_) thread->set_certificate(certificate);
}

UdpCounters Door::udp_counters() const {
  UdpCounters sum;
  for (const LaneCounters& lane : lane_counters()) {
    sum.sent_packets += lane.udp.sent_packets;
    sum.sent_batches += lane.udp.sent_batches;
    sum.sent_bytes += lane.udp.sent_bytes;
    sum.unsent_packets += lane.udp.unsent_packets;
    sum.received_packets += lane.udp.received_packets;
    sum.received_bytes += lane.udp.received_bytes;
  }
  return sum;
}

WebTransportCounters Door::counters() const {
  WebTransportCounters sum;
  for (const LaneCounters& lane : lane_counters()) {
    sum.pending += lane.sessions.pending;
    sum.sessions += lane.sessions.sessions;
    sum.handshakes += lane.sessions.handshakes;
    sum.retries += lane.sessions.retries;
    sum.shed_handshakes += lane.sessions.shed_handshakes;
    sum.failed_connections += lane.sessions.failed_connections;
    sum.unsent_messages += lane.sessions.unsent_messages;
  }
  return sum;
}

Duration Door::idle_time() {
  const std::vector<LaneCounters> before = std::exchange(last_counters_, lane_counters());
  Duration least = Duration::max();
  for (std::size_t i = 0; i < before.size(); ++i) {
    least = std::min(least, last_counters_[i].idle_time - before[i].idle_time);
  }
  return idle_time_ += least;
}

LaneThread* Door::thread_of(ConnectionId connection) const {
  const std::uint64_t lane = raw(connection) >> kLaneShift;
  return lane == 0 || lane > threads_.size() ? nullptr : threads_[lane - 1].get();
}

std::vector<LaneCounters> Door::lane_counters() const {
  std::vector<LaneCounters> lanes = {lane_->counters()};
  for (const auto& thread : threads_) lanes.push_back(thread->counters());
  return lanes;
}

}  // namespace holdfast
