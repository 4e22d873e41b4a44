#include "core/fleet/key_vote.h"

#include <gtest/gtest.h>

#include "core/fleet/voters.h"

namespace holdfast {
namespace {

TEST(KeyVote, SitsOutAfterAStartAsIfItHadJustConsented) {
  KeyVote vote(Instant{10s});
  EXPECT_FALSE(vote.consent(Instant{12s} + kConsentLife, 1));
  EXPECT_TRUE(vote.consent(Instant{12'500ms}, 1));
}

TEST(KeyVote, ConsentsToAnotherRunOnlyOnceTheLastKeyItAllowedIsTwoSecondsOld) {
  KeyVote vote(Instant{});
  ASSERT_TRUE(vote.consent(Instant{10s}, 1));
  EXPECT_TRUE(vote.consent(Instant{11s}, 1));
  EXPECT_FALSE(vote.consent(Instant{13s} + kConsentLife, 2));
  EXPECT_TRUE(vote.consent(Instant{13'100ms} + kConsentLife, 2));
  EXPECT_FALSE(vote.consent(Instant{14s}, 1));
}

TEST(Voters, AreTakenFromTheSitesInTurn) {
  std::map<RelayId, std::string> sites;
  for (std::uint32_t id = 0; id < 30; ++id) sites[RelayId{id}] = std::to_string(id / 10);
  EXPECT_EQ(choose_voters(sites),
            (std::vector{RelayId{0}, RelayId{10}, RelayId{20}, RelayId{1}, RelayId{11}}));
}

}  // namespace
}  // namespace holdfast
