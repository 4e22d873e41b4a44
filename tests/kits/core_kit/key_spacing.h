#pragma once

#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {

inline bool is_between_servers(const Packet& packet) {
  return packet.hop <= Hop::kServerToRelay;
}

inline Duration least_key_spacing(const MiniFleet& fleet, Instant from) {
  std::set<FrameId> seen;
  std::vector<Instant> times;
  for (const auto& [at, accepted] : fleet.events(EventKind::kKeyAccepted, from)) {
    if (seen.insert(accepted.frame).second) times.push_back(at);
  }
  EXPECT_GE(times.size(), 2U);
  Duration least = 1h;
  for (std::size_t next = 1; next < times.size(); ++next)
    least = std::min(least, times[next] - times[next - 1]);
  return least;
}

// A change of size makes each encoder that serves anyone send a key as soon as it may.
inline void run_asking_for_keys(MiniFleet& fleet, Duration span) {
  for (const Instant end = fleet.now() + span; fleet.now() < end; fleet.run(700ms)) fleet.resize_screen();
}

}  // namespace holdfast
