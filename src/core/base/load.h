#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "core/base/ids.h"
#include "core/base/terms.h"

namespace holdfast::inline core {

// The bandwidth that a seat reserves, over the stream's cap. The encoder keeps its bursts within the playout
// delay, so this is only for the sound, and for the parity, resends and headers of an audience on mixed
// links.
inline constexpr double kSeatToCap = 1.25;
// An audience that all loses 8% still fits, but is late. So a relay keeps one seat empty for this many such
// viewers.
inline constexpr std::uint32_t kLossyViewersPerEmptySeat = 5;

// Slides, scrolling and film keep their frame rate down to this cap.
inline constexpr double kLeastDefaultMbps = 3.2;

// The highest cap by default, in tenths of a Mbit/s, at which `fits` says that there are seats enough. It is
// the lowest if there is none.
template <typename Fits>
double default_cap_mbps(Fits fits) {
  int tenths = static_cast<int>(kDefaultMaxMbps * 10);
  while (tenths / 10.0 > kLeastDefaultMbps && !fits(tenths / 10.0)) --tenths;
  return tenths / 10.0;
}

constexpr bool link_seats(double egress_mbps, double cap_mbps, std::uint32_t viewers) {
  return viewers * cap_mbps * kSeatToCap <= egress_mbps;
}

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

// A relay's word that it has let a viewer go, who may not have heard so. The root has.
struct Release {
  std::uint32_t viewer = 0;  // the two halves of its id, joined by xor
  std::uint32_t tenure = 0;
  std::uint32_t serial = 0;  // of its credit, or zero if it was never counted

  friend bool operator==(const Release&, const Release&) = default;

  static void fields(auto& io, auto& self) {
    io.fixed(self.viewer);
    io.number(self.tenure);
    io.number(self.serial);
  }
};

// A relay and all its descendants, summed.
struct Load {
  // How many claims a message carries.
  static constexpr std::size_t kMaxListed = 4;
  static constexpr std::size_t kReleasesOfAReport = 2;
  static constexpr std::size_t kMaxReleases = 8;

  std::uint32_t relays = 0;
  std::uint32_t members = 0;
  std::uint32_t guests = 0;
  std::uint32_t free_seats = 0;
  std::uint32_t displaced = 0;  // seats that are owed to those who were or are watching
  std::uint32_t seatless = 0;   // those of them that are for viewers who wait with no seat at all
  std::uint32_t refusals = 0;   // since each relay started
  std::uint32_t freezes = 0;    // as told by viewers, since each relay started
  std::uint32_t lossy = 0;      // viewers whose link now loses over 5%
  // Relays whose limit is their egress, or their CPU. That of the rest is max_viewers.
  std::uint32_t egress_bound = 0;
  std::uint32_t cpu_bound = 0;
  std::uint32_t overloaded = 0;  // relays that leave frames out, because they cannot keep up
  std::uint32_t lent = 0;        // seats of viewers that have their own elsewhere
  // Viewers that were lost with a relay, and have not come back. It is the most that any relay reckons.
  std::uint32_t missing = 0;
  std::uint32_t newcomers = 0;  // admitted while some are missing
  std::uint32_t overdrawn = 0;  // seats' worth of link that a lost relay's viewers need beyond their seats
  // Marks of passes that are counted in `displaced`. One that two relays name is counted once.
  std::vector<std::uint32_t> claims;
  std::vector<Release> releases;
};

}  // namespace holdfast::inline core
