#include "library_rig.h"
#include "service/recorder/replay_desk.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;

class Restore : public OneLibrary {
 protected:
  Restore() {
    record();
    fs::copy(folder, root / "backup");
  }

  std::uint64_t erase() {
    library->find(id)->erase(life_after(note().life));
    library->obey({{id, {}}});
    return note().life;
  }
  void put_back(fs::copy_options options = fs::copy_options::overwrite_existing) {
    fs::copy(root / "backup", folder, options | fs::copy_options::recursive);
    tidy();
    restart();
  }
  void lift(std::uint64_t deletion) { library->obey({{id, {.life = deletion + 1}}}); }
  void expect_it_outlives(std::uint64_t deletion) {
    library->obey({{id, {.life = deletion, .is_deleted = deletion != 0}}});
    tidy(7);
    EXPECT_FALSE(note().is_deleted);
    EXPECT_THAT(bytes_on_disk(), testing::HasSubstr("<picture 3>"));
  }
  void expect_it_gone() {
    tidy();
    EXPECT_TRUE(note().is_deleted);
    EXPECT_EQ(bytes_on_disk(), "");
  }
};

TEST_F(Restore, BeatsAnEarlierDeletionOnlyByCommandAndNeverALaterOne) {
  const std::uint64_t deletion = erase();
  put_back();
  expect_it_gone();
  lift(deletion);
  put_back();
  expect_it_outlives(deletion);
  erase();
  restart();
  expect_it_gone();
}

TEST_F(Restore, ByAToolThatOverwritesNothingDoesTheSame) {
  const std::uint64_t deletion = erase();
  put_back(fs::copy_options::skip_existing);
  expect_it_gone();
  lift(deletion);
  put_back(fs::copy_options::skip_existing);
  expect_it_outlives(deletion);
}

TEST_F(Restore, ToANewDiskDoesTheSame) {
  const std::uint64_t deletion = erase() - 1000;
  for (const bool is_lifted : {false, true}) {
    fs::remove_all(library->folder());
    restart();
    if (is_lifted) lift(deletion);
    put_back();
    if (is_lifted) return expect_it_outlives(deletion);
    library->obey({{id, {.life = deletion, .is_deleted = true}}});
    expect_it_gone();
  }
}

TEST_F(Restore, OfOneThatHadExpiredGivesItItsTimeAgain) {
  for (const auto how : {fs::copy_options::overwrite_existing, fs::copy_options::skip_existing}) {
    library->grow_older(8 * 24h);
    tidy(7);
    EXPECT_TRUE(note().has_expired);
    const std::uint64_t life = note().life;
    put_back(how);
    expect_it_outlives(0);
    EXPECT_GT(note().life, life) << "so that it takes no twin's age";
  }
}

TEST_F(Restore, FromBeforeADeletionInAPauseBringsNoneOfItsTakesBack) {
  record(*library, {frame_of(Take{5}, 5)});
  fs::copy(folder, root / "backup", fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  library->find(id)->erase_through(Take{7});
  record(*library, {frame_of(Take{9}, 9)})->read_again();
  put_back();
  EXPECT_EQ(note().digest, frame_of(Take{9}, 9).identity());
}

TEST_F(Restore, IsNotWhatARecorderThatMissedADeletionDoes) {
  restart();
  library->find(id)->erase(1);
  EXPECT_TRUE(note().is_deleted);
}

TEST_F(Restore, AfterAWrongKeepDaysBringsTheTitleBack) {
  const RecordingNote theirs = note();
  library->find(id)->expire();
  library->find(id)->revive(theirs);
  EXPECT_EQ(library->adopt(theirs)->note().title, "Torts");
}

TEST_F(Restore, WithNoNoteToANewDiskIsOfferedToItsStream) {
  fs::remove(root / "backup" / kNoteFile);
  fs::remove_all(library->folder());
  restart();
  put_back();
  serve_whole_copy();
  for (const std::string stream : {"law", "art"}) {
    RecorderSettings settings;
    settings.server.stream = stream;
    const HttpResponse list =
        ReplayDesk(settings, *library)
            .answer({}, {}, {.method = "GET", .target = "/recordings", .headers = {{"host", "127.0.0.1"}}});
    EXPECT_EQ(list.body.find(format_lecture_id(id)) != std::string::npos, stream == "law") << list.body;
  }
}

TEST_F(Restore, WithNoCopyIsNeitherReadyNorOfferedUntilThatIsMadeAgain) {
  RecorderSettings settings;
  settings.server.stream = "law";
  const auto is_offered = [&] {
    return ReplayDesk(settings, *library)
               .answer({}, {}, {.method = "GET", .target = "/recordings", .headers = {{"host", "127.0.0.1"}}})
               .body.find(format_lecture_id(id)) != std::string::npos;
  };
  for (const bool has_copy : {false, true}) {
    serve_whole_copy();
    if (!has_copy) fs::remove_all(folder / "copy-1");
    restart();
    tidy();
    EXPECT_EQ(note().copy_state == RecordingNote::Copy::kWhole, has_copy);
    EXPECT_EQ(is_offered(), has_copy);
  }
}

TEST_F(Restore, IsNotWhatAWriterAddsAfterADeletion) {
  erase();
  ArchiveWriter(folder, id).write(std::vector{frame_at(4)});
  restart();
  tidy();
  EXPECT_EQ(bytes_on_disk(), "");
}

TEST_F(Restore, IsNotWhatADeletionThatTheDiskRefusedHasLeft) {
  for (const bool is_repeated : {true, false}) {
    fs::rename(folder, root / "away");
    std::ofstream(folder) << "no folder";
    EXPECT_THROW(erase(), std::runtime_error);
    fs::remove(folder);
    fs::rename(root / "away", folder);
    if (is_repeated) erase();
    tidy();
    restart();
    EXPECT_TRUE(note().is_deleted);
    EXPECT_EQ(bytes_on_disk(), "");
    lift(note().life);
    put_back();
  }
}

TEST_F(Restore, IsNotWhatRelease060LeftBetweenTwoUpgrades) {
  RecordingNote old = note();
  old.format = 0;
  const auto deleted_at = std::chrono::floor<std::chrono::seconds>(fs::file_time_type::clock::now());
  const auto go_back_and_return = [&] {
    std::ofstream(folder / kNoteFile) << write_notes({old});
    fs::last_write_time(folder / kNoteFile, deleted_at);
    std::ofstream(library->folder() / "ages") << format_lecture_id(id) << " 600\n";
    restart();
  };
  go_back_and_return();
  EXPECT_EQ(note().life, 0U) << "it was recorded meanwhile";
  EXPECT_EQ(note().age, 600s);
  lift(6);
  go_back_and_return();
  EXPECT_EQ(note().life, 7U) << "it had been restored before";
  EXPECT_EQ(note().age, 600s);
  old.is_deleted = true;
  fs::remove(folder / "1.hfa");
  go_back_and_return();
  const auto written = std::chrono::file_clock::to_sys(deleted_at).time_since_epoch();
  EXPECT_EQ(note().life, written / 1ms) << "its deletion must hold at a twin that has an earlier life";
  record(twin, {frame_at(1)})->revive({.life = 7});
  twin.obey(library->book().all());
  EXPECT_TRUE(twin.note_of(id).is_deleted);
  old.is_deleted = false;
  go_back_and_return();
  expect_it_gone();
}

// It had been restored, the fleet went back to 0.6.0, and only this recorder was up for a deletion.
class DeletedUnder060 : public Restore {
 protected:
  void delete_and_upgrade(const std::string& in_ages, Duration ago = {}) {
    RecordingNote old = note();
    old.format = old.life = 0;
    old.is_deleted = true;
    fs::remove(folder / "1.hfa");
    std::ofstream(folder / kNoteFile) << write_notes({old});
    fs::last_write_time(folder / kNoteFile, fs::file_time_type::clock::now() - ago);
    std::ofstream(library->folder() / "ages") << format_lecture_id(id) << in_ages << " 600\n";
    restart();
    record(twin, {frame_at(1)})->revive({.life = restored});
    twin.obey(library->book().all());
  }

  const std::uint64_t restored = life_after(0) - (1h / 1ms);
};

TEST_F(DeletedUnder060, HoldsAgainstARestoreThatIsInNoBookOfOrders) {
  delete_and_upgrade("");
  EXPECT_TRUE(twin.note_of(id).is_deleted);
}

TEST_F(DeletedUnder060, HoldsThoughThatReleaseRanForUnderAMinute) {
  lift(restored - 1);
  delete_and_upgrade('.' + std::to_string(restored));
  EXPECT_TRUE(twin.note_of(id).is_deleted);
  EXPECT_FALSE(note().has_expired) << "it would fetch the recording again";
}

TEST_F(DeletedUnder060, GivesWayToALaterRestore) {
  delete_and_upgrade("", 2h);
  EXPECT_FALSE(twin.note_of(id).is_deleted);
}

}  // namespace
}  // namespace holdfast
