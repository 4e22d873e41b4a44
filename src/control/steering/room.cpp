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

BookedLecture rest_of(BookedLecture booking, sys_seconds now) {
  booking.from = std::max(booking.from, now);
  return booking;
}

constexpr Rate kLowestRate{kLeastDefaultMbps, kLowestAllowedMbps};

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

Room::Room(const HeardHosts& hosts, std::span<const BookedLecture> bookings, const Bulletin& bulletin,
           LeastRates least)
    : least_(std::move(least)) {
  std::vector<PoolHost> pool;
  std::vector<HostOffer> offers;
  for (const auto& [id, host] : hosts) {
    const HostOffer& offer = host.report.offer;
    if (host.is_retired || (bulletin.hosts.contains(id) && bulletin.hosts.at(id).is_retired)) continue;
    if (id.kind != HostKind::kIngest) offers.push_back(offer);
    if (id.kind == HostKind::kAgent) pool.push_back({{offer}});
    if (id.kind != HostKind::kRelay) continue;
    sites_.insert(offer.site);
    relays_.push_back({offer.max_viewers, offer.egress_mbps, offer.threads, offer.least_kbps != 0});
  }
  note_least_rate(offers);
  most_lectures_ = std::min(lectures_that_fit(pool), kMaxLecturesAtOnce);
  for (const auto& [id, lecture] : bulletin.lectures) fixed_[id] = lecture.plan.rate();
  for (const BookedLecture& booking : bookings) add(booking);
}

// Any agent or recorder may come to have a lecture. A relay that takes no dense one is only left out of them.
void Room::note_least_rate(const std::vector<HostOffer>& offers) {
  const auto can_encode = [](const HostOffer& each) {
    return each.id.kind == HostKind::kAgent && each.least_kbps != 0;
  };
  if (std::ranges::none_of(offers, can_encode)) return;
  for (const HostOffer& offer : offers) {
    if (offer.least_kbps != 0) continue;
    const bool is_relay = offer.id.kind == HostKind::kRelay;
    hindrance_ = fmt::format(", or {} {}, which allows a lower rate",
                             is_relay ? "state relay.egress_mbps on" : "upgrade", format_host_id(offer.id));
    if (!is_relay) return;
  }
  const double least = std::ranges::max_element(offers, {}, &HostOffer::least_kbps)->least_kbps / 1000.0;
  if (seats_at({kDefaultMaxMbps, least}) > seats_at({kLeastDefaultMbps})) pools_least_mbps_ = least;
}

std::ranges::subrange<Room::Steps::iterator> Room::steps(sys_seconds from, sys_seconds until) {
  const auto split = [this](sys_seconds at) {
    return steps_.try_emplace(at, std::prev(steps_.upper_bound(at))->second).first;
  };
  return {split(std::min(from, until)), split(until)};
}

Rate Room::Demand::at(Rate open) const {
  const double cap = rate.max_mbps == 0 ? open.max_mbps : rate.max_mbps;
  const double guaranteed =
      least_mbps && open.is_dense() ? std::max(*least_mbps, open.guaranteed_mbps) : rate.guaranteed_mbps;
  return {cap, guaranteed < cap ? guaranteed : 0};
}

Room::Demand Room::demand_of(const BookedLecture& booking) const {
  if (const auto fixed = fixed_.find(booking.id); fixed != fixed_.end()) return {fixed->second};
  const auto least = least_.find(booking.id);
  return {{booking.max_kbps / 1000.0}, least == least_.end() ? pools_least_mbps_ : least->second};
}

void Room::change(const BookedLecture& booking, std::int64_t count) {
  if (booking.state != BookedLecture::State::kPlanned) return;
  for (auto& [at, use] : steps(booking.from, booking.until)) {
    use.lectures += count;
    use.seats[demand_of(booking)] += count * (booking.class_size + servers_seats(booking));
  }
}

double Room::seats_at(Rate rate) {
  const auto [known, is_new] = seats_.try_emplace(rate);
  if (is_new) known->second = static_cast<double>(sure_seats(relays_, rate));
  return known->second;
}

double Room::part_taken(const Use& use, Rate open) {
  double part = 0;
  for (const auto& [demand, seats] : use.seats)
    part += static_cast<double>(seats) / std::max(seats_at(demand.at(open)), 1.0);
  return part;
}

std::string Room::refusal(sys_seconds now, const BookedLecture& booking, const BookedLecture& old) {
  const Rate rate = demand_of(booking).at(kLowestRate);
  const bool takes_more = rate.counted_mbps() > demand_of(old).at(kLowestRate).counted_mbps() ||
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
        std::floor((1 - part_taken(use, kLowestRate)) * seats_at(rate) + 1e-6) - servers_seats(booking);
    if (left < booking.class_size) {
      return fmt::format("at {} the relays have {} seats left at {}{}, and its class needs {}; add a relay{}",
                         format_time(at), std::max(left, 0.0), in_words(rate),
                         relays_.size() > 1 ? " if the largest is lost" : "", booking.class_size, hindrance_);
    }
  }
  return "";
}

double Room::fullest_during(const BookedLecture& booking, Rate open) {
  double fullest = 0;
  for (const auto& [at, use] : steps(booking.from, booking.until))
    fullest = std::max(fullest, part_taken(use, open));
  return fullest;
}

double Room::highest_part(sys_seconds from, sys_seconds until) {
  double highest = 0;
  for (const auto& [at, use] : steps(from, until)) {
    highest = std::max({highest, part_taken(use, kLowestRate),
                        std::min(part_taken(use, {kDefaultMaxMbps}), 1 / kSeatsPerStudent)});
  }
  return highest;
}

double Room::part_of(const BookedLecture& booking) {
  return part_taken({.seats = {{{{booking.max_kbps / 1000.0}}, booking.class_size}}}, {kDefaultMaxMbps});
}

// It is tight if even the lowest cap leaves no seats to spare, on relays whose seats depend on the cap.
Terms Room::usual_terms(const BookedLecture& booking) {
  if (booking.max_kbps != 0) return {{booking.max_kbps / 1000.0}};
  const auto leaves_spare = [&](double mbps) {
    return fullest_during(booking, {mbps}) * kSeatsPerStudent <= 1;
  };
  const bool is_tight =
      !leaves_spare(kLeastDefaultMbps) && seats_at({kLeastDefaultMbps}) > seats_at({kDefaultMaxMbps});
  return {{default_cap_mbps(leaves_spare)}, is_tight ? std::optional(kTightPlayout) : std::nullopt};
}

Terms Room::terms_for(sys_seconds now, const BookedLecture& booking) {
  const BookedLecture rest = rest_of(booking, now);
  return terms_that_fit(usual_terms(rest), demand_of(booking).least_mbps, [&](Rate rate) {
    return fullest_during(rest, {kLeastDefaultMbps, rate.guaranteed_mbps});
  });
}

Terms Room::fix_terms(sys_seconds now, const BookedLecture& booking) {
  const Terms terms = terms_for(now, booking);
  remove(booking);
  fixed_[booking.id] = terms.rate;
  add(rest_of(booking, now));
  return terms;
}

}  // namespace holdfast::inline control
