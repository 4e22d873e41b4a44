#include <thread>

#include "library_rig.h"
#include "media/replay/copy_folder.h"
#include "service/access/secrets.h"
#include "service/recorder/archive_routes.h"
#include "service/recorder/scrubber.h"
#include "service/recorder/second_copies.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using Copy = RecordingNote::Copy;
using Upkeep = OneLibrary;

TEST_F(Upkeep, ALostOrDamagedNoteIsRebuilt) {
  const RecordingNote before = record()->note();
  for (const bool is_lost : {true, false}) {
    is_lost ? void(fs::remove(folder / kNoteFile)) : fs::resize_file(folder / kNoteFile, 50);
    restart();
    Scrubber(library, {}).step(monotonic_now());
    EXPECT_EQ(note().stream, "law");
    EXPECT_EQ(note().digest, before.digest);
    EXPECT_TRUE(note().has_ended);
  }
  EXPECT_EQ(fs::file_size(folder / "recording.json.damaged"), 50U);
}

TEST_F(Upkeep, DamageToAnyByteIsFoundAndMendedByATwin) {
  const auto giver = record(twin, {frame_at(1)});
  const std::size_t size = fs::file_size(giver->folder() / "1.hfa");
  for (std::size_t at = 0; at < size; at += 3) {
    fs::remove_all(library->folder());
    restart();
    record(*library, {frame_at(1)});
    std::string bytes = bytes_on_disk();
    bytes[at] ^= 0x40;
    std::ofstream(folder / "1.hfa") << bytes;
    EXPECT_EQ(Scrubber(library, {}).step(monotonic_now()), "");
    EXPECT_EQ(note().is_damaged(), at >= kArchiveHeadBytes) << at;
    EXPECT_EQ(fetch(*library->find(id), *giver), library->losses());
    EXPECT_EQ(note().digest, giver->note().digest);
    EXPECT_FALSE(note().is_damaged());
  }
}

TEST_F(Upkeep, ACopyThatLacksAFileIsNotCalledWhole) {
  record();
  serve_whole_copy();
  for (const Copy state : {Copy::kWhole, Copy::kUnfinished}) {
    restart();
    Scrubber(library, {}).step(monotonic_now());
    tidy();
    EXPECT_EQ(note().copy_state, state);
    fs::remove(folder / "copy-1/0.m4s");
  }
}

TEST_F(Upkeep, ACopyWithAChangedByteIsNotWhole) {
  record();
  serve_whole_copy();
  seal_copy(folder / "copy-1");
  EXPECT_TRUE(is_copy_whole(folder / "copy-1"));
  std::ofstream(folder / "copy-1/0.m4s") << 2;
  EXPECT_FALSE(is_copy_whole(folder / "copy-1"));
}

TEST_F(Upkeep, WhatRelease060CalledUnplayableIsJudgedAgainOnce) {
  RecordingNote old = record()->note();
  old.format = 0;
  old.copy_state = Copy::kImpossible;
  std::ofstream(folder / kNoteFile) << write_notes({old});
  restart();
  EXPECT_EQ(note().copy_state, Copy::kUnfinished);
  library->find(id)->serve_copy(0, Copy::kImpossible, 0);
  restart();
  EXPECT_EQ(note().copy_state, Copy::kImpossible);
}

TEST_F(Upkeep, TheNoteOfOneThatExpiredLongAgoGoesToo) {
  record();
  library->grow_older(8 * 24h);
  tidy(7);
  tidy(7);
  EXPECT_TRUE(note().has_expired);
  library->grow_older(30 * 24h);
  tidy(7);
  EXPECT_FALSE(fs::exists(folder));
  EXPECT_EQ(library->find(id), nullptr);
}

TEST_F(Upkeep, AnIdleDiskThatTakesNothingIsAFaultUntilItDoes) {
  const fs::path draft = library->folder() / "ages.new";
  fs::create_symlink("/dev/full", draft);
  EXPECT_THROW(library->grow_older(1min), std::runtime_error);
  EXPECT_THAT(tidy().fault, testing::HasSubstr("No space left"));
  fs::remove(draft);
  library->grow_older(3s);
  EXPECT_EQ(tidy().fault, "");
}

TEST_F(Upkeep, ALargeLibraryIsListedInSmallAnswers) {
  for (std::uint64_t number = 0; number < 3 * kNotesInAPage; ++number)
    library->open({.lecture = LectureId{raw(id) + number}, .stream = "law"});
  const auto ask = [&](const std::string& query) {
    const HttpRequest request{.target = "/archives?" + query,
                              .headers = {{"x-holdfast-command", archive_proof("")}}};
    const std::string body = answer_for_archives(*library, "", {}, request).body;
    EXPECT_LT(body.size(), 1U << 20);
    return read_notes(body);
  };
  EXPECT_EQ(read_pages(ask).size(), 3 * kNotesInAPage);
}

TEST_F(Upkeep, ASecondRecorderIsNamedSoonAndAThirdOnlyAfterALongAbsence) {
  record();
  SecondCopies copies(library, 1);
  Holdings second{.recorder = 2, .answers = true};
  Holdings third{.recorder = 3};
  Instant now = monotonic_now();
  const auto lone_after = [&](Duration span) {
    const std::array<const Holdings*, 2> others{&second, &third};
    copies.review(now, false, others);
    return copies.review(now += span, false, others);
  };
  EXPECT_EQ(lone_after(10s), 1U);
  EXPECT_THAT(note().recorders, testing::ElementsAre(1, 2));
  second.ended[id] = {note().digest, note().bytes};
  third.answers = true;
  EXPECT_EQ(lone_after(1h), 0U);
  second.answers = false;
  EXPECT_EQ(lone_after(5min), 1U);
  EXPECT_THAT(note().recorders, testing::ElementsAre(1, 2));
  EXPECT_EQ(lone_after(6min), 1U);
  EXPECT_THAT(note().recorders, testing::ElementsAre(1, 2, 3));
}

// Its copies are written by the test, while a stand-in for their maker waits, or fails if it is told to.
class LiveCopy : public OneLibrary {
 protected:
  LiveCopy() {
    ArchiveWriter(folder, id).write(std::vector{frame_at(1)});
    library->adopt({.lecture = id, .stream = "law"});
    std::ofstream(program) << "#!/bin/sh\n[ \"${3##*-}\" -gt \"$(cat " << root / "failures"
                           << ")\" ] && exec sleep 600\n";
    fs::permissions(program, fs::perms::owner_all);
    std::ofstream(root / "failures") << 0;
  }

  const fs::path program = root / "maker";
};

TEST_F(LiveCopy, KeepsItsLengthThroughARestartUntilTheNextIsAsLong) {
  write_copy(1, 20, false);
  library->find(id)->serve_copy(1, Copy::kUnfinished, 0);
  write_copy(1, 30, false);
  restart();
  EXPECT_EQ(note().seconds, 90);
  CopyMaker maker(program, library->find(id));
  maker.poll(monotonic_now(), true);
  write_copy(2, 1, false);
  maker.poll(monotonic_now(), true);
  EXPECT_EQ(note().seconds, 90);
  write_copy(2, 31, false);
  maker.poll(monotonic_now(), true);
  EXPECT_EQ(note().seconds, 93);
}

TEST_F(LiveCopy, IsNoFaultOnceAMakerHasKeptUpForAWhile) {
  std::ofstream(root / "failures") << 3;
  CopyMaker maker(program, library->find(id));
  Instant now = monotonic_now();
  for (; !fs::exists(folder / "copy-4"); std::this_thread::sleep_for(10ms)) maker.poll(now += 1s, true);
  write_copy(4, 1, false);
  maker.poll(now, true);
  EXPECT_TRUE(maker.keeps_failing(now));
  EXPECT_FALSE(maker.keeps_failing(now + 10s));
}

TEST_F(Upkeep, ACopyOfRelease060WhosePictureChangesItsSizeIsMadeAgain) {
  record();
  serve_whole_copy();
  std::ofstream(folder / "copy-1/index.m3u8")
      << "#EXT-X-DISCONTINUITY\n#EXTINF:3.000,\n0.m4s\n#EXT-X-ENDLIST\n";
  seal_copy(folder / "copy-1");
  for (const Copy state : {Copy::kWhole, Copy::kUnfinished}) {
    Scrubber(library, {}).step(monotonic_now());
    tidy();
    EXPECT_EQ(note().copy_state, state);
    EXPECT_EQ(note().copy, 1U);
    fs::remove(folder / "copy-1/checksum");
  }
}

TEST_F(Upkeep, AClockThatIsAheadPutsNoPictureAfterTheLecturesEnd) {
  const sys_seconds end = std::chrono::floor<std::chrono::seconds>(date(3s));
  record()->learn({.last_picture = end});
  library->find(id)->learn({.live_until = end + 1h});
  EXPECT_EQ(note().live_until, end);
}

}  // namespace
}  // namespace holdfast
