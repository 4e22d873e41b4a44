// The folders in stored/ are recorders' disks as those releases left them, but for the copies that seek. In
// each, one lecture was deleted, and the other had a pause between the captions "First." and "Second.". Under
// 0.7.0, "Private." was posted in that pause, and what came before "First." was deleted in an earlier one.
// Under 0.8.0, "Private." was posted there too, 2 s with the caption "Cut." were cut, and the whole was
// hidden.
#include "library_rig.h"
#include "media/archive/archive_reader.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

struct Release {
  const char* version;
  int frames;  // that the release itself plays
  int packets;
  std::size_t pauses;
  std::size_t cuts = 0;
  bool is_hidden = false;

  friend void PrintTo(const Release& release, std::ostream* out) { *out << release.version; }
};

class Stored : public OneLibrary, public testing::WithParamInterface<Release> {
 protected:
  Stored() {
    library.reset();
    fs::remove_all(root / "disk");
    fs::copy(fs::path(HOLDFAST_SOURCE_DIR) / "tests/service/recorder/stored" / GetParam().version,
             root / "disk", fs::copy_options::recursive);
    restart();
    std::ranges::copy(library->notes_of("law"), &kept);
  }

  static void expect_it_whole(const fs::path& archive) {
    ArchiveReader reader({archive});
    reader.read_to_end();
    std::map<EntryKind, int> counts;
    std::vector<std::string> captions;
    while (const std::optional<PlayedEntry> played = reader.next()) {
      ++counts[played->kind];
      if (played->kind == EntryKind::kCaption) captions.push_back(played->caption);
    }
    EXPECT_EQ(counts[EntryKind::kFrame], GetParam().frames);
    EXPECT_EQ(counts[EntryKind::kSound], GetParam().packets);
    EXPECT_THAT(captions, ElementsAre("First.", "Second."));
    EXPECT_EQ(reader.files().damaged_bytes(), 0U);
  }

  RecordingNote kept;
};

INSTANTIATE_TEST_SUITE_P(ByRelease, Stored,
                         testing::Values(Release{"0.6.0", 390, 626, 0}, Release{"0.7.0", 122, 466, 3},
                                         Release{"0.8.0", 513, 903, 0, 1, true}));

TEST_P(Stored, RecordingOpensWholeAlsoAfterARestart) {
  for (int start = 0; start < 2; ++start, restart()) {
    library->find(kept.lecture)->read_again();
    const RecordingNote opened = library->note_of(kept.lecture);
    EXPECT_EQ(opened.title, "Torts");
    EXPECT_EQ(opened.digest, kept.digest);
    EXPECT_EQ(opened.pauses.size(), GetParam().pauses);
    EXPECT_TRUE(opened.has_ended && !opened.is_damaged() && !opened.lacks_end);
    EXPECT_THAT(library->notes_of("art"), ElementsAre(testing::Field(&RecordingNote::is_deleted, true)));
    expect_it_whole(library->folder_of(kept.lecture));
  }
}

TEST_P(Stored, OrdersHoldByTheNoteAloneAndByTheirOwnFilesAlone) {
  const auto expect_orders = [](const RecordingOrders& orders) {
    EXPECT_EQ(orders.cuts.size(), GetParam().cuts);
    EXPECT_EQ(orders.is_hidden(), GetParam().is_hidden);
  };
  expect_orders(kept.orders);
  EXPECT_EQ(kept.erased, kept.orders.cuts);
  library.reset();
  fs::remove(root / "disk" / format_lecture_id(kept.lecture) / kNoteFile);
  restart();
  expect_orders(library->book().all()[kept.lecture]);
}

TEST_P(Stored, RecordingIsFetchedWholeByAnEmptyRecorder) {
  const std::shared_ptr<Recording> giver = library->find(kept.lecture);
  const std::shared_ptr<Recording> taker = twin.adopt(kept);
  taker->learn_pauses(kept.pauses, giver->summary());
  fetch(*taker, *giver);
  EXPECT_EQ(taker->note().digest, kept.digest);
  expect_it_whole(taker->folder());
}

}  // namespace
}  // namespace holdfast
