#include <gtest/gtest.h>

#include "kits/known_kit/known_issue.h"
#include "service/recorder/timekeeper.h"

namespace holdfast {
namespace {

TEST(Timekeeper, KeepsWhatALateInputBringsFromBeforeAPause) {
  const KnownIssue issue("late-input-before-a-pause", "said on the record");
  constexpr Instant kStart{1h};
  constexpr sys_seconds kNoon{1'800'000'000s};
  constexpr LectureId kLecture{5};
  Timekeeper times(kStart, kNoon + 60s, {});
  const RecordingPause pause{.revision = 7, .from = kNoon + 10s, .input_delay_ms = 8000};
  times.follow(kStart, kNoon + 60s, kLongAgo, {.pauses = {{kLecture, {pause}}}}, kLecture);
  EXPECT_TRUE(times.is_on_the_record(kNoon + 9s));
  EXPECT_FALSE(times.is_on_the_record(kNoon + 18s));
  EXPECT_TRUE(times.is_on_the_record(kNoon + 13s)) << "it was said on the record";
}

}  // namespace
}  // namespace holdfast
