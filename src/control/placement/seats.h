#pragma once

#include <span>

#include "core/base/rate.h"

// How many viewers a set of relays seats, by arithmetic alone.
namespace holdfast::inline control {

// A player whose spare relays are both full must look for a third.
inline constexpr double kSeatsPerStudent = 1.15;

struct RelayLimits {
  std::uint32_t max_viewers = 0;
  double egress_mbps = 0;
  std::uint32_t threads = 1;
  bool is_link_stated = true;  // by the operator, and not assumed
};

struct FleetSeats {
  [[nodiscard]] std::uint64_t with_a_relay_lost() const { return total - largest.seats; }

  std::uint64_t total = 0;
  Capacity largest;
};

// A dense lecture has no seat on a link that is only assumed.
FleetSeats count_seats(std::span<const RelayLimits> relays, Rate rate);
// With the largest relay lost, if there are several.
std::uint64_t sure_seats(std::span<const RelayLimits> relays, Rate rate);

}  // namespace holdfast::inline control
