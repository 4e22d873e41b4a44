#include "control/placement/terms.h"

#include <gtest/gtest.h>

#include <vector>

namespace holdfast {
namespace {

using Relays = std::vector<RelayLimits>;

constexpr RelayLimits kGigabit{.max_viewers = 5000, .egress_mbps = 1000};

Terms terms_for(std::uint32_t class_size, const Relays& relays) {
  return choose_terms({.class_size = class_size, .least_mbps = kLeastGuaranteedMbps}, relays);
}

TEST(Terms, FiveGigabitRelaysSeatThreeThousandWithOneLost) {
  const Relays relays(5, kGigabit);
  const Terms terms = terms_for(3000, relays);
  EXPECT_EQ(terms, (Terms{{3.2, 0.85}, 500ms}));
  EXPECT_GE(sure_seats(relays, terms.rate), 3000);
  EXPECT_GE(sure_seats(Relays{kGigabit}, terms_for(750, {kGigabit}).rate), 750);
}

TEST(Terms, AClassThatFitsKeepsItsUsualTermsAndAnyOtherGetsTheHighestRateThatSeatsIt) {
  for (const Relays& relays : {Relays(1, kGigabit), Relays(5, kGigabit), Relays(3, {6500, 10'000, 6})}) {
    const std::uint64_t most = sure_seats(relays, {3.2, kLeastGuaranteedMbps});
    for (std::uint32_t class_size = 1; class_size <= most; class_size += 7) {
      const Terms usual = choose_terms({.class_size = class_size}, relays);
      const auto [rate, playout] = terms_for(class_size, relays);
      ASSERT_GE(sure_seats(relays, rate), class_size);
      if (sure_seats(relays, usual.rate) >= class_size) {
        ASSERT_EQ((Terms{rate, playout}), usual) << class_size;
      } else {
        ASSERT_LT(sure_seats(relays, {rate.max_mbps, rate.guaranteed_mbps + 0.01}), 1.05 * class_size);
        ASSERT_GE(playout, kTightPlayout);
      }
    }
  }
}

TEST(Terms, NeedASourceThatCanKeepToThemAndLinksThatAreStated) {
  EXPECT_FALSE(choose_terms({.class_size = 750}, Relays{kGigabit}).rate.is_dense());
  Relays relays(5, kGigabit);
  relays.back().is_link_stated = false;
  EXPECT_FALSE(terms_for(3000, relays).rate.is_dense());
}

TEST(Terms, AreNeverUnderTheSourcesLeastNorOverTheOperatorsCap) {
  const Relays relays{kGigabit};
  EXPECT_EQ(choose_terms({.class_size = 750, .least_mbps = 1.5}, relays).rate, (Rate{3.2, 1.5}));
  EXPECT_EQ(choose_terms({.class_size = 2000, .max_mbps = 2, .least_mbps = 0.1}, relays).rate,
            (Rate{2, 0.6}));
  EXPECT_EQ(choose_terms({.class_size = 750, .max_mbps = 1.2, .least_mbps = 1.5}, relays).rate, Rate{1.2});
}

TEST(Terms, GiveUpNoPictureForSeatsThatMaxViewersForbids) {
  EXPECT_FALSE(terms_for(750, {{200, 1000}}).rate.is_dense());
  EXPECT_EQ(terms_for(750, {{400, 1000}}).rate.guaranteed_mbps, 1.73);
}

}  // namespace
}  // namespace holdfast
