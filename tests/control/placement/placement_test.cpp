#include "control/placement/placement.h"

#include <gmock/gmock.h>

#include <map>

namespace holdfast {
namespace {

// Three sites, a, b and c, of that many relays each.
std::vector<RelayOffer> fleet(std::uint32_t at_each_site) {
  std::vector<RelayOffer> relays;
  for (std::uint32_t id = 0; id < 3 * at_each_site; ++id)
    relays.push_back({RelayId{id}, std::string(1, static_cast<char>('a' + id / at_each_site)), 800, 10'000});
  return relays;
}

Booking class_of(std::uint32_t seats, std::set<std::string> sites = {"a", "b", "c"}) {
  return {.seats = seats, .max_mbps = 3, .sites = std::move(sites)};
}

std::multiset<std::string> sites_of(const Placement& placement, const std::vector<RelayOffer>& relays) {
  std::multiset<std::string> sites;
  for (const RelayId relay : placement.relays) sites.insert(relays[raw(relay)].site);
  return sites;
}

TEST(Placement, ASmallLectureHasThreeRelaysWhichAreItsVoters) {
  const Placement placement = place_lectures(fleet(4), {class_of(5)}).front();
  EXPECT_THAT(sites_of(placement, fleet(4)), testing::ElementsAre("a", "b", "c"));
  EXPECT_EQ(placement.voters, placement.relays);
}

TEST(Placement, AClassAtOneSiteHasOneRelayElsewhere) {
  const Placement placement = place_lectures(fleet(4), {class_of(5, {"b"})}).front();
  EXPECT_EQ(placement.relays.size(), 3U);
  EXPECT_EQ(sites_of(placement, fleet(4)).count("b"), 2U);
}

TEST(Placement, ALargeLectureSpreadsAndHasFiveVoters) {
  const Placement placement = place_lectures(fleet(4), {class_of(700)}).front();
  EXPECT_EQ(placement.relays.size(), 8U);
  EXPECT_EQ(placement.voters.size(), 5U);
}

TEST(Placement, AFleetOfTwoGivesWhatItHas) {
  std::vector<RelayOffer> relays = fleet(1);
  relays.pop_back();
  EXPECT_EQ(place_lectures(relays, {class_of(5)}).front().relays.size(), 2U);
}

TEST(Placement, LecturesAtOneTimeEvenOutTheRelaysOfEachSite) {
  std::vector<Booking> bookings;
  for (std::uint32_t rank = 1; rank <= 60; ++rank) bookings.push_back(class_of(600 / rank));
  const std::vector<Placement> placements = place_lectures(fleet(2), bookings);
  std::map<RelayId, double> seats;
  for (std::size_t at = 0; at < bookings.size(); ++at) {
    for (const RelayId relay : placements[at].relays)
      seats[relay] += bookings[at].seats / static_cast<double>(placements[at].relays.size());
  }
  for (const auto& [relay, booked] : seats)
    EXPECT_NEAR(booked, seats.at(RelayId{raw(relay) ^ 1U}), 10) << raw(relay);
}

TEST(Placement, ClassesThatFitTheFleetButNotTheirSiteGoElsewhereToo) {
  const std::vector<Booking> bookings(100, class_of(70, {"b"}));
  std::map<RelayId, double> seats;
  for (const Placement& placement : place_lectures(fleet(4), bookings)) {
    for (const RelayId relay : placement.relays)
      seats[relay] += 70 / static_cast<double>(placement.relays.size());
  }
  for (const auto& [relay, booked] : seats) EXPECT_LE(booked * 1.15, 800) << raw(relay);
}

TEST(Placement, ALectureThatIsOverTakesNoRoom) {
  Booking morning = class_of(150);
  Booking noon = class_of(100);
  const auto share_relays = [&] {
    const std::vector<Placement> both = place_lectures(fleet(2), {morning, noon});
    return both[0] == both[1];
  };
  EXPECT_FALSE(share_relays());
  morning.until = noon.from = 3h;
  EXPECT_TRUE(share_relays());
}

}  // namespace
}  // namespace holdfast
