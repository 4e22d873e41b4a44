#include "control/steering/recording_pauses.h"

#include <gmock/gmock.h>

#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

TEST(RecordingPauses, AreListedFromTheOpeningAndForSomeDaysAfterTheEnd) {
  constexpr LectureId kLecture{5};
  constexpr sys_seconds kNoon{1'800'000'000s};
  Bulletin bulletin;
  const auto turn = [&](std::chrono::seconds at, std::optional<bool> record) {
    Bulletin next = bulletin;
    ++next.revision;
    next.lectures.clear();
    if (record) next.lectures[kLecture].booking.record = *record;
    note_pauses(kNoon + at, bulletin, next);
    bulletin = next;
  };
  turn(0s, false);
  turn(10s, true);
  turn(20s, false);
  turn(30s, true);
  turn(40s, false);
  turn(24h, std::nullopt);
  EXPECT_EQ(
      read_bulletin(write_bulletin(bulletin)).pauses.at(kLecture),
      (std::vector<RecordingPause>{{1, {}, kNoon + 11s}, {3, kNoon + 20s, kNoon + 31s}, {5, kNoon + 40s}}));
  turn(5 * 24h, std::nullopt);
  EXPECT_TRUE(bulletin.pauses.empty());
}

TEST(RecordingPauses, EndWithTheDelayOfTheirInput) {
  constexpr LectureId kLecture{5};
  Bulletin off{.lectures = {{kLecture, {}}}, .pauses = {{kLecture, {{1}}}}};
  HeardHosts hosts;
  hosts[{HostKind::kAgent, 1}].report.encoders = {{.lecture = kLecture, .input_delay_ms = 200}};
  hosts[{HostKind::kIngest, 1}].report.latencies_ms = {{kLecture, 4000}};
  note_pauses(sys_seconds{1s}, Bulletin(off), off, hosts);
  Bulletin on = off;
  on.lectures[kLecture].booking.record = true;
  note_pauses(sys_seconds{2s}, off, on);
  EXPECT_EQ(on.pauses.at(kLecture).at(0).input_delay_ms, 5000U);
}

TEST(RecordingPauses, EndWithADelayThatShowsOnlyOnceAStallIsOver) {
  const KnownIssue issue("stall-across-a-pauses-end", "what the stall held back");
  constexpr LectureId kLecture{5};
  const Bulletin off{.lectures = {{kLecture, {}}}, .pauses = {{kLecture, {{1}}}}};
  Bulletin on = off;
  on.lectures[kLecture].booking.record = true;
  note_pauses(sys_seconds{10s}, off, on);
  HeardHosts hosts;
  hosts[{HostKind::kAgent, 1}].report.encoders = {{.lecture = kLecture, .input_delay_ms = 9000}};
  note_pauses(sys_seconds{14s}, Bulletin(on), on, hosts);
  const RecordingPause& pause = on.pauses.at(kLecture).at(0);
  EXPECT_GE(pause.until, sys_seconds{10s});
  EXPECT_GE(pause.until + pause.input_delay_ms * 1ms, sys_seconds{19s}) << "what the stall held back is kept";
}

TEST(RecordingPauses, NeverReachBackOverWhatAnEarlierReleaseMayHaveRecorded) {
  constexpr sys_seconds kNoon{1'800'000'000s};
  const Bulletin old{.revision = 4, .lectures = {{LectureId{5}, {}}}};
  Bulletin next = old;
  note_pauses(kNoon, old, next);
  EXPECT_EQ(next.pauses[LectureId{5}], (std::vector<RecordingPause>{{5, kNoon, {}, /*began_earlier=*/true}}));
  next = old;
  next.lectures.begin()->second.booking.record = true;
  note_pauses(kNoon, old, next);
  EXPECT_EQ(next.pauses[LectureId{5}],
            (std::vector<RecordingPause>{{5, kNoon, kNoon + 1s, /*began_earlier=*/true}}));
}

}  // namespace
}  // namespace holdfast
