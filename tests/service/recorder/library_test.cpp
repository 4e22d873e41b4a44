#include "service/recorder/library.h"

#include <gtest/gtest.h>

#include "core/wire/lecture_id.h"
#include "service/recorder/librarian.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;

class TwoLibraries : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root); }

  // To the first alone, from which the second then fills its archive.
  std::size_t record(FrameKind kind, std::size_t count) {
    std::vector<ArchiveEntry> entries;
    while (entries.size() < count) {
      const Frame frame = Frame::seal({.epoch = Epoch{1}, .id = FrameId{++captures_}, .kind = kind}, {});
      entries.push_back(
          {EntryKind::kFrame, 1, captures_ * 1s, {}, Bytes(frame.sealed().begin(), frame.sealed().end())});
    }
    ArchiveWriter(first.folder_of(note.lecture), note.lecture).write(entries);
    const std::shared_ptr<Recording> giver = first.adopt(note);
    const std::shared_ptr<Recording> taker = second.adopt(note);
    std::size_t filled = 0;
    for (const std::string& request : taker->requests(giver->summary()))
      filled += taker->fill(giver->answer(request));
    EXPECT_EQ(taker->note().digest, giver->note().digest);
    EXPECT_TRUE(taker->requests(giver->summary()).empty());
    return filled;
  }

  static bool keeps_for_a_week(Library& library) {
    Librarian({&library, [](Library* /*borrowed*/) {}}, "/bin/true", 7).tidy({});
    return !library.all().at(0)->note().is_deleted;
  }

  const fs::path root = fs::temp_directory_path() / ("library-test-" + std::to_string(getpid()));
  const RecordingNote note{.lecture = first_lecture_of("law"), .stream = "law", .has_ended = true};
  Library first{root / "first"};
  Library second{root / "second"};

 private:
  std::uint32_t captures_ = 0;
};

TEST_F(TwoLibraries, OnlyWhatIsLackingIsFetchedAndOnlyAHoleHasTheCopyMadeAgain) {
  EXPECT_EQ(record(FrameKind::kCheckpoint, 30), 30U);
  EXPECT_EQ(second.find(note.lecture)->repairs(), 0U);
  EXPECT_EQ(record(FrameKind::kSharedKey, 1), 1U);
  EXPECT_EQ(second.find(note.lecture)->repairs(), 1U);
}

TEST_F(TwoLibraries, EvenOneSoundAtTheEndHasTheCopyMadeAgain) {
  ArchiveWriter(first.folder_of(note.lecture), note.lecture)
      .write(std::vector{ArchiveEntry{EntryKind::kSound, 1, 1s, {}, {'o', 'p', 'u', 's'}}});
  EXPECT_EQ(record(FrameKind::kCheckpoint, 1), 2U);
  EXPECT_EQ(second.find(note.lecture)->repairs(), 1U);
}

TEST_F(TwoLibraries, WhatWasRecordedByAClockIn1970IsKeptForItsWholeTime) {
  record(FrameKind::kSharedKey, 1);
  for (Library* library : {&first, &second}) {
    EXPECT_TRUE(keeps_for_a_week(*library));
    library->grow_older(7 * 24h - 1h);
    EXPECT_TRUE(keeps_for_a_week(*library));
    library->grow_older(2h);
    EXPECT_FALSE(keeps_for_a_week(*library));
  }
}

TEST_F(TwoLibraries, AnAgeOutlivesARestartAndPassesToANewDisk) {
  record(FrameKind::kSharedKey, 1);
  first.grow_older(50h);
  fs::copy(first.folder(), root / "restarted", fs::copy_options::recursive);
  const std::vector<RecordingNote> told =
      read_notes(write_notes(Library(root / "restarted").notes_of("law")));
  EXPECT_EQ(second.adopt(told.at(0))->note().age, 50h);
  EXPECT_EQ(second.adopt(note)->note().age, 50h);
}

TEST_F(TwoLibraries, ALectureThatGoesOnGrowsNoOlder) {
  const std::shared_ptr<Recording> recording = first.adopt({.lecture = note.lecture, .stream = note.stream});
  first.grow_older(50h);
  EXPECT_EQ(recording->note().age, 0h);
}

TEST_F(TwoLibraries, NeverShareAFolder) {
  EXPECT_THROW(Library{first.folder()}, std::runtime_error);
}

TEST_F(TwoLibraries, ANoteOfRelease060OpensWhole) {
  const fs::path folder = root / "old/bebe961001eb82cd";
  fs::create_directories(folder);
  fs::copy(HOLDFAST_SOURCE_DIR "/tests/fuzz/corpus/recordings/0.6.0.json", folder / "recording.json");
  const RecordingNote stored{.lecture = LectureId{0xbebe961001eb82cd},
                             .stream = "physics",
                             .recorders = {1, 2},
                             .from = std::chrono::sys_seconds(1799437262s),
                             .until = std::chrono::sys_seconds(1799437264s),
                             .digest = 18229618310245288998U,
                             .bytes = 33924,
                             .copy = 1,
                             .is_unjudged = true};
  EXPECT_EQ(Library(root / "old").notes_of("physics"), std::vector{stored});
}

}  // namespace
}  // namespace holdfast
