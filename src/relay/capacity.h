#pragma once

#include <cstddef>

#include "base/load.h"

// How many viewers a relay takes, and who gets a seat. Both are pure functions.
namespace holdfast {

struct Limits {
  std::uint32_t max_viewers = 0;
  std::uint32_t cpu_seats = 0;
  double egress_mbps = 0;
  double stream_cap_mbps = 0;
  std::size_t children = 0;  // all the relays that it feeds
};

Capacity capacity_of(const Limits& limits);

struct Room {
  std::uint32_t free_here = 0;
  std::uint32_t held_here = 0;  // of those, for viewers who lost their seats
  std::uint32_t free_in_fleet = 0;
  std::uint32_t held_in_fleet = 0;
};

enum class Decision : std::uint8_t { kAdmit, kRedirect, kRefuse };

Decision decide(const Room& room, bool was_watching);

}  // namespace holdfast
