#include "control/steering/room.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "control/timetable/times.h"

namespace holdfast::inline control {
namespace {

// Each of a lecture's relays takes a second copy of the stream from another.
constexpr int kSeatsBetweenRelays = kFewestRelaysOfALecture;
// Two recorders each take it from three relays.
constexpr int kSeatsOfRecorders = 6;

int servers_seats(const BookedLecture& booking) {
  return kSeatsBetweenRelays + (booking.record ? kSeatsOfRecorders : 0);
}

std::uint32_t to_kbps(double mbps) {
  return static_cast<std::uint32_t>(std::lround(mbps * 1000));
}

}  // namespace

std::vector<PoolHost> pool_of(const HeardHosts& hosts) {
  std::vector<PoolHost> pool;
  for (const auto& [id, host] : hosts) {
    if (id.kind != HostKind::kAgent) continue;
    pool.push_back({host.report, host.is_lost(), host.is_retired, host.takes_no_plan});
    pool.back().report.fault = host.fault();
  }
  return pool;
}

Room::Room(const HeardHosts& hosts, std::span<const BookedLecture> bookings, const Bulletin& bulletin) {
  std::vector<PoolHost> pool;
  for (const auto& [id, host] : hosts) {
    const HostOffer& offer = host.report.offer;
    if (host.is_retired || (bulletin.hosts.contains(id) && bulletin.hosts.at(id).is_retired)) continue;
    if (id.kind == HostKind::kAgent) pool.push_back({{offer}});
    if (id.kind != HostKind::kRelay) continue;
    sites_.insert(offer.site);
    relays_.push_back({offer.max_viewers, offer.egress_mbps, offer.threads});
  }
  most_lectures_ = std::min(lectures_that_fit(pool), kMaxLecturesAtOnce);
  for (const auto& [id, lecture] : bulletin.lectures) fixed_caps_[id] = lecture.plan.max_kbps;
  for (const BookedLecture& booking : bookings) add(booking);
}

std::ranges::subrange<Room::Steps::iterator> Room::steps(sys_seconds from, sys_seconds until) {
  const auto split = [this](sys_seconds at) {
    return steps_.try_emplace(at, std::prev(steps_.upper_bound(at))->second).first;
  };
  return {split(std::min(from, until)), split(until)};
}

std::uint32_t Room::cap_of(const BookedLecture& booking) const {
  const auto fixed = fixed_caps_.find(booking.id);
  return fixed == fixed_caps_.end() ? booking.max_kbps : fixed->second;
}

void Room::change(const BookedLecture& booking, std::int64_t count) {
  if (booking.state != BookedLecture::State::kPlanned) return;
  for (auto& [at, use] : steps(booking.from, booking.until)) {
    use.lectures += count;
    use.seats[cap_of(booking)] += count * (booking.class_size + servers_seats(booking));
  }
}

double Room::seats_at(std::uint32_t kbps) {
  const auto [known, is_new] = seats_.try_emplace(kbps);
  if (is_new) {
    const FleetSeats seats = count_seats(relays_, kbps / 1000.0);
    known->second = static_cast<double>(relays_.size() > 1 ? seats.with_a_relay_lost() : seats.total);
  }
  return known->second;
}

double Room::part_taken(const Use& use, std::uint32_t open_kbps) {
  double part = 0;
  for (const auto& [kbps, seats] : use.seats)
    part += static_cast<double>(seats) / std::max(seats_at(kbps == 0 ? open_kbps : kbps), 1.0);
  return part;
}

std::string Room::refusal(sys_seconds now, const BookedLecture& booking, const BookedLecture& old) {
  const std::uint32_t least_kbps = to_kbps(kLeastDefaultMbps);
  const auto kbps_of = [&](const BookedLecture& each) {
    return cap_of(each) == 0 ? least_kbps : cap_of(each);
  };
  const std::uint32_t kbps = kbps_of(booking);
  const bool takes_more = kbps > kbps_of(old) ||
                          booking.class_size + servers_seats(booking) > old.class_size + servers_seats(old);
  const auto added = steps(std::max({booking.from, now, takes_more ? now : old.until}), booking.until);
  if (!added.empty() && relays_.empty()) return "the campus has no relay yet; start the relays first";
  if (!added.empty() && most_lectures_ == 0)
    return "the campus has no room for an encoder; start the agents first";
  if (booking.site != old.site && !sites_.contains(booking.site))
    return fmt::format("no relay has the site \"{}\"", booking.site);
  for (const auto& [at, use] : added) {
    if (at >= old.until && std::cmp_greater_equal(use.lectures, most_lectures_)) {
      return fmt::format("at {} the encoder pool is full: it runs {} at once; add an agent", format_time(at),
                         most_lectures_);
    }
    const double left =
        std::floor((1 - part_taken(use, least_kbps)) * seats_at(kbps) + 1e-6) - servers_seats(booking);
    if (left < booking.class_size) {
      return fmt::format(
          "at {} the relays have {} seats left at {:g} Mbit/s{}, and its class needs {}; add a relay",
          format_time(at), std::max(left, 0.0), kbps / 1000.0,
          relays_.size() > 1 ? " if the largest is lost" : "", booking.class_size);
    }
  }
  return "";
}

bool Room::leaves_spare(const BookedLecture& booking, double mbps) {
  return std::ranges::all_of(steps(booking.from, booking.until), [&](const auto& step) {
    return part_taken(step.second, to_kbps(mbps)) * kSeatsPerStudent <= 1;
  });
}

double Room::highest_part(sys_seconds from, sys_seconds until) {
  double highest = 0;
  for (const auto& [at, use] : steps(from, until)) {
    highest = std::max({highest, part_taken(use, to_kbps(kLeastDefaultMbps)),
                        std::min(part_taken(use, to_kbps(kDefaultMaxMbps)), 1 / kSeatsPerStudent)});
  }
  return highest;
}

double Room::part_of(const BookedLecture& booking) {
  return part_taken({.seats = {{booking.max_kbps, booking.class_size}}}, to_kbps(kDefaultMaxMbps));
}

std::uint32_t Room::default_kbps(const BookedLecture& booking) {
  return to_kbps(default_cap_mbps([&](double mbps) { return leaves_spare(booking, mbps); }));
}

bool Room::is_tight(const BookedLecture& booking) {
  return !leaves_spare(booking, kLeastDefaultMbps) &&
         seats_at(to_kbps(kLeastDefaultMbps)) > seats_at(to_kbps(kDefaultMaxMbps));
}

}  // namespace holdfast::inline control
