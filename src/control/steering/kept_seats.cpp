#include "control/steering/kept_seats.h"

#include <cmath>

namespace holdfast::inline control {
namespace {

// A class that would take more of its relays is given more of them.
constexpr double kMostOfARelayForOneClass = 1.0 / 8;

// Gives the part of the campus that is then booked.
double book_seats(sys_seconds now, Room& room, Bulletin& next) {
  double booked = room.highest_part(now, now + 1s);
  for (auto& [id, lecture] : next.lectures) {
    lecture.plan.booked_seats = lecture.booking.class_size;
    if (now >= lecture.booking.from) continue;
    const double seats = std::max(room.seats_at(lecture.plan.rate()), 1.0);
    const double early = std::clamp<double>(std::floor((1 - booked) * seats), 0, lecture.booking.class_size);
    lecture.plan.booked_seats = static_cast<std::uint32_t>(early);
    booked += early / seats;
  }
  return booked;
}

}  // namespace

void keep_seats(sys_seconds now, Room room, std::span<const BookedLecture> bookings, Bulletin& next) {
  const double booked = book_seats(now, room, next);
  double relays = 0;
  for (auto& [id, host] : next.hosts) {
    host.kept_percent = 0;
    if (id.kind == HostKind::kRelay) ++relays;
  }
  // However little the campus's load rises, one class may come to the very relays that the link has filled.
  std::map<sys_seconds, double> part_of_a_relay;
  for (const BookedLecture& booking : bookings) {
    if (booking.from <= now || booking.is_over(now) || next.lectures.contains(booking.id)) continue;
    double& part = part_of_a_relay[booking.from];
    part = std::max(part, room.part_of(booking) * relays / kFewestRelaysOfALecture);
  }
  for (const auto& [id, lecture] : next.lectures) {
    double kept = room.highest_part(now, lecture.booking.until) - booked;
    for (auto each = part_of_a_relay.begin(); each != part_of_a_relay.lower_bound(lecture.booking.until);
         ++each)
      kept = std::max(kept, std::min(each->second, kMostOfARelayForOneClass));
    const auto percent = static_cast<std::uint32_t>(std::ceil(100 * std::clamp(kept, 0.0, 1.0)));
    std::vector<RelayId> carriers = lecture.plan.reserves;
    for (const PlannedRelay& relay : lecture.plan.relays) carriers.push_back(relay.id);
    for (const RelayId relay : carriers) {
      if (const auto host = next.hosts.find(host_of(relay)); host != next.hosts.end())
        host->second.kept_percent = std::max(host->second.kept_percent, percent);
    }
  }
}

}  // namespace holdfast::inline control
