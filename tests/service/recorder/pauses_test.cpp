#include "control/bulletin/merging.h"
#include "core/base/age_mark.h"
#include "kits/known_kit/known_issue.h"
#include "library_rig.h"
#include "service/recorder/assurance.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

using OffTheRecord = OneLibrary;

TEST_F(OffTheRecord, WhatWasTakenBeforeAPauseWasKnownLeavesTheDiskAndTheCopy) {
  const ArchiveEntry caption{EntryKind::kCaption, 1, 11s, date(11s), caption_body(1, "<private>")};
  const ArchiveEntry sound{EntryKind::kSound, 1, 12s, date(12s), {'<', 'o', 'p', 'u', 's', '>'}};
  const auto recording = record(*library, {frame_at(1), frame_at(10), caption, sound, frame_at(10),
                                           frame_at(20, {}, /*over=*/10), frame_at(21)});
  serve_whole_copy();
  const std::uint32_t repairs = recording->repairs();
  recording->learn_pauses({{7, {date(5s), date(15s)}}}, RecordingClock());
  EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<picture 1>"), HasSubstr("<picture 21>")));
  for (const char* gone : {"<picture 10>", "<picture 20>", "<private>", "<opus>"})
    EXPECT_THAT(bytes_on_disk(), Not(HasSubstr(gone)));
  recording->serve_copy(1, RecordingNote::Copy::kWhole, repairs);
  EXPECT_EQ(note().copy, 0U);
  const std::uint64_t digest = note().digest;
  recording->read_again();
  EXPECT_EQ(note().digest, digest);
  EXPECT_FALSE(note().is_damaged());
}

TEST_F(OffTheRecord, OldNewsOfAnOpenPauseBlanksNothingLater) {
  ArchiveWriter tape(library->folder_of(id), id);
  tape.write(std::vector{frame_at(1)});
  const auto recording = library->adopt({.lecture = id, .stream = "law", .recorders = {1}});
  const Instant known_at = monotonic_now();
  const RecordingClock clock(known_at, date(8s));
  recording->learn_pauses({}, clock, {}, known_at);
  tape.write(std::vector{frame_at(6), frame_at(20)});
  recording->learn_pauses({{7, {date(5s)}}}, clock, {}, known_at);
  EXPECT_THAT(bytes_on_disk(), AllOf(Not(HasSubstr("<picture 6>")), HasSubstr("<picture 20>")));
  recording->learn_pauses({{7, {date(5s)}}}, clock, {}, known_at + 15s);
  recording->review();
  EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<picture 1>"), Not(HasSubstr("<picture 20>"))));
}

TEST_F(OffTheRecord, OldNewsOfAnOpenPauseBlanksNothingLaterAtTheFirstLookEither) {
  ArchiveWriter(library->folder_of(id), id).write(std::vector{frame_at(1), frame_at(6), frame_at(20)});
  const Instant known_at = monotonic_now() - 15s;
  library->adopt({.lecture = id, .stream = "law", .recorders = {1}})
      ->learn_pauses({{7, {date(5s)}}}, RecordingClock(known_at, date(8s)), {}, known_at);
  EXPECT_THAT(bytes_on_disk(), AllOf(Not(HasSubstr("<picture 6>")), HasSubstr("<picture 20>")));
}

TEST_F(OffTheRecord, AnOpenPauseBlanksWhatAClockThatWasAheadRecorded) {
  ArchiveWriter(library->folder_of(id), id).write(std::vector{frame_at(1), frame_at(20)});
  const Instant known_at = monotonic_now();
  library->adopt({.lecture = id, .stream = "law", .recorders = {1}})
      ->learn_pauses({{7, {date(5s)}}}, RecordingClock(known_at, date(8s)), {}, known_at);
  EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<picture 1>"), Not(HasSubstr("<picture 20>"))));
}

TEST_F(OffTheRecord, WhatACrashLeftOfAnEntryLeavesTheDiskToo) {
  const auto line = [&](const std::string& words, Duration at) {
    Bytes bytes;
    append_entry(bytes, id, {EntryKind::kCaption, 1, at, date(at), caption_body(1, words + " and so on")});
    return std::string(bytes.begin(), bytes.end());
  };
  const auto torn = [](const std::string& entry) { return entry.substr(0, entry.size() - 1); };
  const auto headless = [](const std::string& entry) { return '\0' + entry.substr(1); };
  int part = 1;
  const auto leave = [&](const std::string& bytes) {
    ArchiveWriter(folder, id).write(std::vector{frame_at(2)});
    std::ofstream(folder / (std::to_string(++part) + ".hfa"), std::ios::app) << bytes;
  };
  record();
  leave(torn(line("<private end>", 10s)));
  leave(torn(line("<private body>", 10s)) + '\0' + line("<public line>", 20s));
  leave(headless(line("<private head>", 10s)));
  leave(headless(line("<private middle>", 10s)) + line("<public line>", 20s));
  leave(headless(line("<public middle>", 3s)) + line("<public line>", 4s) + torn(line("<public end>", 20s)));
  restart();
  const auto damage = [&] {
    ArchiveFiles files({folder});
    files.scan([](const ArchiveEntry& /*entry*/, EntryPlace /*place*/) {});
    return files.damaged_bytes();
  };
  const std::uint64_t damaged = damage();
  library->find(id)->learn_pauses({{7, {date(5s), date(15s)}}}, RecordingClock());
  EXPECT_THAT(bytes_on_disk(),
              AllOf(Not(HasSubstr("<private")), HasSubstr("<public middle>"), HasSubstr("<public end>")));
  EXPECT_EQ(damage(), damaged);
}

TEST_F(OffTheRecord, AnEntryThatWasStillBeingWrittenIsNoScrap) {
  Bytes bytes = write_archive_head(id);
  append_entry(bytes, id, frame_at(1));
  std::filesystem::create_directories(folder);
  std::ofstream(folder / "1.hfa") << std::string(bytes.begin(), bytes.end() - 1);
  ArchiveFiles files({folder});
  files.scan([](const ArchiveEntry& /*entry*/, EntryPlace /*place*/) {});
  std::ofstream(folder / "1.hfa", std::ios::app) << static_cast<char>(bytes.back());
  files.blank_scraps([](const DateSpan& /*dates*/) { return true; });
  EXPECT_EQ(bytes_on_disk(), std::string(bytes.begin(), bytes.end()));
}

TEST_F(OffTheRecord, IsNotFetchedFromATwinWhateverItsClock) {
  const auto giver = record(twin, {frame_at(1, -2min), frame_at(10, -2min), frame_at(20, -2min)});
  const auto taker = record(*library, {frame_at(1)});
  taker->learn_pauses({{7, {date(5s), date(15s)}}}, RecordingClock());
  EXPECT_EQ(fetch(*taker, *giver), 1U);
  EXPECT_THAT(bytes_on_disk(), AllOf(Not(HasSubstr("<picture 10>")), HasSubstr("<picture 20>")));
  EXPECT_EQ(note().until - note().from, 19s);
  giver->learn_pauses(note().pauses, taker->summary());
  EXPECT_EQ(giver->note().digest, note().digest);
}

TEST_F(OffTheRecord, ALateEntryIsBlankedAndFetchedByWhenItWasMade) {
  const auto sound = [](const std::string& words, Duration captured, Duration earliest, Duration latest) {
    Bytes opus(words.begin(), words.end());
    mark_sound(opus, Instant(captured), {Instant(earliest), Instant(latest)});
    return ArchiveEntry{EntryKind::kSound, 1, captured, date(captured), opus};
  };
  const std::vector entries{frame_at(1), sound(" <before>", 10s, 3s, 4s), sound(" <unsure>", 11s, 4s, 6s),
                            sound(" <within>", 20s, 14s, 14s), sound(" <after>", 21s, 15s, 15s)};
  const Pauses pauses{{7, {date(5s), date(15s)}}};
  const auto giver = record(twin, entries);
  const auto taker = record(*library, {frame_at(1)});
  taker->learn_pauses(pauses, RecordingClock());
  EXPECT_EQ(fetch(*taker, *giver), 2U);
  EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<before>"), HasSubstr("<after>")));
  giver->learn_pauses(pauses, RecordingClock());
  EXPECT_EQ(giver->note().digest, note().digest);
}

TEST_F(OffTheRecord, ATwinsPauseIsPlacedOnTheClockOfEachEpoch) {
  const auto sound = [](std::uint32_t epoch, Duration captured, Duration origin) {
    const std::string words = '<' + std::to_string(epoch) + ' ' + std::to_string(captured / 1s) + '>';
    return ArchiveEntry{EntryKind::kSound, epoch, captured, date(origin + captured),
                        Bytes(words.begin(), words.end())};
  };
  const auto giver = record(twin, {sound(1, 1s, 0s), sound(2, 20s, 30s)});
  const auto taker =
      record(*library, {sound(1, 1s, 0s), sound(1, 10s, 0s), sound(2, 1s, 150s), sound(2, 20s, 150s)});
  taker->learn_pauses({{7, {date(5s), date(40s)}}}, giver->summary());
  EXPECT_EQ(note().digest, giver->note().digest);
}

TEST_F(OffTheRecord, WhatRelease060GotAfterAPauseIsJudgedByItsCapture) {
  RecordingNote old = record(*library, {frame_at(1), frame_at(10, 10s), frame_at(20)})->note();
  old.format = 0;
  std::ofstream(folder / kNoteFile) << write_notes({old});
  restart();
  library->find(id)->learn_pauses({{7, {date(5s), date(15s)}}}, RecordingClock());
  EXPECT_THAT(bytes_on_disk(), AllOf(Not(HasSubstr("<picture 10>")), HasSubstr("<picture 20>")));
}

TEST_F(OffTheRecord, ATwinThatTakesTheLectureToHaveOpenedSoErasesNothing) {
  const auto recording = record();
  recording->learn_pauses({{7, {.until = date(15s)}}}, recording->summary());
  EXPECT_THAT(bytes_on_disk(), HasSubstr("<picture 3>"));
}

TEST_F(OffTheRecord, ABlankKeepsItsDateForRelease060) {
  record()->learn_pauses({{7, {date(2s)}}}, RecordingClock());
  std::vector<ArchiveWallTime> dates;
  ArchiveFiles({folder}).scan([&](const ArchiveEntry& entry, EntryPlace /*place*/) {
    if (entry.kind == EntryKind::kBlank) dates.push_back(entry.received);
  });
  EXPECT_EQ(dates, (std::vector{date(2s), date(3s)}));
}

TEST_F(OffTheRecord, PausesOutliveARestart) {
  const Pauses pauses{{7, {date(5s), date(15s)}}, {9, {date(25s)}}};
  record()->learn_pauses(pauses, RecordingClock());
  restart();
  EXPECT_EQ(note().pauses, pauses);
}

TEST_F(OffTheRecord, LeavesADiskThatTakesNoNote) {
  const auto recording = record();
  std::filesystem::create_directory(folder / "recording.json.new");
  EXPECT_THROW(recording->learn_pauses({{7, {date(2s)}}}, RecordingClock()), std::runtime_error);
  EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<picture 1>"), Not(HasSubstr("<picture 3>"))));
}

constexpr LectureId kLecture{5};
constexpr Instant kStart{100h};
constexpr sys_seconds kNoon{1'800'000'000s};

// Its archive ends at 3 s. Recording is turned off at 20 s, and it hears of the lecture's end at 40 s.
class EndAfterAPause : public OneLibrary {
 protected:
  bool lacks_end(Duration fed_until, sys_seconds on_again = {}, bool restarts = false) {
    ArchiveWriter(folder, id).write(std::vector{frame_at(3)});
    library->adopt({.lecture = id, .stream = "law"});
    Timekeeper times(kStart, date(0s), {});
    times.note_fed(kStart + fed_until);
    Bulletin bulletin{.pauses = {{id, {{7, sys_seconds(1000h + 20s), on_again}}}}};
    bulletin.end({}, id);
    times.follow(kStart + 40s, date(40s), kStart, bulletin, id);
    RecorderNews news{.times = {{id, times}}};
    if (restarts) {
      Librarian(library, "/bin/false", 0).tidy(news);
      restart();
      news = {};
    }
    news.has_ended = [](LectureId /*lecture*/) { return true; };
    Librarian(library, "/bin/false", 0).tidy(news);
    EXPECT_TRUE(note().has_ended);
    return note().lacks_end;
  }
};

TEST_F(EndAfterAPause, IsWholeIfItWasFedUntilThatPauseAlsoAcrossARestart) {
  EXPECT_FALSE(lacks_end(21s, {}, /*restarts=*/true));
}

TEST_F(EndAfterAPause, IsLackingIfItWasAwayBeforeThatPause) {
  EXPECT_TRUE(lacks_end(4s));
}

TEST_F(EndAfterAPause, IsWholeIfRecordingWasTurnedOnOnlyAtTheEnd) {
  EXPECT_FALSE(lacks_end(21s, sys_seconds(1000h + 40s)));
}

TEST_F(EndAfterAPause, IsLackingIfItMissedAPartAfterThatPause) {
  EXPECT_TRUE(lacks_end(21s, sys_seconds(1000h + 30s)));
}

TEST_F(EndAfterAPause, IsLackingIfItCameBackOnlyInThatPauseAndGotNoBacklog) {
  record(*library, {frame_at(3)})->learn_pauses({{7, {date(20s)}}}, RecordingClock());
  Timekeeper times(kStart + 30s, date(30s), note());
  Bulletin bulletin;
  bulletin.end({}, id);
  times.follow(kStart + 40s, date(40s), kStart, bulletin, id);
  ASSERT_FALSE(times.has_all_that_was_public(note()));
  times.note_fed(kStart + 40s);
  const KnownIssue issue("ready-without-its-tail", "is called ready");
  EXPECT_FALSE(times.has_all_that_was_public(note())) << "it is called ready";
}

// It hears of the end at 40 s, while it is fed. The power fails before it has closed the recording.
class PowerCutAfterTheEnd : public OneLibrary {
 protected:
  bool lacks_end(std::uint32_t last_second) {
    ArchiveWriter(folder, id).write(std::vector{frame_at(3), frame_at(last_second)});
    library->adopt({.lecture = id, .stream = "law"});
    Timekeeper times(kStart, date(0s), {});
    for (const Duration at : {40s, 43s}) times.note_fed_at_the_end(kStart + at);
    Librarian(library, "/bin/false", 0).tidy({.times = {{id, times}}});
    restart();
    Librarian(library, "/bin/false", 0).tidy({.has_ended = [](LectureId /*lecture*/) { return true; }});
    EXPECT_TRUE(note().has_ended);
    return note().lacks_end;
  }
};

TEST_F(PowerCutAfterTheEnd, LeavesItWhole) {
  EXPECT_FALSE(lacks_end(39));
}

TEST_F(PowerCutAfterTheEnd, LeavesItWholeThoughTheNoteWasNotYetWritten) {
  ArchiveWriter(folder, id).write(std::vector{frame_at(3), frame_at(39)});
  library->adopt({.lecture = id, .stream = "law"});
  restart();
  Librarian(library, "/bin/false", 0).tidy({.has_ended = [](LectureId /*lecture*/) { return true; }});
  ASSERT_TRUE(note().has_ended);
  const KnownIssue issue("damaged-by-a-power-cut", "called damaged");
  EXPECT_FALSE(note().lacks_end) << "it is called damaged";
}

TEST_F(PowerCutAfterTheEnd, LeavesItLackingIfTheDiskWasBehind) {
  EXPECT_TRUE(lacks_end(37));
}

TEST_F(PowerCutAfterTheEnd, LeavesItLackingIfTheLectureWentOnAfterAll) {
  EXPECT_TRUE(lacks_end(60));
}

TEST(Timekeeper, PlacesAPauseThatItHearsOfAtOnceThoughItsClockIsWrong) {
  for (const Duration error : {-2min, 0min, 2min}) {
    Timekeeper times(kStart, kNoon + error, {});
    Bulletin bulletin{.pauses = {{kLecture, {{7, kNoon + 10s}}}}};
    times.follow(kStart + 10s, kNoon + 10s + error, kStart + 9500ms, bulletin, kLecture);
    bulletin.pauses[kLecture][0].until = kNoon + 41s;
    times.follow(kStart + 41s, kNoon + 41s + error, kStart + 40s, bulletin, kLecture);
    for (const auto& [at, is_off] : {std::pair{9s, false}, {10s, true}, {41s, true}, {43s, false}})
      EXPECT_EQ(is_off_the_record(times.pauses(), times.clock().at(kStart + at)), is_off);
  }
}

TEST(Timekeeper, PlacesAPauseThatItHasMissedByItsDates) {
  Timekeeper times(kStart, kNoon + 60s, {});
  times.follow(kStart, kNoon + 60s, kLongAgo, {.pauses = {{kLecture, {{7, kNoon + 10s, kNoon + 41s}}}}},
               kLecture);
  EXPECT_EQ(times.pauses(), (Pauses{{7, {kNoon + 10s, kNoon + 43s}}}));
}

TEST(Timekeeper, PlacesAnOldPauseThatARestoredControlHadDenied) {
  Timekeeper times(kStart, kNoon + 60s, {});
  times.follow(kStart + 1s, kNoon + 61s, kStart,
               {.revision = 9, .pauses = {{kLecture, {{7, kNoon + 10s, kNoon + 41s}}}}}, kLecture);
  EXPECT_EQ(times.pauses(), (Pauses{{7, {kNoon + 10s, kNoon + 43s}}}));
}

TEST(Timekeeper, PlacesAPauseThatItMissedLateInALectureAndARestoredControlHadDenied) {
  Assurance assurance;
  for (const Duration at : {300s, 360s, 361s, 362s}) assurance.on_nothing_new(kStart + at);
  Timekeeper times(kStart, kNoon, {});
  times.follow(kStart + 363s, kNoon + 363s, assurance.until(),
               {.revision = 7, .pauses = {{kLecture, {{7, kNoon + 310s}}}}}, kLecture);
  EXPECT_EQ(times.pauses(), (Pauses{{7, {kNoon + 310s}}}));
  EXPECT_EQ(assurance.until(), kStart + 300s) << "a wrong clock erases nothing from before the break";
  for (Duration at = 363s; at <= 420s; at += 1s) assurance.on_nothing_new(kStart + at);
  EXPECT_EQ(assurance.until(), kStart + 420s);
}

// A host gives control what it knew before the restore. The recorder has been told "nothing new" until then.
void hand_back(Timekeeper& times, Duration at, const Bulletin& restored, const Bulletin& of_a_host) {
  Bulletin next = merged(restored, of_a_host);
  next.pauses = read_bulletin(write_bulletin({.pauses = next.pauses})).pauses;
  times.follow(kStart + at, kNoon + at, kStart + at - 1s, next, kLecture);
}

TEST(Timekeeper, PlacesAPauseThatIsHandedBackHoweverSoonOrLate) {
  const Bulletin of_a_host{.revision = 7,
                           .made_at = kNoon - 30s,
                           .lectures = {{kLecture, {}}},
                           .pauses = {{kLecture, {{7, kNoon - 30s}}}}};
  for (const Duration at : {5s, 600s}) {
    Timekeeper times(kStart, kNoon, {});
    hand_back(times, at, {.revision = 3}, of_a_host);
    EXPECT_EQ(times.pauses(), (Pauses{{7, {kNoon - 30s}}}));
  }
}

TEST(Timekeeper, PlacesAMissedPauseThoughItKnowsAnotherByItsNumber) {
  const RecordingPause earlier{5, kNoon + 100s, kNoon + 110s};
  const RecordingPause later{5, kNoon + 200s, kNoon + 210s};
  const auto listing = [](const RecordingPause& pause) {
    return Bulletin{
        .revision = 6, .made_at = pause.until, .lectures = {{kLecture, {}}}, .pauses = {{kLecture, {pause}}}};
  };
  for (const RecordingPause& known : {earlier, later}) {
    Timekeeper times(kStart, kNoon, {});
    times.follow(kStart + 220s, kNoon + 220s, kStart, listing(known), kLecture);
    hand_back(times, 300s, listing(later), listing(earlier));
    for (const auto& [at, is_kept] :
         {std::pair{99s, true}, {105s, false}, {150s, true}, {205s, false}, {213s, true}})
      EXPECT_EQ(times.is_on_the_record(kNoon + at), is_kept) << at.count();
  }
}

TEST(Timekeeper, PlacesAMissedPauseThoughItAlsoMissedAStepOfTheCampusesTime) {
  Timekeeper times(kStart, kNoon, {});
  times.follow_campus(kStart, kNoon);
  times.follow(kStart + 30s, kNoon + 100s, kStart,
               {.made_at = kNoon + 100s, .pauses = {{kLecture, {{7, kNoon + 80s, kNoon + 90s}}}}}, kLecture);
  EXPECT_EQ(times.pauses(), (Pauses{{7, {kNoon + 10s, kNoon + 22s}}}));
}

TEST(Timekeeper, MovesAMissedPauseWhenItHearsOfASmallStepOfTheCampusesTime) {
  const Bulletin bulletin{.made_at = kNoon + 25s, .pauses = {{kLecture, {{7, kNoon + 15s, kNoon + 25s}}}}};
  Timekeeper times(kStart, kNoon, {});
  times.follow_campus(kStart, kNoon);
  times.follow(kStart + 30s, kNoon + 35s, kStart, bulletin, kLecture);
  times.follow_campus(kStart + 35s, kNoon + 40s);
  times.follow(kStart + 35s, kNoon + 40s, kStart, bulletin, kLecture);
  const auto private_s = (times.pauses().at(7).from - (kNoon + 10s)) / 1s;
  ASSERT_LE(private_s, 5);
  const KnownIssue issue("pause-across-a-missed-step", "private_s");
  EXPECT_EQ(private_s, 0);
}

TEST(Timekeeper, EndsAPauseThatControlHasForgotten) {
  Timekeeper times(kStart, kNoon, {.pauses = {{7, {kNoon - 10s}}}});
  times.follow(kStart, kNoon, kStart, {.revision = 8, .lectures = {{kLecture, {{.record = true}}}}},
               kLecture);
  EXPECT_FALSE(is_off_the_record(times.pauses(), kNoon + 2s));
}

TEST(Timekeeper, NeverRunsBackWithinARecording) {
  Timekeeper times(kStart, kNoon, {});
  times.follow_wall(kStart + 1s, kNoon - 2min, /*has_entries=*/true);
  EXPECT_EQ(times.clock().at(kStart + 1s), kNoon + 1s);
  EXPECT_GE(Timekeeper(kStart, kNoon - 2min, {.until = kNoon}).clock().at(kStart), kNoon);
}

// The pause is from 10 s until 41 s after noon by the campus, and the recorder hears of it at 60 s.
void expect_the_pause_in_its_place(Timekeeper& times, Duration first_error) {
  times.follow_campus(kStart + 60s, kNoon + 60s);
  times.follow(kStart + 60s, kNoon, kLongAgo, {.pauses = {{kLecture, {{7, kNoon + 10s, kNoon + 41s}}}}},
               kLecture);
  EXPECT_EQ(times.pauses(), (Pauses{{7, {kNoon + first_error + 10s, kNoon + first_error + 43s}}}));
  EXPECT_EQ(times.clock().at(kStart + 60s), kNoon + first_error + 60s);
}

TEST(Timekeeper, PlacesAPauseThatItHasMissedThoughItsClockIsWrongOrLeaps) {
  for (const Duration error : {-2min, 2min}) {
    Timekeeper times(kStart, kNoon + error, {});
    times.follow_wall(kStart + 20s, kNoon + 1h, /*has_entries=*/true);
    expect_the_pause_in_its_place(times, error);
  }
}

TEST(Timekeeper, FindsItsClockAgainAfterARestartByControlOrByTheSource) {
  Timekeeper first(kStart, kNoon + 25s, {});
  first.follow_campus(kStart, kNoon);
  first.follow_source(kStart, 1, 5s);
  const RecordingNote note = read_notes(write_notes({{.bearings = first.bearings()}})).at(0);
  for (const Duration error : {-2min, 0min, 2min}) {
    Timekeeper told(kStart + 20s, kNoon + 20s + error, note);
    Timekeeper cut_off = told;
    cut_off.follow_source(kStart + 20s, 1, 25s);
    EXPECT_EQ(cut_off.clock().at(kStart + 20s), kNoon + 45s);
    for (Timekeeper* times : {&told, &cut_off}) expect_the_pause_in_its_place(*times, 25s);
  }
}

TEST(Timekeeper, PlacesAPauseThatBeganWhileItsMachineWasSuspended) {
  const Bulletin bulletin{.pauses = {{kLecture, {{7, kNoon + 10s}}}}};
  Timekeeper times(kStart, kNoon, {});
  times.follow_campus(kStart, kNoon);
  times.follow_source(kStart, 1, 0s);
  for (const Duration since : {0s, 3s}) {
    const Instant now = kStart + 1s + since;
    times.follow_campus(now, kNoon + 60s + since);
    times.follow(now, kNoon, now - 1s, bulletin, kLecture);
    times.follow_source(now, 1, 60s + since);
  }
  EXPECT_EQ(times.pauses(), (Pauses{{7, {kNoon + 10s}}}));
}

TEST(Timekeeper, RunsOnThoughTheCampusesTimeStepsAndReturns) {
  Timekeeper times(kStart, kNoon, {});
  for (const Duration error : {0h, -1h, 0h, 1h, 0h}) {
    times.follow_campus(kStart, kNoon + error);
    EXPECT_EQ(times.clock().at(kStart), kNoon);
  }
}

TEST(Timekeeper, TakesNothingFromBeforeAPauseThatRelease060Began) {
  Timekeeper times(kStart, kNoon + 60s, {});
  times.follow(kStart, kNoon + 60s, kLongAgo,
               {.pauses = {{kLecture, {{7, kNoon + 10s, kNoon + 41s, /*began_earlier=*/true}}}}}, kLecture);
  EXPECT_FALSE(times.is_on_the_record(kNoon));
  EXPECT_FALSE(is_off_the_record(times.pauses(), kNoon)) << "what it has from then stays";
  EXPECT_TRUE(times.is_on_the_record(kNoon + 50s));
}

TEST(Timekeeper, PlacesAPauseFromBeforeARestartThoughItThenHeardNeitherControlNorItsEpoch) {
  Timekeeper times(kStart + 20s, kNoon + 20s + 2min,
                   {.until = kNoon + 16s, .bearings = {.lead = 0s, .epoch = 1, .epoch_began = kNoon}});
  times.follow_source(kStart + 20s, 2, 1s);
  times.follow_campus(kStart + 60s, kNoon + 60s);
  times.follow(kStart + 60s, kNoon, kLongAgo, {.pauses = {{kLecture, {{7, kNoon + 10s}}}}}, kLecture);
  EXPECT_FALSE(times.is_on_the_record(times.clock().at(kStart + 20s)));
  EXPECT_TRUE(times.is_on_the_record(kNoon + 9s));
  EXPECT_EQ(read_notes(write_notes({{.bearings = times.bearings()}})).at(0).bearings, times.bearings());
  EXPECT_FALSE(times.is_on_the_record(kNoon + 15s)) << "what it took before the restart";
}

// It was down from 16 s until 60 s after noon, its clock has changed by `error`, and a new epoch began at 20
// s. Recording was off from 30 s until 40 s, which it hears only after the relays have given it that time.
Timekeeper back_in_a_new_epoch(Duration error) {
  Timekeeper times(kStart + 60s, kNoon + 60s + error,
                   {.until = kNoon + 16s, .bearings = {.lead = 0s, .epoch = 1, .epoch_began = kNoon - 1h}});
  times.follow_source(kStart + 60s, 2, 40s);
  times.follow_campus(kStart + 70s, kNoon + 70s);
  times.follow(kStart + 70s, kNoon, kLongAgo, {.pauses = {{kLecture, {{7, kNoon + 30s, kNoon + 40s}}}}},
               kLecture);
  return times;
}

TEST(Timekeeper, PlacesAPauseInItsAbsenceOnTheClockThatDatesTheRelaysBacklog) {
  for (const Duration error : {-2min, 0min, 2min}) {
    const Timekeeper times = back_in_a_new_epoch(error);
    for (const auto& [at, is_kept] : {std::pair{29s, true}, {30s, false}, {40s, false}, {43s, true}}) {
      EXPECT_EQ(times.is_on_the_record(times.clock().at(kStart + at)), is_kept)
          << error.count() << ' ' << at.count();
    }
  }
}

int seconds_lost_before_the_restart(Duration error) {
  const Timekeeper times = back_in_a_new_epoch(error);
  int lost_s = 0;
  for (Duration at = -1h; at <= 16s; at += 1s) lost_s += times.is_on_the_record(kNoon + at) ? 0 : 1;
  return lost_s;
}

TEST(Timekeeper, KeepsWhatItTookBeforeItsClockWasSetBack) {
  EXPECT_EQ(seconds_lost_before_the_restart(-2min), 0);
}

TEST(Timekeeper, KeepsWhatItTookBeforeItsClockWasSetBackALittle) {
  const int lost_s = seconds_lost_before_the_restart(-40s);
  ASSERT_LE(lost_s, 12);
  const KnownIssue issue("recorders-clock-set-back", "lost_s");
  EXPECT_EQ(lost_s, 0);
}

// Its note is of noon, and it took all until 50 s. A new epoch began at 55 s, and it is back at 60 s.
Timekeeper back_with_an_old_note(Duration error, const Pauses& known = {}) {
  Timekeeper times(
      kStart + 60s, kNoon + 60s + error,
      {.until = kNoon, .pauses = known, .bearings = {.lead = 0s, .epoch = 1, .epoch_began = kNoon - 1h}});
  times.follow_source(kStart + 60s, 2, 5s);
  return times;
}

TEST(Timekeeper, CoversAllThatItTookInAPauseThatEndsAfterItsClockWasSetBack) {
  for (const Duration error : {-3600s, -61s, -59s, -30s, 0s, 30s}) {
    Timekeeper times = back_with_an_old_note(error);
    times.follow_campus(kStart + 70s, kNoon + 70s);
    times.follow(kStart + 70s, kNoon, kLongAgo, {.pauses = {{kLecture, {{7, kNoon + 25s, kNoon + 65s}}}}},
                 kLecture);
    for (Duration at = 25s; at <= 50s; at += 1s)
      EXPECT_FALSE(times.is_on_the_record(kNoon + at)) << error.count() << ' ' << at.count();
    for (Duration at = 55s; at <= 65s; at += 1s) {
      EXPECT_FALSE(times.is_on_the_record(times.clock().at(kStart + at)))
          << error.count() << ' ' << at.count();
    }
    if (error >= -1min && error < 0s) continue;
    EXPECT_TRUE(times.is_on_the_record(kNoon + 24s)) << error.count();
    EXPECT_TRUE(times.is_on_the_record(times.clock().at(kStart + 68s))) << error.count();
  }
}

TEST(Timekeeper, DatesACaptionOfAFormerClockByThatClock) {
  for (const Duration error : {-3600s, 0s, 3600s}) {
    Timekeeper times = back_with_an_old_note(error, {{7, {kNoon + 10s, kNoon + 20s}}});
    EXPECT_EQ(times.date_of_caption(kStart + 15s), std::nullopt);
    EXPECT_EQ(times.date_of_caption(kStart + 58s), times.clock().at(kStart + 58s));
    times.follow_campus(kStart + 70s, kNoon + 70s);
    EXPECT_EQ(times.date_of_caption(kStart + 15s), kNoon + 15s);
  }
}

}  // namespace
}  // namespace holdfast
