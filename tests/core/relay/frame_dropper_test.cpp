#include "core/relay/admission/frame_dropper.h"

#include <gtest/gtest.h>

#include <array>

namespace holdfast {
namespace {

// A relay over its capacity, whose work at each level is known.
struct Crowded {
  std::array<double, kDeepestLevel + 1> work{};
  bool is_over_capacity = true;
  FrameDropper dropper;
  Instant now{1000s};

  int level_after(Duration span) {
    for (const Instant end = now + span; now < end; now += 250ms) {
      dropper.update(now, std::min(1.0, work.at(dropper.deepest_level())), is_over_capacity);
    }
    return dropper.deepest_level();
  }
};

TEST(FrameDropper, LeavesOutNoMoreThanItMustAndReturnsToTheFullRate) {
  Crowded relay{.work = {0.4, 0.55, 0.85, 1.3, 1.3}};
  EXPECT_EQ(relay.level_after(2s), 2);
  EXPECT_EQ(relay.level_after(60s), 2);
  relay.work = {0.2, 0.3, 0.4, 0.6, 0.6};
  EXPECT_EQ(relay.level_after(5s), kDeepestLevel);
}

TEST(FrameDropper, NeverSendsOnlyTheSpine) {
  EXPECT_EQ((Crowded{.work = {2, 3, 4, 5, 6}}.level_after(60s)), 1);
}

TEST(FrameDropper, LetsABurstPass) {
  Crowded within{.work = {1, 1, 1, 1, 1}, .is_over_capacity = false};
  EXPECT_EQ(within.level_after(10s), kDeepestLevel);

  Crowded over{.work = {0.8, 0.8, 0.8, 0.8, 0.8}};
  over.level_after(1s);
  over.work.fill(1);
  EXPECT_EQ(over.level_after(250ms), kDeepestLevel);
}

}  // namespace
}  // namespace holdfast
