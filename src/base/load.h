#pragma once

#include <cstdint>
#include <string_view>

#include "base/terms.h"

namespace holdfast {

// How many viewers a relay can carry, and which of its limits is the lowest.
struct Capacity {
  std::uint32_t seats = 0;
  RefusalReason limit = RefusalReason::kSeats;  // kSeats, kEgress or kCpu

  friend bool operator==(const Capacity&, const Capacity&) = default;
};

constexpr std::string_view limit_name(RefusalReason limit) {
  if (limit == RefusalReason::kEgress) return "egress";
  return limit == RefusalReason::kCpu ? "CPU" : "seat limit";
}

constexpr std::string_view how_to_raise(RefusalReason limit) {
  if (limit == RefusalReason::kEgress)
    return "raise relay.egress_mbps if the link carries more, or lower encoder.max_mbps";
  return limit == RefusalReason::kCpu
             ? "raise relay.threads if there are idle cores, or lower encoder.max_mbps"
             : "raise relay.max_viewers";
}

// A relay and all its descendants, summed.
struct Load {
  std::uint32_t relays = 0;
  std::uint32_t members = 0;
  std::uint32_t guests = 0;
  std::uint32_t free_seats = 0;
  std::uint32_t displaced = 0;  // were watching, were refused a new seat lately, and come before newcomers
  std::uint32_t refusals = 0;   // since each relay started
  std::uint32_t freezes = 0;    // as told by viewers, since each relay started
  std::uint32_t lossy = 0;      // viewers whose link now loses over 5%
  // Relays whose limit is their egress, or their CPU. That of the rest is max_viewers.
  std::uint32_t egress_bound = 0;
  std::uint32_t cpu_bound = 0;
  std::uint32_t overloaded = 0;  // relays that leave frames out, because they cannot keep up
};

}  // namespace holdfast
