#include "control/placement/seats.h"

#include "core/relay/admission/capacity.h"

namespace holdfast::inline control {
namespace {

// Each relay has a parent and a spare one, so on average it feeds two.
constexpr std::size_t kChildren = 2;
// Of a campus's viewers, those who lose over 5%.
constexpr double kLossyShare = 0.2;

}  // namespace

FleetSeats count_seats(std::span<const RelayLimits> relays, double max_mbps) {
  FleetSeats seats;
  for (const RelayLimits& relay : relays) {
    const Capacity own =
        capacity_of({.max_viewers = relay.max_viewers,
                     .cpu_seats = cpu_seats(relay.threads, max_mbps),
                     .egress_mbps = relay.egress_mbps / (1 + kLossyShare / kLossyViewersPerEmptySeat),
                     .stream_cap_mbps = max_mbps,
                     .children = relays.size() > 1 ? kChildren : 0});
    seats.total += own.seats;
    if (seats.total == own.seats || own.seats > seats.largest.seats) seats.largest = own;
  }
  return seats;
}

}  // namespace holdfast::inline control
