#pragma once

#include <deque>
#include <optional>

#include "core/base/address.h"
#include "core/wire/heartbeat.h"

namespace holdfast::inline service {

// The heartbeats for one encoder that go through this relay, because their senders cannot reach it. They take
// turns, so that a relay sends no more upward however many depend on it.
class HeartbeatDetour {
 public:
  // `from` is where the reply is to go.
  void hold(Instant now, const Address& from, wire::RelayHeartbeat heartbeat);
  // To be called once in each `turn`. The heartbeat says how long the sender's next may take.
  std::optional<wire::RelayHeartbeat> take_next(Instant now, Duration turn);
  // Once for each heartbeat that was sent on, so that no reply can go round a ring.
  std::optional<Address> take_way_back(std::uint64_t life);

 private:
  struct Sender {
    Address from;
    wire::RelayHeartbeat heartbeat;
    Instant heard_at;
    bool is_waiting = true;
    std::optional<Address> way_back;
  };

  std::deque<Sender>::iterator find(std::uint64_t life);

  std::deque<Sender> senders_;  // the one that has waited longest is first
};

}  // namespace holdfast::inline service
