#include "av1/version_limit.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

TEST(VersionLimit, FollowsTheCores) {
  EXPECT_EQ(VersionLimit(2).now(), 1);
  EXPECT_EQ(VersionLimit(4).now(), 2);
  EXPECT_EQ(VersionLimit(64).now(), 3);
}

TEST(VersionLimit, FallsWithinASpineStepOnABusyHostButNotForOnePause) {
  VersionLimit limit(8);
  const auto after = [&](int captures, Duration each) {
    for (int capture = 0; capture < captures; ++capture) limit.on_inner_capture(each);
    return limit.now();
  };
  EXPECT_EQ(after(30, 12ms), 3);
  EXPECT_EQ(after(1, 3s), 3);
  EXPECT_EQ(after(11, 40ms), 1);
  EXPECT_EQ(after(30, 24ms), 2);
  EXPECT_EQ(after(11, 12ms), 3);
}

}  // namespace
}  // namespace holdfast
