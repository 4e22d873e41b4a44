#include "door/thread_team.h"

#include <gmock/gmock.h>

#include <latch>

namespace holdfast {
namespace {

TEST(ThreadTeam, RunsAllPartsSideBySide) {
  ThreadTeam team(5);
  std::latch all_begun(5);
  team.run([&](std::size_t /*part*/) { all_begun.arrive_and_wait(); });
  EXPECT_TRUE(all_begun.try_wait());
}

TEST(ThreadTeam, DoesEachPartOnceInEveryRoundAndNothingBetweenRounds) {
  ThreadTeam team(4);
  std::vector<int> done(4);
  for (int round = 1; round <= 50'000; ++round) {
    team.run([&](std::size_t part) { ++done[part]; });
    ASSERT_THAT(done, testing::Each(round));
  }
}

}  // namespace
}  // namespace holdfast
