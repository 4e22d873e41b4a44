#include "door/door.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "door/steering.h"
#include "net/clock.h"

namespace holdfast {
namespace {

// Longer rounds make larger batches, which matters only once there are many viewers.
constexpr Duration round_spacing(std::uint32_t sessions) {
  return std::clamp<Duration>(sessions * 3us, 1ms, 2ms);
}

}  // namespace

Door::Door(EventLoop& loop, const Address& local, const Certificate& certificate, DoorListener& listener,
           const WebTransportLimits& limits, std::uint32_t threads)
    : loop_(loop), team_(threads) {
  invariant(threads >= 1 && threads <= kMaxShards, "a door has 1 to 64 threads");
  for (UdpSocket& socket : open_steered_sockets(local, threads)) {
    lanes_.push_back(std::make_unique<Lane>(lanes_.size(), std::move(socket), certificate, listener, limits));
  }
  for (const auto& lane : lanes_) loop_.watch(lane->socket().descriptor(), [this] { receive(); });
}

Door::~Door() {
  for (const auto& lane : lanes_) loop_.unwatch(lane->socket().descriptor());
}

void Door::receive() {
  if (std::exchange(has_received_, true)) return;
  const Instant now = monotonic_now();
  team_.run([&](std::size_t shard) { lanes_[shard]->receive(now); });
  tell_listener(now);
}

bool Door::tell_listener(Instant now) {
  bool told = false;
  for (const auto& lane : lanes_) told |= lane->tell(now);
  return told;
}

void Door::send(ConnectionId connection, ByteView head, ByteView body) {
  if (shard_of(connection) < lanes_.size()) lanes_[shard_of(connection)]->send(connection, head, body);
}

void Door::close(ConnectionId connection) {
  if (shard_of(connection) < lanes_.size()) lanes_[shard_of(connection)]->close(connection);
}

void Door::for_each_shard(const ThreadTeam::Work& work) {
  has_polled_ = true;
  team_.run([&](std::size_t shard) {
    work(shard);
    lanes_[shard]->poll(monotonic_now());
  });
}

Instant Door::flush(Instant now) {
  if (!has_polled_) for_each_shard([](std::size_t /*shard*/) {});
  has_polled_ = has_received_ = false;
  Instant due = tell_listener(now) ? now : kNever;
  for (const auto& lane : lanes_) due = std::min(due, lane->end_turn());
  loop_.set_round_spacing(round_spacing(counters().sessions));
  return due;
}

void Door::set_certificate(const Certificate& certificate) {
  for (const auto& lane : lanes_) lane->server().set_certificate(certificate);
}

UdpCounters Door::udp_counters() const {
  UdpCounters sum;
  for (const auto& lane : lanes_) {
    const UdpCounters& part = lane->socket().counters();
    sum.sent_packets += part.sent_packets;
    sum.sent_batches += part.sent_batches;
    sum.sent_bytes += part.sent_bytes;
    sum.unsent_packets += part.unsent_packets;
    sum.received_packets += part.received_packets;
    sum.received_bytes += part.received_bytes;
  }
  return sum;
}

WebTransportCounters Door::counters() const {
  WebTransportCounters sum;
  for (const auto& lane : lanes_) {
    const WebTransportCounters part = lane->server().counters();
    sum.pending += part.pending;
    sum.sessions += part.sessions;
    sum.handshakes += part.handshakes;
    sum.retries += part.retries;
    sum.shed_handshakes += part.shed_handshakes;
    sum.failed_connections += part.failed_connections;
    sum.unsent_messages += part.unsent_messages;
  }
  return sum;
}

}  // namespace holdfast
