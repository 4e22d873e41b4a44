#include "core/viewer/failover/way_home.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kQueueAbroad = 40ms;
constexpr Duration kRestAfterFullHome = 10s;

}  // namespace

void weigh_going_home(Instant now, Link& link, const LinkSet& links, std::uint16_t home_site) {
  Seating& seat = link.seat;
  if (link.site == home_site || link.state != Link::State::kSeated) return;
  seat.least_round_trip = std::min(seat.least_round_trip, seat.notice.round_trip);
  if (seat.notice.round_trip > seat.least_round_trip + kQueueAbroad)
    link.met_queue_at = std::min(link.met_queue_at, now);
  if (links.any([&](const Link& each) {
        return each.site == home_site && each.state == Link::State::kWaiting && each.pings.was_slow() &&
               each.pings.took() < 2 * seat.notice.round_trip;
      }))
    link.met_queue_at = kNever;
  const auto is_way_home = [&](const Link& each) {
    // The queue of a building's link is before both, and may have been there since they were dialed.
    if (links.is_in_crowd() && each.pings.took() + kQueueAbroad / 2 >= seat.notice.round_trip) return false;
    return each.site == home_site && each.replied_at - each.pings.took() > link.met_queue_at &&
           each.is_ready && each.answers(now) && !each.pings.was_slow() && !each.is_giving_up() &&
           each.refused_at < now - kRestAfterFullHome;
  };
  seat.is_left_for_home = !seat.notice.leave && link.met_queue_at != kNever && links.any(is_way_home);
  seat.notice.leave = seat.notice.leave || seat.is_left_for_home;
}

}  // namespace holdfast::inline core
