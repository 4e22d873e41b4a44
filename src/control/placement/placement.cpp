#include "control/placement/placement.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "control/placement/seats.h"
#include "core/base/load.h"
#include "core/fleet/voters.h"

namespace holdfast::inline control {
namespace {

// Viewers do not spread evenly over their relays, so no class should be a large part of any relay's room.
constexpr double kLargestPartOfARelay = 1.0 / 8;

// Up to here a relay can take its part of the viewers of another, so nearness counts for more than room.
constexpr double kEasyPartOfARelay = 0.5;

double seats_for(const RelayOffer& relay, const Booking& booking) {
  return std::min<double>(relay.max_viewers, relay.egress_mbps / (booking.max_mbps * kSeatToCap));
}

// A lecture's part of one relay's room.
struct Share {
  const Booking* booking = nullptr;
  double part = 0;
};

// The most that is booked at any one time of `booking`.
double peak_during(const std::vector<Share>& shares, const Booking& booking) {
  std::map<Duration, double> changes;
  for (const auto& [other, part] : shares) {
    if (other->until <= booking.from || booking.until <= other->from) continue;
    changes[std::max(other->from, booking.from)] += part;
    changes[other->until] -= part;
  }
  double booked = 0;
  double peak = 0;
  for (const auto& [at, change] : changes) peak = std::max(peak, booked += change);
  return peak;
}

class Placer {
 public:
  explicit Placer(const std::vector<RelayOffer>& relays) : relays_(relays), shares_(relays.size()) {}

  Placement place(const Booking& booking) {
    const std::vector<std::size_t> chosen = choose(booking);
    double seats = 0;
    for (const std::size_t at : chosen) seats += seats_for(relays_[at], booking);
    std::vector<RelayOffer> carriers;
    for (const std::size_t at : chosen) {
      // One more for the stream itself, so that empty classes spread too.
      shares_[at].push_back({&booking, (booking.seats + 1) / std::max(seats, 1.0)});
      carriers.push_back(relays_[at]);
    }
    return place_everywhere(carriers);
  }

 private:
  [[nodiscard]] bool has_room(std::size_t at, const Booking& booking) const {
    const double seats = seats_for(relays_[at], booking);
    if (relays_[at].is_draining || seats < 1) return false;
    const double part = std::min((booking.seats + 1) / seats / kFewestRelaysOfALecture, kLargestPartOfARelay);
    return (peak_during(shares_[at], booking) + part) * kSeatsPerStudent <= 1;
  }

  [[nodiscard]] std::vector<std::size_t> choose(const Booking& booking) const {
    std::vector<double> booked;
    std::map<std::string, std::size_t> by_site;
    std::vector<std::size_t> chosen;
    std::vector<std::size_t> left(relays_.size());
    std::iota(left.begin(), left.end(), 0);
    std::erase_if(left, [&](std::size_t at) {
      return booking.is_dense && !relays_[at].takes_dense && !booking.kept.contains(relays_[at].id);
    });
    double seats = 0;
    double largest = 0;
    const auto lacks_site = [&] {
      return chosen.size() + 1 >= kFewestRelaysOfALecture && by_site.size() == 1;
    };
    const auto is_owed = [&](std::size_t at) {
      const std::string& site = relays_[at].site;
      return booking.sites.contains(site) && !by_site.contains(site) && has_room(at, booking);
    };
    const auto rank = [&](std::size_t at) {
      const RelayOffer& relay = relays_[at];
      const auto site = by_site.find(relay.site);
      const std::size_t there = site == by_site.end() ? 0 : site->second;
      return std::tuple(!is_owed(at), seats_for(relay, booking) < 1, relay.is_draining,
                        lacks_site() && there > 0, std::max(booked[at], kEasyPartOfARelay),
                        !booking.sites.contains(relay.site), there, booked[at]);
    };
    while (!left.empty()) {
      auto best =
          std::ranges::find_if(left, [&](std::size_t at) { return booking.kept.contains(relays_[at].id); });
      if (best == left.end()) {
        if (chosen.size() >= std::max(kFewestRelaysOfALecture, booking.sites.size()) &&
            booking.seats <= (seats - largest) * kLargestPartOfARelay && std::ranges::none_of(left, is_owed))
          break;
        while (booked.size() < shares_.size()) booked.push_back(peak_during(shares_[booked.size()], booking));
        best = std::ranges::min_element(left, {}, rank);
      }
      const RelayOffer& relay = relays_[chosen.emplace_back(*best)];
      left.erase(best);
      ++by_site[relay.site];
      seats += seats_for(relay, booking);
      largest = std::max(largest, seats_for(relay, booking));
    }
    return chosen;
  }

  const std::vector<RelayOffer>& relays_;
  std::vector<std::vector<Share>> shares_;  // of each relay
};

}  // namespace

// Of those that have no relay yet, the largest go first, so that the small ones even out what they leave.
std::vector<Placement> place_lectures(const std::vector<RelayOffer>& relays,
                                      const std::vector<Booking>& bookings) {
  std::vector<std::size_t> order(bookings.size());
  std::iota(order.begin(), order.end(), 0);
  // One that lacks its site may gain a relay, so it must see what the others have booked there.
  std::vector<bool> has_its_site;
  for (const Booking& booking : bookings) {
    has_its_site.push_back(booking.sites.empty() || booking.kept.empty() ||
                           std::ranges::any_of(relays, [&](const RelayOffer& relay) {
                             return booking.kept.contains(relay.id) && booking.sites.contains(relay.site);
                           }));
  }
  std::ranges::stable_sort(order, std::greater{}, [&](std::size_t at) {
    return std::tuple<bool, bool, std::uint32_t>(!bookings[at].kept.empty(), has_its_site[at],
                                                 bookings[at].seats);
  });
  Placer placer(relays);
  std::vector<Placement> placements(bookings.size());
  for (const std::size_t at : order) placements[at] = placer.place(bookings[at]);
  return placements;
}

Placement place_everywhere(const std::vector<RelayOffer>& relays) {
  std::map<RelayId, std::string> site_of_relay;
  for (const RelayOffer& relay : relays) site_of_relay[relay.id] = relay.site;
  Placement placement{.voters = choose_voters(site_of_relay)};
  for (const auto& [id, site] : site_of_relay) placement.relays.push_back(id);
  return placement;
}

}  // namespace holdfast::inline control
