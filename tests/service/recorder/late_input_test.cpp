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

TEST(Timekeeper, JoinsASequelToItsPauseHoweverLateItHearsOfIt) {
  constexpr Instant kStart{1h};
  constexpr sys_seconds kNoon{1'800'000'000s};
  constexpr LectureId kLecture{5};
  Timekeeper times(kStart, kNoon, {});
  Timekeeper cut_off = times;
  Bulletin bulletin{.pauses = {{kLecture, {{.revision = 7, .until = kNoon}}}}};
  times.follow(kStart, kNoon, kStart, bulletin, kLecture);
  bulletin.pauses[kLecture].push_back({.revision = 9, .from = kNoon, .until = kNoon, .input_delay_ms = 4000});
  bulletin.pauses[kLecture].push_back(
      {.revision = 10, .from = kNoon, .until = kNoon, .input_delay_ms = 6000});
  times.follow(kStart + 5s, kNoon + 5s, kStart + 5s, bulletin, kLecture);
  cut_off.follow(kStart + 60s, kNoon + 60s, kLongAgo, bulletin, kLecture);
  EXPECT_EQ(times.pauses(),
            (Pauses{{7, {{}, kNoon + 2s}}, {9, {kNoon + 2s, kNoon + 5s}}, {10, {kNoon + 5s, kNoon + 7s}}}));
  EXPECT_EQ(cut_off.pauses(), times.pauses());
}

}  // namespace
}  // namespace holdfast
