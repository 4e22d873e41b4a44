#include "media/av1/recording_step.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class StandbysRecording : public testing::Test {
 protected:
  static constexpr Instant kStart{1h};

  StandbysRecording() {
    step.begin(kStart);
    step.on_read(100s);
  }

  RecordingStep step{kStart};
};

TEST_F(StandbysRecording, IsOffUntilItHasComeToTheLeadersPlace) {
  step.on_picture(kStart, 0s);
  EXPECT_FALSE(step.is_off());
  step.on_leader(kStart + 1s, 61s);
  EXPECT_TRUE(step.is_off());
  EXPECT_EQ(step.leaders_start(kStart + 9s), kStart - 60s);
  step.on_picture(kStart + 2s, 30s);
  EXPECT_TRUE(step.is_off());
  step.on_picture(kStart + 3s, 63s);
  EXPECT_FALSE(step.is_off());
  EXPECT_EQ(step.played(kStart + 4s), 64s);
}

TEST_F(StandbysRecording, HeedsTheLastWordOfALeaderThatDiedAfterItStarted) {
  step.on_picture(kStart + 2s, 0s);
  step.on_leader(kStart + 10ms, 60s);
  step.on_picture(kStart + 3s, 1s);
  EXPECT_TRUE(step.is_off());
}

TEST_F(StandbysRecording, OnlySkipsAheadToTheOtherEncodersPlace) {
  EXPECT_FALSE(step.is_behind(kStart, 0s));
  EXPECT_TRUE(step.is_behind(kStart, 60s));
  step.on_picture(kStart + 9s, 9s);
  EXPECT_FALSE(step.is_behind(kStart + 9s, 3s));
  EXPECT_FALSE(step.is_behind(kStart + 9s, 9400ms));
  EXPECT_TRUE(step.is_behind(kStart + 9s, 10s));
}

TEST_F(StandbysRecording, HeedsTheOtherEncodersEndUnlessItIsPlaying) {
  EXPECT_TRUE(step.is_behind(kStart, RecordingStep::kOver));
  step.on_picture(kStart + 3s, 3s);
  EXPECT_FALSE(step.is_behind(kStart + 3s, RecordingStep::kOver)) << "a short copy stops the whole one";
  step.on_leader(kStart + 4s, 99s);
  EXPECT_TRUE(step.is_behind(kStart + 5s, RecordingStep::kOver));
}

TEST_F(StandbysRecording, PlaysFromItsStartIfBothWereStopped) {
  step.on_leader(kStart - 10ms, 60s);
  EXPECT_FALSE(step.is_off());
  EXPECT_FALSE(step.leaders_start(kStart).has_value());
}

TEST_F(StandbysRecording, ThatArrivesLateGoesOnWhereADeadLeaderWas) {
  step.on_leader(kStart + 1s, 60s);
  step.begin(kStart + 20s);
  step.on_leader(kStart + 1s, 60s);
  EXPECT_EQ(step.leaders_start(kStart + 20s), kStart + 20s - 60s);
}

TEST_F(StandbysRecording, IsOverIfItCameAfterTheEnd) {
  step.on_picture(kStart, 0s);
  step.on_leader(kStart + 1s, RecordingStep::kOver);
  EXPECT_TRUE(step.came_too_late());
}

TEST_F(StandbysRecording, ThatWasInStepOutlastsTheLeadersEnd) {
  step.on_leader(kStart + 1s, 60s);
  step.on_picture(kStart + 2s, 61s);
  step.on_leader(kStart + 3s, RecordingStep::kOver);
  EXPECT_FALSE(step.is_off());
}

TEST_F(StandbysRecording, ThatHasStalledIsOff) {
  step.on_picture(kStart, 0s);
  step.on_leader(kStart + 101s, 101s);
  EXPECT_TRUE(step.is_off());
}

TEST(StandbysLiveInput, HasNoPlaceToKeep) {
  RecordingStep step(Instant{1h});
  step.on_leader(Instant{2h}, 60s);
  step.on_picture(Instant{2h}, 0s);
  EXPECT_FALSE(step.is_off());
  EXPECT_EQ(step.played(Instant{2h}), 0s);
}

}  // namespace
}  // namespace holdfast
