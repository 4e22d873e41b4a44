#include "service/config/sizing.h"

#include <gmock/gmock.h>

namespace holdfast {
namespace {

using enum Sizing::Fit;
using testing::HasSubstr;
using testing::Not;
using Relays = std::vector<RelaySettings>;

double default_cap_mbps(std::uint32_t class_size, const Relays& relays) {
  return default_terms({class_size}, relays).rate.max_mbps;
}

bool is_tightly_booked(std::uint32_t class_size, const Relays& relays) {
  return default_terms({class_size}, relays).playout == kTightPlayout;
}

TEST(Sizing, FortyDefaultRelaysSeatThreeThousandWithOneLost) {
  EXPECT_EQ(size_fleet(3000, {kDefaultMaxMbps}, Relays(40)).fit, kWithARelayLost);
}

TEST(Sizing, GivesCuresThatAreEachJustEnough) {
  const Sizing sizing = size_fleet(3000, {8}, Relays(16));
  EXPECT_EQ(sizing.fit, kNot);
  EXPECT_THAT(sizing.text,
              HasSubstr("set encoder.max_mbps = 3.8, or add 17 relays, or raise relay.egress_mbps"));
  EXPECT_EQ(size_fleet(3000, {3.8}, Relays(16)).fit, kWithARelayLost);
  EXPECT_EQ(size_fleet(3000, {3.9}, Relays(16)).fit, kOnlyWithEveryRelay);
  EXPECT_EQ(size_fleet(3000, {8}, Relays(16 + 17)).fit, kWithARelayLost);
  EXPECT_EQ(size_fleet(3000, {8}, Relays(16 + 16)).fit, kOnlyWithEveryRelay);
}

TEST(DefaultCap, IsTheHighestAtWhichTheClassFitsWithARelayLostAndSeatsToSpare) {
  EXPECT_EQ(default_cap_mbps(100, Relays(3)), 8);
  EXPECT_EQ(default_cap_mbps(300, Relays(3)), 4.3);
  EXPECT_EQ(size_fleet(345, {4.3}, Relays(3)).fit, kWithARelayLost);
  EXPECT_EQ(size_fleet(345, {4.4}, Relays(3)).fit, kOnlyWithEveryRelay);
  EXPECT_EQ(default_cap_mbps(3000, Relays(3)), 3.2);
}

TEST(DefaultCap, WithNoClassSizeIsTheHighestAtWhichEachLinkCarriesItsSeats) {
  EXPECT_EQ(default_cap_mbps(0, {{.max_viewers = 100}, {.max_viewers = 0}}), 8);
  EXPECT_EQ(default_cap_mbps(0, {{.max_viewers = 100}, {.max_viewers = 400, .egress_mbps = 2500}}), 5);
  EXPECT_EQ(default_cap_mbps(0, {{.max_viewers = 1000}}), 3.2);
  EXPECT_EQ(default_cap_mbps(0, {{.max_viewers = 100}, {}}), 3.2);
}

TEST(DefaultPlayout, IsLongerOnlyForAClassThatCrowdsItsLinks) {
  EXPECT_TRUE(is_tightly_booked(240, Relays(1)));
  EXPECT_TRUE(is_tightly_booked(3000, Relays(14)));
  EXPECT_FALSE(is_tightly_booked(3000, Relays(20)));
  EXPECT_FALSE(is_tightly_booked(30, Relays(1)));
  EXPECT_FALSE(is_tightly_booked(0, Relays(1)));
}

TEST(Sizing, AdvisesNoCapAtWhichALectureWouldStutter) {
  EXPECT_THAT(size_fleet(3000, {8}, Relays(10)).text, Not(HasSubstr("max_mbps")));
}

TEST(Sizing, LosesTheLargestRelayAndCountsNoVoter) {
  const Relays relays{{.max_viewers = 0}, {.max_viewers = 50}, {.max_viewers = 10}, {.max_viewers = 10}};
  EXPECT_EQ(size_fleet(20, {8}, relays).fit, kWithARelayLost);
  EXPECT_EQ(size_fleet(21, {8}, relays).fit, kOnlyWithEveryRelay);
  EXPECT_EQ(size_fleet(71, {8}, relays).fit, kNot);
  EXPECT_THAT(size_fleet(71, {8}, relays).text, HasSubstr("relay.max_viewers"));
}

TEST(Sizing, NamesTheCpuOnAFastLink) {
  EXPECT_THAT(size_fleet(3000, {8}, Relays(3, {.egress_mbps = 25'000})).text, HasSubstr("relay.threads"));
  EXPECT_EQ(size_fleet(3000, {8}, Relays(3, {.egress_mbps = 25'000, .threads = 4})).fit, kWithARelayLost);
}

TEST(Sizing, TellsALoneRelayToGetASecond) {
  const Sizing sizing = size_fleet(50, {8}, Relays(1));
  EXPECT_EQ(sizing.fit, kOnlyWithEveryRelay);
  EXPECT_THAT(sizing.text, testing::EndsWith("for a class of 50, add 1 relay"));
}

TEST(Guarantee, SeatsThreeThousandOnFiveStatedGigabitsAndSaysItsPrice) {
  const Relays relays(5, {.egress_mbps = 1000});
  const Terms terms = default_terms({.class_size = 3000, .least_mbps = 0.85}, relays);
  EXPECT_EQ(terms, (Terms{{3.2, 0.85}, 500ms}));
  const Sizing sizing = size_fleet(3000, terms.rate, relays);
  EXPECT_EQ(sizing.fit, kWithARelayLost);
  EXPECT_THAT(sizing.text, HasSubstr("at a guaranteed 0.85 Mbit/s"));
  EXPECT_THAT(sizing.text, HasSubstr("film is coarser"));
}

TEST(Guarantee, IsOnlyAdvisedWhileOneLinkIsAssumed) {
  Relays relays(5, {.egress_mbps = 1000});
  relays.back().egress_mbps = 0;
  EXPECT_FALSE(default_terms({.class_size = 2000, .least_mbps = 0.85}, relays).rate.is_dense());
  EXPECT_THAT(
      size_fleet(2000, {3.2}, relays, 0.85).text,
      HasSubstr("state relay.egress_mbps = 1000 if that is sure, which seats it at a guaranteed 1.3"));
  EXPECT_THAT(size_fleet(2000, {3.2}, relays, 2).text, Not(HasSubstr("guaranteed")));
}

TEST(Guarantee, IsNotForAClassThatFitsOnceTheRelaysTakeTheirThreads) {
  const LoneLecture lecture{.class_size = 3000, .least_mbps = 0.85};
  EXPECT_FALSE(default_terms(lecture, Relays(3, {.egress_mbps = 10'000})).rate.is_dense());
  EXPECT_TRUE(default_terms(lecture, Relays(3, {.egress_mbps = 10'000, .threads = 1})).rate.is_dense());
}

TEST(Guarantee, LeavesARecorderItsPartOfTheLink) {
  const LoneLecture lecture{.class_size = 2000, .least_mbps = 0.85};
  Relays relays(5, {.egress_mbps = 1000});
  const double alone = default_terms(lecture, relays).rate.guaranteed_mbps;
  for (RelaySettings& relay : relays) relay.recorders_mbps = 100;
  EXPECT_LT(default_terms(lecture, relays).rate.guaranteed_mbps, 0.91 * alone);
}

TEST(Guarantee, KeepsToTheOperatorsLeastRateAndRisesWithAShorterDelay) {
  EXPECT_EQ(least_mbps_allowed(std::nullopt, 1.5, {}), std::nullopt);
  EXPECT_EQ(least_mbps_allowed(0.85, 0, {}), 0.85);
  EXPECT_EQ(least_mbps_allowed(0.85, 1.5, {}), 1.5);
  EXPECT_EQ(least_mbps_allowed(0.85, 0, 320), 1.49);
  EXPECT_EQ(least_mbps_allowed(0.6, 0, {}), 0.85) << "only the operator goes lower";
  EXPECT_EQ(least_mbps_allowed(0.6, 0, 320), 1.49);
  EXPECT_EQ(least_mbps_allowed(0.6, 0.65, {}), 0.65);
  EXPECT_EQ(least_mbps_allowed(0.6, 0.6, 320), 1.05);
}

}  // namespace
}  // namespace holdfast
