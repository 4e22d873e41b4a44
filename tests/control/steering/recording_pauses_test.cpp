#include "control/steering/recording_pauses.h"

#include <gmock/gmock.h>

#include "control/bulletin/merging.h"

namespace holdfast {
namespace {

TEST(RecordingPauses, OfAnEndedLectureComeBackToARestoredControlHostThatHasGoneOn) {
  constexpr sys_seconds kNoon{1'800'000'000s};
  const LectureId id = lecture_id_at("hall", kNoon);
  Bulletin of_a_host{
      .revision = 9, .made_at = kNoon + 1h, .pauses = {{id, {{5, kNoon + 1min, kNoon + 2min}}}}};
  of_a_host.end(kNoon + 1h, id);
  const Bulletin restored{.revision = 3, .made_at = kNoon + 2h, .ends_listed_from = kNoon - 1h};
  EXPECT_EQ(merged(restored, of_a_host).pauses,
            (decltype(Bulletin::pauses){{id, {{5, kNoon + 1min, kNoon + 2min, false, /*was_lost=*/true}}}}));
}

TEST(RecordingPauses, AreHandedBackToARestoredControlHostThatLacksNothingElse) {
  constexpr sys_seconds kNoon{1'800'000'000s};
  const LectureId id = lecture_id_at("hall", kNoon);
  for (const bool has_ended : {false, true}) {
    const Bulletin of_a_host{.revision = 6,
                             .made_at = kNoon + 2min,
                             .lectures = {{id, {}}},
                             .pauses = {{id, {{5, kNoon + 1min, kNoon + 2min}}}}};
    Bulletin restored{
        .revision = 7, .made_at = kNoon + 3min, .lectures = {{id, {}}}, .ends_listed_from = kNoon};
    if (has_ended) restored.end(kNoon + 3min, id);
    EXPECT_TRUE(forgets_lectures(restored, of_a_host));
    EXPECT_FALSE(forgets_lectures(merged(restored, of_a_host), of_a_host));
  }
}

TEST(RecordingPauses, ThatGotOneNumberAcrossARestoreAreBothKept) {
  constexpr sys_seconds kNoon{1'800'000'000s};
  const LectureId id = lecture_id_at("hall", kNoon);
  const auto lost = [&](std::uint64_t number, bool was_lost) {
    return RecordingPause{number, kNoon + 1min, kNoon + 2min, false, was_lost};
  };
  const Bulletin of_a_host{.revision = 6,
                           .made_at = kNoon + 2min,
                           .lectures = {{id, {}}},
                           .ends_listed_from = kNoon,
                           .pauses = {{id, {lost(5, false)}}}};
  for (const std::uint64_t revision : {5U, 6U, 7U}) {
    Bulletin restored = of_a_host;
    restored.revision = revision;
    restored.made_at = kNoon + 3min;
    restored.pauses[id] = {{5, kNoon + 3min}};
    EXPECT_TRUE(forgets_lectures(restored, of_a_host));
    const Bulletin next = merged(restored, of_a_host);
    EXPECT_EQ(next.pauses.at(id),
              (std::vector<RecordingPause>{lost(5, true),
                                           lost(next.revision - 2, true),
                                           {next.revision - 1, kNoon + 3min, {}, false, true}}));
    for (const Bulletin& old : {restored, of_a_host}) {
      EXPECT_GT(next.pauses.at(id).back().revision, old.revision);
      EXPECT_FALSE(forgets_lectures(next, old));
      EXPECT_EQ(merged(next, old), next);
    }
  }
}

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
