#include "control/placement/seats.h"

#include "core/relay/admission/capacity.h"

namespace holdfast::inline control {
namespace {

// Each relay has a parent and a spare one, so on average it feeds two.
constexpr std::size_t kChildren = 2;
// Of a campus's viewers, those who lose over 5%.
constexpr double kLossyShare = 0.2;

}  // namespace

FleetSeats count_seats(std::span<const RelayLimits> relays, Rate rate) {
  FleetSeats seats;
  for (const RelayLimits& relay : relays) {
    if (rate.is_dense() && !relay.is_link_stated) continue;
    const Capacity own =
        capacity_of({.max_viewers = relay.max_viewers,
                     .cpu_seats = cpu_seats(relay.threads, rate.counted_mbps()),
                     .egress_mbps = relay.egress_mbps / (1 + kLossyShare * rate.lossy_extra()),
                     .stream_cap_mbps = rate.counted_mbps(),
                     .children = relays.size() > 1 ? kChildren : 0});
    seats.total += own.seats;
    if (seats.total == own.seats || own.seats > seats.largest.seats) seats.largest = own;
  }
  return seats;
}

std::uint64_t sure_seats(std::span<const RelayLimits> relays, Rate rate) {
  const FleetSeats seats = count_seats(relays, rate);
  return relays.size() > 1 ? seats.with_a_relay_lost() : seats.total;
}

}  // namespace holdfast::inline control
