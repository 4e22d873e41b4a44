#include "core/base/age_mark.h"
#include "kits/known_kit/known_issue.h"
#include "library_rig.h"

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
  recording->learn_pauses({{7, {date(5s), date(15s)}}}, "");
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

TEST_F(OffTheRecord, AnOpenPauseOfRelease070BlanksNoTakeThatFollows) {
  ArchiveWriter tape(library->folder_of(id), id);
  tape.write(std::vector{frame_at(1), frame_at(6), frame_of(Take{9}, 20)});
  library->adopt({.lecture = id, .stream = "law", .recorders = {1}})->learn_pauses({{7, {date(5s)}}}, "");
  EXPECT_THAT(bytes_on_disk(),
              AllOf(HasSubstr("<picture 1>"), Not(HasSubstr("<picture 6>")), HasSubstr("<picture 20>")));
}

TEST_F(OffTheRecord, WhatARecorderOfRelease070TookInAPauseGoesByItsSealWhateverItsDate) {
  Bytes opus{' ', '<', 'o', 'p', 'u', 's', '>'};
  seal_sound(opus, Take::kOffTheRecord);
  const std::vector entries{frame_of(Take{5}, 1), frame_of(Take::kOffTheRecord, 20, -1h),
                            ArchiveEntry{EntryKind::kSound, 1, 12s, date(1h), opus}};
  Bytes answer;
  for (const ArchiveEntry& entry : entries) append_entry(answer, id, entry);
  EXPECT_EQ(twin.adopt({.lecture = id, .stream = "law"})->fill(answer), 1U);
  record(*library, entries);
  EXPECT_THAT(bytes_on_disk(),
              AllOf(HasSubstr("<picture 1>"), Not(HasSubstr("<picture 20>")), Not(HasSubstr("<opus>"))));
}

TEST_F(OffTheRecord, ADeletionTakesTheCaptionsOfItsTakesAndNoOthers) {
  const auto caption = [&](const char* text, Take take) {
    return ArchiveEntry{EntryKind::kCaption, 1, 1s, date(1s), caption_body(1, text), take};
  };
  record(*library, {caption("<first>", {}), caption("<second>", Take{5}), caption("<third>", Take{9})})
      ->erase_through(Take{7});
  EXPECT_THAT(bytes_on_disk(), AllOf(Not(HasSubstr("<first>")), Not(HasSubstr("<second>"))));
  EXPECT_EQ(note().digest, caption("<third>", {}).identity());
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
  library->find(id)->learn_pauses({{7, {date(5s), date(15s)}}}, "");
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
  taker->learn_pauses({{7, {date(5s), date(15s)}}}, "");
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
  taker->learn_pauses(pauses, "");
  EXPECT_EQ(fetch(*taker, *giver), 2U);
  EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<before>"), HasSubstr("<after>")));
  giver->learn_pauses(pauses, "");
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
  library->find(id)->learn_pauses({{7, {date(5s), date(15s)}}}, "");
  EXPECT_THAT(bytes_on_disk(), AllOf(Not(HasSubstr("<picture 10>")), HasSubstr("<picture 20>")));
}

TEST_F(OffTheRecord, ATwinThatTakesTheLectureToHaveOpenedSoErasesNothing) {
  const auto recording = record();
  recording->learn_pauses({{7, {.until = date(15s)}}}, recording->summary());
  EXPECT_THAT(bytes_on_disk(), HasSubstr("<picture 3>"));
}

TEST_F(OffTheRecord, ABlankKeepsItsDateForRelease060) {
  record()->learn_pauses({{7, {date(2s)}}}, "");
  std::vector<ArchiveWallTime> dates;
  ArchiveFiles({folder}).scan([&](const ArchiveEntry& entry, EntryPlace /*place*/) {
    if (entry.kind == EntryKind::kBlank) dates.push_back(entry.received);
  });
  EXPECT_EQ(dates, (std::vector{date(2s), date(3s)}));
}

TEST_F(OffTheRecord, PausesOutliveARestart) {
  const Pauses pauses{{7, {date(5s), date(15s)}}, {9, {date(25s)}}};
  record()->learn_pauses(pauses, "");
  restart();
  EXPECT_EQ(note().pauses, pauses);
}

TEST_F(OffTheRecord, LeavesADiskThatTakesNoNote) {
  const auto recording = record();
  std::filesystem::create_directory(folder / "recording.json.new");
  EXPECT_THROW(recording->learn_pauses({{7, {date(2s)}}}, ""), std::runtime_error);
  EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<picture 1>"), Not(HasSubstr("<picture 3>"))));
}

// Control tells of a pause from 5 s to 15 s, and the recorder's clock is an hour ahead of the campus's.
class PauseThatIsHeardLate : public OneLibrary {
 protected:
  PauseThatIsHeardLate() {
    const ArchiveEntry caption{EntryKind::kCaption, 1, 11s, date(11s), caption_body(1, "<private>")};
    ArchiveWriter(folder, id).write(std::vector{frame_at(1), frame_at(10), caption, frame_at(20)});
  }

  void expect_it_blanked() {
    Timekeeper times({}, {}, note());
    times.follow_campus({}, date(30s) - 1h);
    times.follow({}, {.pauses = {{id, {{7, sys_seconds(999h + 5s), sys_seconds(999h + 15s)}}}}}, id);
    Librarian(library, "/bin/false", 0).tidy({.times = {{id, times}}});
    EXPECT_THAT(bytes_on_disk(), AllOf(HasSubstr("<picture 1>"), HasSubstr("<picture 20>"),
                                       Not(HasSubstr("<picture 10>")), Not(HasSubstr("<private>"))));
  }
};

TEST_F(PauseThatIsHeardLate, LeavesWhatRelease070TookBeforeItsUpgrade) {
  std::ofstream(folder / kNoteFile) << R"([{"stream":"law","format":1,"clock_lead":3600000000,"lecture":")"
                                    << format_lecture_id(id) << "\"}]";
  restart();
  expect_it_blanked();
}

TEST_F(PauseThatIsHeardLate, LeavesWhatWasTakenOnARestoredControlsWord) {
  const auto recording = library->adopt({.lecture = id, .stream = "law", .is_unjudged = true});
  recording->follow({}, {.lead = 1h}, /*is_paused=*/false);
  recording->review();
  restart();
  expect_it_blanked();
}

TEST_F(OffTheRecord, ALossForWantOfSealsIsAFaultForADay) {
  ArchiveWriter(folder, id).write(std::vector{frame_at(1)});
  Librarian(library, "/bin/false", 0)
      .tidy({.taped = {{.lecture = id, .is_unjudged = true, .lacks_end = true}}});
  Librarian(library, "/bin/false", 0)
      .tidy({.has_ended = [](LectureId /*lecture*/) { return true; }, .fed_to_the_end = {{id, {}}}});
  library->grow_older(10s);
  EXPECT_THAT(tidy().fault, HasSubstr("lacks a part"));
  library->grow_older(24h);
  EXPECT_EQ(tidy().fault, "");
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
    Bulletin bulletin{.lectures = {{id, {}}}, .pauses = {{id, {{7, sys_seconds(1000h + 20s)}}}}};
    if (fed_until > 20s) times.follow({}, bulletin, id);
    times.note_fed();
    bulletin.made_at = sys_seconds(1000h + 40s);
    bulletin.pauses[id][0].until = on_again;
    bulletin.end({}, id);
    times.follow({}, bulletin, id);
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
  record(*library, {frame_at(3)});
  Timekeeper times = paused_after(5, note());
  ASSERT_FALSE(times.has_all_that_was_public(note()));
  times.note_fed();
  const KnownIssue issue("ready-without-its-tail", "is called ready");
  EXPECT_FALSE(times.has_all_that_was_public(note())) << "it is called ready";
}

TEST_F(EndAfterAPause, IsWholeByANoteOfRelease070) {
  const std::string stored = R"([{"until":3,"pauses":[{"revision":7,"from":20000000}],"fed_in_a_pause":)";
  for (const auto& [fed_at, is_whole] : {std::pair{"21000000}]", true}, {"4000000}]", false}}) {
    const RecordingNote old = read_notes(stored + fed_at).at(0);
    EXPECT_TRUE(old.is_paused);
    EXPECT_EQ(Timekeeper({}, {}, old).has_all_that_was_public(old), is_whole);
  }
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

TEST(Timekeeper, VouchesForNothingFromBeforeAPausesEnd) {
  Timekeeper times(kStart, kNoon, {.bytes = 1});
  Bulletin bulletin{.lectures = {{kLecture, {{.record = true}}}}};
  EXPECT_EQ(times.on_since(), kNever);
  times.follow(kStart, bulletin, kLecture);
  EXPECT_EQ(times.on_since(), kLongAgo) << "a restart costs a lone recorder nothing";
  bulletin.pauses[kLecture] = {{7, {}, kNoon}};
  for (const Duration at : {9s, 20s}) times.follow(kStart + at, bulletin, kLecture);
  EXPECT_THAT(times.on_since(), AllOf(testing::Gt(kStart + 12s), testing::Lt(kStart + 13s)));
  bulletin.pauses[kLecture].push_back({9, kNoon + 30s});
  bulletin.lectures[kLecture].booking.record = false;
  times.follow(kStart + 30s, bulletin, kLecture);
  EXPECT_EQ(times.on_since(), kNever);
  times.follow(kStart + 40s, {}, kLecture);
  EXPECT_EQ(times.on_since(), kNever) << "control lists no opening pause after the end";
}

TEST(Timekeeper, VouchesAcrossARestartOnlyBackToAPauseThatItHadSeenEnd) {
  for (const std::uint64_t last : {7, 9}) {
    Timekeeper times(kStart, kNoon + 30s, {.until = kNoon + 25s, .bytes = 1, .pauses = {{7, {{}, kNoon}}}});
    times.follow(kStart,
                 {.lectures = {{kLecture, {{.record = true}}}}, .pauses = {{kLecture, {{last, {}, kNoon}}}}},
                 kLecture);
    EXPECT_GT(times.on_since(), last == 7 ? kStart - 30s : kStart);
    EXPECT_EQ(times.on_since() < kStart - 25s, last == 7);
  }
}

TEST(Timekeeper, NeverRunsBackWithinARecording) {
  Timekeeper times(kStart, kNoon, {});
  times.follow_wall(kStart + 1s, kNoon - 2min, /*has_entries=*/true);
  EXPECT_EQ(times.clock().at(kStart + 1s), kNoon + 1s);
  EXPECT_GE(Timekeeper(kStart, kNoon - 2min, {.until = kNoon}).clock().at(kStart), kNoon);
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
    for (Timekeeper* times : {&told, &cut_off}) {
      times->follow_campus(kStart + 60s, kNoon + 60s);
      EXPECT_EQ(times->clock().at(kStart + 60s), kNoon + 85s);
    }
  }
}

TEST(Timekeeper, CountsTheTimeForWhichItsMachineWasSuspended) {
  Timekeeper times(kStart, kNoon, {});
  times.follow_source(kStart, 1, 0s);
  times.follow_source(kStart + 1s, 1, 60s);
  EXPECT_EQ(times.clock().at(kStart + 1s), kNoon + 60s);
}

TEST(Timekeeper, RunsOnThoughTheCampusesTimeStepsAndReturns) {
  Timekeeper times(kStart, kNoon, {});
  for (const Duration error : {0h, -1h, 0h, 1h, 0h}) {
    times.follow_campus(kStart, kNoon + error);
    EXPECT_EQ(times.clock().at(kStart), kNoon);
  }
}

TEST(Timekeeper, DatesANewEpochAfterAllThatItTookBeforeItsClockWasSetBack) {
  Timekeeper times(kStart + 60s, kNoon - 1h,
                   {.until = kNoon, .bearings = {.lead = 0s, .epoch = 1, .epoch_began = kNoon - 1h}});
  times.follow_source(kStart + 60s, 2, 5s);
  EXPECT_GT(times.clock().at(kStart + 55s), kNoon + 50s) << "its note may be so far behind";
}

}  // namespace
}  // namespace holdfast
