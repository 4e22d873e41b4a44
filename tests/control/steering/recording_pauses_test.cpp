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

TEST(RecordingPauses, GetASequelOnlyForAStallAcrossTheirEnd) {
  using List = std::vector<RecordingPause>;
  constexpr LectureId kLecture{5};
  constexpr sys_seconds kEnd{1'800'000'000s};
  const RecordingPause pause{1, {}, kEnd};
  const auto listed = [&](std::chrono::seconds after, std::uint32_t delay_ms) {
    Bulletin on{.revision = 2, .lectures = {{kLecture, {{.record = true}}}}, .pauses = {{kLecture, {pause}}}};
    HeardHosts hosts;
    hosts[{HostKind::kAgent, 1}].report.encoders = {{.lecture = kLecture, .input_delay_ms = delay_ms}};
    for (; on.revision < 5; ++on.revision) note_pauses(kEnd + after, Bulletin(on), on, hosts);
    return on.pauses.at(kLecture);
  };
  EXPECT_EQ(listed(4s, 8500), (List{pause, {3, kEnd, kEnd, false, 9000}}));
  EXPECT_EQ(listed(4s, 3'600'000), (List{pause, {3, kEnd, kEnd, false, 30'000}}));
  EXPECT_EQ(listed(0s, 900), List{pause});
  EXPECT_EQ(listed(12s, 8500), List{pause});
  EXPECT_EQ(listed(60s, 3'600'000), List{pause});
  const KnownIssue issue("stall-near-a-pauses-end", "listed");
  EXPECT_EQ(listed(24s, 22'000), List{pause}) << "it began after the end";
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
