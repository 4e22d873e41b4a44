#include "core/viewer/playout/absence.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

using enum Absence::State;

// A viewer that has just shown a picture.
class AnAbsence : public testing::Test {
 protected:
  AnAbsence() {
    absence.on_answered(now);
    absence.on_displayed(now);
  }

  void be_served_for(Duration span) {
    for (const Instant end = now + span; now < end;) absence.on_served(now += 50ms);
  }

  Instant now{100s};
  Absence absence;
};

TEST_F(AnAbsence, IsNotDarkWithinTheLongestGapThatAShortBlockMayCause) {
  EXPECT_EQ(absence.state(now + 1799ms), kShowing);
  EXPECT_EQ(absence.state(now + 1800ms), kDark);
}

TEST_F(AnAbsence, LeavesOutAnOutageAndThenHasTheTimeOfAJoin) {
  now += 20s;
  absence.on_served(now);
  EXPECT_EQ(absence.time_left(now), kAnswerDue);
  be_served_for(kAnswerDue - 50ms);
  EXPECT_EQ(absence.state(now), kDark);
  be_served_for(50ms);
  EXPECT_EQ(absence.state(now), kOverdue);
}

TEST_F(AnAbsence, ShowsWhatComesWhileItsUplinkIsJammedAndIsDarkAgainAfter) {
  be_served_for(7s);
  ASSERT_EQ(absence.state(now), kOverdue);
  absence.on_answered(now);
  EXPECT_EQ(absence.state(now), kDark);
  EXPECT_EQ(absence.time_left(now), kAnswerDue);
}

TEST_F(AnAbsence, IsNoneWhilePiecesTrickleIn) {
  for (int piece = 0; piece < 30; ++piece) absence.on_answered(now += 100ms);
  EXPECT_TRUE(absence.is_only_slow(now));
  absence.on_answered(now += 1500ms);
  EXPECT_FALSE(absence.is_only_slow(now));
}

TEST_F(AnAbsence, IsNoneBehindAQueueThatStandsUnlikeABacklogThatDrains) {
  for (Duration waited = 5s; waited > 1s; waited -= 200ms) absence.on_notice(now += 50ms, waited);
  EXPECT_FALSE(absence.is_only_slow(now));
  for (int notice = 0; notice < 10; ++notice) absence.on_notice(now += 100ms, 1s);
  EXPECT_TRUE(absence.is_only_slow(now));
}

TEST_F(AnAbsence, OfAJoinerIsProlongedOnlyByABlockThatItWasToldOf) {
  absence.on_asked(now);
  const Instant due_at = now + kAnswerDue;
  absence.on_served(now + 1ms);
  now += 2s;
  EXPECT_EQ(absence.deadline(now), due_at);
  for (const Instant end = now + 2s; now <= end; now += 50ms) absence.on_starved(now);
  EXPECT_EQ(absence.deadline(now), due_at + 1875ms);
}

TEST_F(AnAbsence, OfAJoinerLeavesOutItsDialingIfTheFirstAnswerTellsOfABlock) {
  absence.on_asked(now);
  const Instant due_at = now + kAnswerDue;
  now += 600ms;
  for (const Instant end = now + 2s; now <= end; now += 50ms) absence.on_starved(now);
  EXPECT_EQ(absence.deadline(now), due_at + 2475ms);
}

}  // namespace
}  // namespace holdfast
