#include "service/recorder/merged_folders.h"

#include <gmock/gmock.h>

#include <fstream>

#include "kits/known_kit/known_issue.h"
#include "media/archive/archive_writer.h"
#include "service/recording_note/recording_note.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;

constexpr LectureId kMerged{0x1122334400000001};
constexpr ArchiveWallTime kBegan{1000h};

class TwoFolders : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root); }

  // Each letter is a packet of sound, which `a` begins, two seconds apart. Capitals are of a second epoch, a
  // minute later.
  static void record(const fs::path& folder, const std::string& letters, Duration clock_error = {},
                     RecordingNote note = {}) {
    std::vector<ArchiveEntry> entries;
    for (const char letter : letters) {
      const bool is_second = letter < 'a';
      const Duration captured = (letter - (is_second ? 'A' : 'a')) * 2s;
      entries.push_back({EntryKind::kSound,
                         is_second ? 3U : 7U,
                         captured,
                         kBegan + clock_error + (is_second ? 60s : 0s) + captured,
                         {static_cast<std::uint8_t>(letter)}});
    }
    ArchiveWriter(folder, kMerged).write(entries);
    note.lecture = kMerged;
    std::ofstream(folder / kNoteFile) << write_notes({note});
    if (note.has_ended) mark_archive_ended(folder);
  }

  static std::string play(const std::vector<fs::path>& folders) {
    ArchiveReader reader(folders, std::nullopt, MergedFolders(folders).common_date());
    reader.read_to_end();
    std::string letters;
    while (const std::optional<PlayedEntry> played = reader.next())
      letters += static_cast<char>(played->opus.at(0));
    return letters;
  }

  [[nodiscard]] bool is_in_doubt() const { return MergedFolders({one, other}).doubt() != nullptr; }

  const fs::path root = fs::temp_directory_path() / ("merged-test-" + std::to_string(getpid()));
  const fs::path one = root / "one";
  const fs::path other = root / "other";
};

TEST_F(TwoFolders, OneWithNoEndDoesNotVouchForOneThatLacksAPart) {
  record(other, "ab");
  record(one, "ab", 0s, {.has_ended = true});
  EXPECT_FALSE(is_in_doubt());
  record(one, "", 0s, {.has_ended = true, .lacks_end = true});
  EXPECT_TRUE(is_in_doubt());
  record(one, "", 0s, {.has_ended = true, .bytes = 9000});
  EXPECT_TRUE(is_in_doubt());
  mark_archive_ended(other);
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(TwoFolders, PlayInOrderWhateverTheirClocks) {
  for (const Duration error : {-1h, 0h, 1h}) {
    fs::remove_all(root);
    record(one, "abc", error);
    record(other, "bcdAB");
    EXPECT_EQ(play({one, other}), "abcdAB") << error.count();
    EXPECT_EQ(play({other, one}), "abcdAB") << error.count();
  }
}

TEST_F(TwoFolders, AThirdRelatesTheClocksOfTwoWithNoEpochInCommon) {
  record(one, "abc", 1h);
  record(other, "ABC");
  record(root / "third", "cA", -1h);
  EXPECT_EQ(play({one, other, root / "third"}), "abcABC");
}

TEST_F(TwoFolders, SoDoesTheCampussTime) {
  record(one, "abc", 1h, {.bearings = {.lead = 1h}});
  record(other, "ABC", 0s, {.bearings = {.lead = 0s}});
  EXPECT_EQ(play({one, other}), "abcABC");
  EXPECT_EQ(play({other, one}), "abcABC");
}

TEST_F(TwoFolders, OfAHallPlayInOrderWithNoEpochInCommon) {
  record(one, "abc", 1h);
  record(other, "ABC");
  const std::string played = play({one, other});
  ASSERT_EQ(played.size(), 6U);
  const KnownIssue issue("export-by-unrelated-clocks", "ABCabc");
  EXPECT_EQ(played, "abcABC");
}

TEST_F(TwoFolders, LeaveOutAPauseThatOneHasMissed) {
  record(one, "abcde", 1h);
  record(other, "agh", 0s, {.has_ended = true, .pauses = {{7, {kBegan + 3s, kBegan + 11s}}}});
  EXPECT_EQ(play({one, other}), "abgh");
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(TwoFolders, APauseWhoseEndOneHasMissedHidesNothingOfTheOther) {
  record(one, "ab", 0s, {.pauses = {{7, {kBegan + 3s}}}});
  record(other, "abgh", 0s, {.has_ended = true, .pauses = {{7, {kBegan + 3s, kBegan + 11s}}}});
  EXPECT_EQ(play({one, other}), "abgh");
  EXPECT_FALSE(is_in_doubt());
}

TEST_F(TwoFolders, AreInDoubtIfTheWholeOneHasMissedAPause) {
  record(one, "ab", 0s, {.pauses = {{7, {kBegan + 3s}}}});
  record(other, "abcd", 0s, {.has_ended = true});
  EXPECT_EQ(play({one, other}), "ab");
  EXPECT_TRUE(is_in_doubt());
}

}  // namespace
}  // namespace holdfast
