#include "core/relay/admission/capacity.h"

#include <algorithm>

namespace holdfast::inline core {
namespace {

// Sums over the fleet must not overflow.
constexpr std::uint32_t kMostSeats = 100'000;
// For an audience on mixed links, with parity and resends.
constexpr double kSentPerStreamByte = 1.15;
// Below this the relay's own upkeep outweighs its viewers', and refusing them would save little.
constexpr double kFewestCpuSeats = 16;

}  // namespace

double seat_cost(double stream_cap_mbps, bool has_sound) {
  return viewer_cost(has_sound) + stream_cap_mbps * 1e6 / 8 * kSentPerStreamByte * kByteCost;
}

std::uint32_t cpu_seats(double threads, double stream_cap_mbps, bool has_sound, double slowness) {
  const double viewer = seat_cost(stream_cap_mbps, has_sound);
  return static_cast<std::uint32_t>(
      std::clamp(kTargetBusy * threads / (viewer * slowness), kFewestCpuSeats, 1e6));
}

Capacity capacity_of(const Limits& limits) {
  const double streams = limits.egress_mbps / (limits.stream_cap_mbps * kSeatToCap);
  const double egress_seats = std::max(0.0, streams - static_cast<double>(limits.children));
  Capacity lowest{std::min(limits.max_viewers, kMostSeats), RefusalReason::kSeats};
  if (egress_seats < lowest.seats)
    lowest = {static_cast<std::uint32_t>(egress_seats), RefusalReason::kEgress};
  if (limits.cpu_seats < lowest.seats) lowest = {limits.cpu_seats, RefusalReason::kCpu};
  return lowest;
}

}  // namespace holdfast::inline core
