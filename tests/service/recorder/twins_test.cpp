#include "service/recorder/twins.h"

#include "kits/known_kit/known_issue.h"
#include "library_rig.h"
#include "media/replay/copy_folder.h"
#include "media/replay/publish.h"
#include "service/access/secrets.h"
#include "service/recorder/archive_routes.h"
#include "service/recorder/scrubber.h"
#include "transport/http/server.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

using testing::HasSubstr;
using testing::Not;

// Recorder 3, which visits recorder 4. The notes that they begin with name neither.
class TwoRecorders : public OneLibrary {
 protected:
  Twins::Report visit() {
    news.others = {{4, "127.0.0.1:" + std::to_string(server_.port())}};
    return twins_.visit_all([this] { return news; });
  }
  int ask_twin(const std::string& route) {
    const HttpRequest request{.target = route + "&lecture=" + format_lecture_id(id),
                              .headers = {{"x-holdfast-command", archive_proof("")}}};
    return answer_for_archives(twin, "", news, request).status;
  }
  void record_live(Library& into, std::uint32_t second, Take take = {}) {
    ArchiveWriter(into.folder_of(id), id).write(std::vector{frame_of(take, second)});
    into.adopt({.lecture = id, .stream = "law", .recorders = {4}});
  }

  RecorderNews news;

 private:
  HttpServer server_{HttpServerConfig{
      .listen = parse_address("127.0.0.1:0").value(),
      .handler = [this](const HttpRequest& request) { return answer_for_archives(twin, "", {}, request); }}};
  Twins twins_{library, {.id = 3}};
};

TEST_F(TwoRecorders, JoinThePartsThatTheyHaveThoughNoNoteNamesThem) {
  record(*library, {frame_at(1)});
  record(twin, {frame_at(60)});
  visit();
  EXPECT_THAT(bytes_on_disk(), HasSubstr("<picture 60>"));
  EXPECT_THAT(note().recorders, testing::Contains(3));
}

TEST_F(OneLibrary, AsksForASecondCopyWhereThereIsRoom) {
  record();
  std::vector<Holdings> others;
  for (std::uint32_t number = 2; number < 20; ++number)
    others.push_back({.recorder = number, .answers = true, .free_bytes = number == 7 ? 1'000'000U : 0U});
  std::vector<const Holdings*> all;
  std::ranges::transform(others, std::back_inserter(all), [](const Holdings& each) { return &each; });
  SecondCopies(library, 1).review(monotonic_now(), /*is_retired=*/true, all);
  EXPECT_THAT(note().recorders, testing::ElementsAre(1, 7));
}

TEST_F(TwoRecorders, ShareTheAgeOfARecordingThatHasExpiredAtOne) {
  record();
  record(twin, {frame_at(1)});
  twin.grow_older(8 * 24h);
  twin.find(id)->expire();
  visit();
  tidy(9);
  EXPECT_FALSE(note().is_deleted);
  tidy(7);
  EXPECT_TRUE(note().is_deleted);
}

TEST_F(TwoRecorders, OneKeepsTheDeletionOfWhatOnlyTheOtherHas) {
  record();
  news.has_ended = [](LectureId /*lecture*/) { return true; };
  EXPECT_EQ(ask_twin("/archives/delete?elsewhere=1"), 200);
  visit();
  EXPECT_TRUE(note().is_deleted);
}

TEST_F(OneLibrary, KeepsADeletionIfAllIsRestoredFromABackupThatRemovesNothing) {
  namespace fs = std::filesystem;
  const auto copy = [](const fs::path& from, const fs::path& to) {
    fs::copy(from, to, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  };
  record();
  copy(library->folder(), root / "nightly");
  library->find(id)->erase(life_after(note().life));
  tidy();
  ASSERT_EQ(bytes_on_disk(), "");
  copy(library->folder(), root / "nightly");
  fs::remove_all(library->folder());
  copy(root / "nightly", library->folder());
  restart();
  EXPECT_TRUE(note().is_deleted) << "it is back";
  tidy();
  EXPECT_EQ(bytes_on_disk(), "");
}

TEST_F(TwoRecorders, DeleteAPausedRecordingWhileItsLectureGoesOn) {
  record_live(*library, 1);
  record_live(twin, 1);
  EXPECT_EQ(ask_twin("/archives/delete?"), 409);
  news.times = {{id, paused_after(5)}};
  EXPECT_EQ(ask_twin("/archives/delete?"), 200);
  visit();
  EXPECT_THAT(bytes_on_disk(), Not(HasSubstr("<picture 1>")));
  EXPECT_TRUE(note().is_blank());
}

TEST_F(TwoRecorders, ADeletionThatHasWaitedKeepsWhatCameAfterItsPause) {
  record_live(twin, 1);
  news.times = {{id, paused_after(5)}};
  record_live(twin, 60, Take{9});
  EXPECT_EQ(ask_twin("/archives/delete?"), 200);
  EXPECT_EQ(twin.note_of(id).digest, frame_of(Take{9}, 60).identity());
}

// One of them is down from before the deletion until after the lecture's end. With no `take`, its encoders
// are of release 0.7.0.
class DeletedInAPause : public TwoRecorders {
 protected:
  void delete_in_a_pause(Library& at, Duration lead = {}) {
    ArchiveWriter(at.folder_of(id), id).write(std::vector{frame_of(take, 1, lead)});
    at.adopt({.lecture = id, .stream = "law", .recorders = {4}})
        ->follow(RecordingClock(monotonic_now(), date(9s + lead)), {.lead = lead}, /*is_paused=*/true);
    at.find(id)->erase_through(Take{7});
  }
  void delete_and_end(Library& at, Duration lead = {}) {
    delete_in_a_pause(at, lead);
    at.adopt({.lecture = id, .has_ended = true});
    at.find(id)->expire();
  }
  void expect_it_in_its_place(Duration lead) {
    record_live(*library, 1);
    record_live(*library, 60);
    library->find(id)->follow(RecordingClock(), {.lead = 0s}, /*is_paused=*/false);
    delete_and_end(twin, lead);
    visit();
    EXPECT_THAT(bytes_on_disk(), testing::AllOf(Not(HasSubstr("<picture 1>")), HasSubstr("<picture 60>")));
  }

  Take take{};
};

TEST_F(DeletedInAPause, OnAFastClockTakesNothingLater) {
  expect_it_in_its_place(1h);
}

TEST_F(DeletedInAPause, OnASlowClockTakesAllThatCameBefore) {
  expect_it_in_its_place(-1h);
}

// Its clock was set back with the campus's, so its lead is that of the other, which had stopped by then.
TEST_F(DeletedInAPause, BeforeTheCampussTimeStepsTakesNothingLater) {
  take = Take{5};
  record_live(*library, 1, Take{5});
  record_live(*library, 60, Take{9});
  library->find(id)->follow(RecordingClock(), {.lead = 1h}, /*is_paused=*/false);
  delete_and_end(twin, 1h);
  visit();
  ASSERT_THAT(bytes_on_disk(), Not(HasSubstr("<picture 1>")));
  EXPECT_THAT(bytes_on_disk(), HasSubstr("<picture 60>")) << "what came later is erased too";
}

TEST_F(DeletedInAPause, OnASlowClockThatNoLeadShowsTakesItsTakes) {
  take = Take{5};
  record(*library, {frame_of(Take{5}, 1), frame_of(Take{9}, 60)});
  delete_and_end(twin, -1h);
  visit();
  EXPECT_EQ(note().digest, frame_of(Take{9}, 60).identity());
  EXPECT_EQ(note().pauses.begin()->second.through, Take{7});
}

TEST_F(DeletedInAPause, OutlivesItsOnlyRecorderBeforeTheLecturesEnd) {
  take = Take{5};
  delete_in_a_pause(twin);
  twin.obey({{id, {}}});
  visit();
  record(*library, {frame_of(Take{5}, 1), frame_of(Take{9}, 60)})->obey();
  EXPECT_EQ(note().digest, frame_of(Take{9}, 60).identity());
}

TEST_F(DeletedInAPause, IsPassedOnBeforeTheLecturesEndToo) {
  delete_in_a_pause(twin);
  visit();
  ASSERT_FALSE(twin.note_of(id).pauses.empty());
  const KnownIssue issue("deletion-lost-with-its-recorder", "only one");
  EXPECT_NE(library->find(id), nullptr) << "only one recorder knows of the deletion";
}

TEST_F(DeletedInAPause, OnAFastClockGivesWayToWhatCameLater) {
  delete_and_end(*library, 1h);
  record_live(twin, 60);
  twin.find(id)->follow(RecordingClock(monotonic_now(), date(100s)), {.lead = 0s}, /*is_paused=*/false);
  twin.find(id)->revive(note());
  twin.find(id)->learn_pauses(note().pauses, "", 1h);
  visit();
  EXPECT_EQ(note().digest, frame_at(60).identity());
}

TEST_F(DeletedInAPause, IsPassedOnByOneThatNeverHadIt) {
  delete_and_end(twin, 1h);
  visit();
  EXPECT_TRUE(note().has_expired);
  EXPECT_EQ(note().life, twin.note_of(id).life);
  EXPECT_EQ(note().pauses, twin.note_of(id).pauses);
  EXPECT_EQ(note().bearings.lead, 1h);
}

TEST_F(DeletedInAPause, IsFollowedByTheOneThatWasDownWhichKeepsWhatCameLater) {
  record(*library, {frame_at(1), frame_at(60)});
  delete_and_end(twin);
  visit();
  EXPECT_THAT(bytes_on_disk(), testing::AllOf(Not(HasSubstr("<picture 1>")), HasSubstr("<picture 60>")));
}

TEST_F(DeletedInAPause, IsNotTakenBackAndGivesWayToWhatCameLater) {
  const auto other = record(twin, {frame_at(1), frame_at(60)});
  delete_and_end(*library);
  visit();
  EXPECT_TRUE(note().is_deleted);
  other->revive(note());
  other->learn_pauses(note().pauses, "");
  visit();
  EXPECT_THAT(bytes_on_disk(), testing::AllOf(Not(HasSubstr("<picture 1>")), HasSubstr("<picture 60>")));
}

TEST_F(DeletedInAPause, HoldsAgainstABackupAmongWhichItsNoteStays) {
  record(twin, {frame_at(1)});
  std::optional<Library> own(root / "own");
  delete_and_end(*own);
  std::filesystem::copy(
      twin.folder_of(id), own->folder_of(id),
      std::filesystem::copy_options::skip_existing | std::filesystem::copy_options::recursive);
  own.emplace(root / "own");
  own->find(id)->read_again();
  EXPECT_EQ(own->note_of(id).digest, 0U);
}

TEST_F(TwoRecorders, ARetiredOneDoesNotCountOnOneThatCannotReadItsDisk) {
  record(*library, {frame_at(1)});
  record(twin, {frame_at(1)});
  news.retired = {3};
  Scrubber scrubber({&twin, [](Library* /*borrowed*/) {}}, {});
  const auto has_handed_over = [&](Duration later) {
    scrubber.step(monotonic_now() + later);
    return !visit().handed_over_with.empty();
  };
  std::filesystem::rename(twin.folder(), root / "gone");
  EXPECT_FALSE(has_handed_over(1min));
  std::filesystem::rename(root / "gone", twin.folder());
  EXPECT_TRUE(has_handed_over(2min));
}

TEST_F(TwoRecorders, OneWhoseDiskHasGoneSaysSoOfAllItsRecordingsAtOnce) {
  LectureId lecture = id;
  for (int count = 0; count < 30; ++count, lecture = next_lecture(lecture))
    library->adopt({.lecture = lecture, .stream = "law", .has_ended = true});
  std::filesystem::rename(library->folder(), root / "gone");
  Scrubber(library, {}).step(monotonic_now());
  EXPECT_THAT(library->notes_of("law"), testing::Each(testing::Field(&RecordingNote::is_unreadable, true)));
}

TEST_F(TwoRecorders, ARetiredOneHasNotHandedOverAFolderThatItCouldNotRead) {
  std::filesystem::create_directories(root / "own" / folder.filename());
  std::filesystem::create_symlink(kNoteFile, root / "own" / folder.filename() / kNoteFile);
  const auto own = std::make_shared<Library>(root / "own");
  ASSERT_NE(own->fault(), "");
  news.retired = {3};
  EXPECT_TRUE(Twins(own, {.id = 3}).visit_all([&] { return news; }).handed_over_with.empty());
}

TEST_F(TwoRecorders, ARetiredOneHasHandedOverOnlyWhenTheOtherHasItsPartOfALiveLecture) {
  record_live(*library, 1);
  record_live(twin, 60);
  news.retired = {3};
  EXPECT_TRUE(visit().handed_over_with.empty());
  fetch(*twin.find(id), *library->find(id));
  EXPECT_EQ(visit().handed_over_with, news.retired);
  news.retired = {3, 4};
  EXPECT_TRUE(visit().handed_over_with.empty());
}

TEST_F(TwoRecorders, OneWhoseDiskTakesNoNoteFollowsADeletionInAPauseAndDoesNotUndoIt) {
  record_live(*library, 1);
  record_live(twin, 1);
  twin.find(id)->erase_through(Take{7});
  std::filesystem::create_directory(folder / "recording.json.new");
  visit();
  EXPECT_THAT(bytes_on_disk(), Not(HasSubstr("<picture 1>")));
  EXPECT_LE(note().life, twin.note_of(id).life) << "a higher life would undo it";
}

TEST_F(TwoRecorders, ComeToHaveTheSameThoughTheyPlaceAPauseASecondApart) {
  record(*library, {frame_at(1)})->learn_pauses({{7, {date(4s), date(16s)}}}, "");
  record(twin, {frame_at(1), frame_at(4), frame_at(15)})->learn_pauses({{7, {date(5s), date(15s)}}}, "");
  visit();
  EXPECT_EQ(note().digest, twin.note_of(id).digest);
}

TEST_F(TwoRecorders, ARetiredOneWaitsUntilTheOtherHasTheMiddleOfAPausedRecordingAndItsCopy) {
  const Pauses pauses{{7, {date(5s), date(15s)}}};
  record(*library, {frame_at(1), frame_at(30), frame_at(60)})->learn_pauses(pauses, "");
  const auto successor = record(twin, {frame_at(1), frame_at(60)});
  successor->learn_pauses(pauses, "");
  news.retired = {3};
  EXPECT_TRUE(visit().handed_over_with.empty());
  serve_whole_copy();
  fetch(*successor, *library->find(id));
  EXPECT_TRUE(visit().handed_over_with.empty());
  successor->serve_copy(1, RecordingNote::Copy::kWhole, successor->repairs());
  EXPECT_EQ(visit().handed_over_with, news.retired);
}

TEST_F(TwoRecorders, OneThatHasOnlyWhatADamagedOneHasIsDamagedToo) {
  record(*library, {frame_at(1)});
  const auto damaged = record(twin, {frame_at(1), frame_at(2), frame_at(3)});
  const std::filesystem::path file = twin.folder_of(id) / "1.hfa";
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 5);
  damaged->read_again();
  visit();
  visit();
  EXPECT_THAT(bytes_on_disk(), HasSubstr("<picture 2>"));
  EXPECT_TRUE(note().is_damaged());
}

TEST_F(TwoRecorders, ARetiredOneWaitsForEachEntryOfALiveLecture) {
  record_live(*library, 1);
  record_live(*library, 2);
  record_live(twin, 1);
  news.retired = {3};
  EXPECT_TRUE(visit().handed_over_with.empty());
  fetch(*twin.find(id), *library->find(id));
  EXPECT_EQ(visit().handed_over_with, news.retired);
}

TEST_F(TwoRecorders, ARetiredOneThatCanFetchNothingHandsOverToOneThatHasMore) {
  record(*library, {frame_at(1), frame_at(2)});
  const auto successor = record(twin, {frame_at(1), frame_at(3), frame_at(60)});
  std::filesystem::create_directory(folder / "recording.json.new");
  news.retired = {3};
  EXPECT_TRUE(visit().handed_over_with.empty());
  fetch(*successor, *library->find(id));
  visit();
  EXPECT_EQ(visit().handed_over_with, news.retired);
  EXPECT_NE(note().digest, successor->note().digest);
}

// Two of an archive's three frames are lost after its copy has been made.
class SoundCopy : public TwoRecorders {
 protected:
  void record_and_damage(Library& into) {
    const auto recording = record(into, {frame_at(1), frame_at(2), frame_at(3)});
    const std::filesystem::path copy = recording->begin_copy(0)->folder;
    for (const char* name : {"0.m4s", "captions.vtt", "slides.vtt"})
      std::ofstream(copy / name) << "sizemoof sound";
    std::ofstream(copy / "index.m3u8") << "#EXTINF:9.000,\n0.m4s\n#EXT-X-ENDLIST\n";
    seal_copy(copy);
    recording->serve_copy(1, RecordingNote::Copy::kWhole, recording->repairs());
    const std::filesystem::path file = recording->folder() / "1.hfa";
    std::filesystem::resize_file(file, std::filesystem::file_size(file) / 2);
    recording->read_again();
  }
};

TEST_F(SoundCopy, IsFetchedAndNoted) {
  record(*library, {frame_at(1)});
  serve_whole_copy();
  record_and_damage(twin);
  visit();
  tidy();
  const std::string stored = (std::ostringstream() << std::ifstream(folder / kNoteFile).rdbuf()).str();
  EXPECT_TRUE(read_notes(stored).at(0).has_sound_copy);
  EXPECT_TRUE(note().is_damaged());
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kWhole);
  EXPECT_EQ(seconds_of_copy(library->find(id)->copy_folder(note().copy)), 9);
}

TEST_F(SoundCopy, IsNotTakenIfItIsDamagedToo) {
  record(*library, {frame_at(1)});
  serve_whole_copy();
  record_and_damage(twin);
  std::ofstream(twin.find(id)->copy_folder(1) / "0.m4s") << "sizemoof noise";
  visit();
  EXPECT_EQ(seconds_of_copy(library->find(id)->copy_folder(note().copy)), 3);
  EXPECT_FALSE(std::filesystem::exists(folder / "copy-2"));
}

TEST_F(SoundCopy, OutlastsItsNote) {
  std::optional<Library> own(root / "own");
  record_and_damage(*own);
  std::filesystem::remove(own->folder_of(id) / kNoteFile);
  own.emplace(root / "own");
  own->find(id)->read_again();
  EXPECT_TRUE(own->note_of(id).is_damaged() && own->note_of(id).has_sound_copy);
  EXPECT_EQ(own->note_of(id).seconds, 9);
  fetch(*own->find(id), *record(twin, {frame_at(2), frame_at(3)}));
  EXPECT_FALSE(own->note_of(id).is_damaged() || own->note_of(id).has_sound_copy);
}

TEST_F(SoundCopy, OutlastsItsNoteAndItsList) {
  std::optional<Library> own(root / "own");
  record_and_damage(*own);
  for (const char* name : {kNoteFile, "entries"}) std::filesystem::remove(own->folder_of(id) / name);
  own.emplace(root / "own");
  own->find(id)->read_again();
  ASSERT_EQ(own->note_of(id).digest, frame_at(1).identity());
  const KnownIssue issue("copy-lost-with-its-note", "is made again");
  EXPECT_TRUE(own->note_of(id).has_sound_copy) << "it is made again from the remains";
}

TEST_F(SoundCopy, KeepsItsDatesWithNeitherNoteNorArchive) {
  std::optional<Library> own(root / "own");
  record_and_damage(*own);
  ASSERT_EQ(own->note_of(id).from, date(1s));
  for (const char* name : {kNoteFile, "1.hfa"}) std::filesystem::remove(own->folder_of(id) / name);
  own.emplace(root / "own");
  own->find(id)->read_again();
  const RecordingNote rebuilt = own->note_of(id);
  ASSERT_TRUE(rebuilt.has_sound_copy);
  ASSERT_THAT(rebuilt.from, testing::AnyOf(sys_seconds{}, date(1s)));
  const KnownIssue issue("undated-copy", "is of 1970");
  EXPECT_EQ(rebuilt.from, date(1s)) << "it is of 1970";
}

using AWholeArchive = OneLibrary;

TEST_F(AWholeArchive, IsNotDamagedByTheLossOfItsNoteAndABadList) {
  record()->read_again();
  const std::uint64_t whole = note().digest;
  std::filesystem::remove(folder / kNoteFile);
  std::fstream(folder / "entries") << "bad data";
  restart();
  library->find(id)->read_again();
  ASSERT_EQ(note().digest, whole);
  const KnownIssue issue("whole-but-called-damaged", "is called damaged");
  EXPECT_FALSE(note().is_damaged()) << "it is called damaged";
}

TEST_F(SoundCopy, StaysWithABadSegmentUntilATwinHasABetterOne) {
  record_and_damage(*library);
  std::ofstream(folder / "copy-1/0.m4s") << "sizemoof noise";
  library->find(id)->doubt_copy(1);
  library->find(id)->review();
  EXPECT_TRUE(note().has_sound_copy);
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kWhole);
  EXPECT_TRUE(read_notes(write_notes({note()})).at(0).is_copy_marred);
  record_and_damage(twin);
  visit();
  EXPECT_TRUE(is_copy_whole(library->find(id)->copy_folder(note().copy)));
  EXPECT_FALSE(note().is_copy_marred);
}

TEST_F(SoundCopy, WithABadSegmentIsFetchedByOneThatHasNone) {
  record(*library, {frame_at(1)});
  record_and_damage(twin);
  std::ofstream(twin.find(id)->copy_folder(1) / "0.m4s") << "sizemoof noise";
  twin.find(id)->doubt_copy(1);
  twin.find(id)->review();
  visit();
  EXPECT_EQ(note().seconds, 9);
  EXPECT_TRUE(note().is_copy_marred);
}

TEST_F(SoundCopy, GivesWayToTheRemainsIfItsSegmentsAreGone) {
  record_and_damage(*library);
  std::filesystem::remove(folder / "copy-1/0.m4s");
  library->find(id)->doubt_copy(1);
  library->find(id)->review();
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kUnfinished);
}

TEST_F(SoundCopy, StaysWhileMostOfItsSegmentsAreSound) {
  record_and_damage(*library);
  std::ofstream(folder / "copy-1/index.m3u8") << "0.m4s\n1.m4s\n2.m4s\n#EXT-X-ENDLIST\n";
  std::filesystem::copy_file(folder / "copy-1/0.m4s", folder / "copy-1/2.m4s");
  std::ofstream(folder / "copy-1/1.m4s") << "noise";
  library->find(id)->doubt_copy(1);
  library->find(id)->review();
  EXPECT_TRUE(note().is_copy_marred);
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kWhole);
}

TEST_F(SoundCopy, GivesWayToTheRemainsIfItsHeaderIsZeros) {
  record_and_damage(*library);
  std::ofstream(folder / "copy-1/index.m3u8") << "#EXT-X-MAP:URI=\"0.mp4\"\n0.m4s\n#EXT-X-ENDLIST\n";
  std::ofstream(folder / "copy-1/0.mp4") << std::string(800, '\0');
  library->find(id)->doubt_copy(1);
  library->find(id)->review();
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kUnfinished);
}

TEST_F(SoundCopy, GetsItsCaptionsBackFromTheRemains) {
  record_and_damage(*library);
  std::filesystem::remove(folder / "copy-1/captions.vtt");
  library->find(id)->doubt_copy(1);
  library->find(id)->review();
  ASSERT_TRUE(note().has_sound_copy);
  const KnownIssue issue("kept-copy-without-captions", "has no captions");
  EXPECT_TRUE(std::filesystem::exists(folder / "copy-1/captions.vtt")) << "it has no captions";
}

TEST_F(SoundCopy, BringsItsDatesIfNoEntryIsLeft) {
  record_and_damage(twin);
  std::filesystem::remove(twin.folder_of(id) / "1.hfa");
  twin.find(id)->read_again();
  library->adopt({.lecture = id, .stream = "law"});
  visit();
  ASSERT_TRUE(note().has_sound_copy);
  EXPECT_EQ(note().from, date(1s));
}

TEST_F(SoundCopy, KeepsItsRetiredRecorderUntilTheOtherHasIt) {
  record_and_damage(*library);
  const auto successor = record(twin, {frame_at(1)});
  successor->share_damage(note());
  successor->serve_copy(1, RecordingNote::Copy::kWhole, successor->repairs());
  news.retired = {3};
  EXPECT_TRUE(visit().handed_over_with.empty());
  const auto fetched = successor->begin_copy(0);
  std::filesystem::copy(folder / "copy-1", fetched->folder);
  successor->take_copy(*fetched, note());
  EXPECT_EQ(visit().handed_over_with, news.retired);
}

TEST_F(SoundCopy, IsMadeAgainOnlyOnceAllThatWasLostIsBack) {
  record_and_damage(*library);
  const auto giver = record(twin, {frame_at(1), frame_at(2)});
  EXPECT_EQ(fetch(*library->find(id), *giver), 1U);
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kWhole);
  record(twin, {frame_at(3)});
  EXPECT_EQ(fetch(*library->find(id), *giver), 1U);
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kUnfinished);
}

TEST_F(SoundCopy, StaysThoughATwinGivesAsMuchOfAnotherPart) {
  record_and_damage(*library);
  EXPECT_EQ(fetch(*library->find(id), *record(twin, {frame_at(60), frame_at(61)})), 2U);
  EXPECT_TRUE(note().has_sound_copy) << "what was lost is not back";
  library->find(id)->read_again();
  EXPECT_TRUE(note().is_damaged());
  visit();
  EXPECT_TRUE(note().is_damaged());
  EXPECT_FALSE(twin.note_of(id).makes_up_for(note()));
}

TEST_F(SoundCopy, GoesOnceWhatWasLostIsBackAmongAnotherPart) {
  record_and_damage(*library);
  const RecordingNote damaged = note();
  fetch(*library->find(id), *record(twin, {frame_at(2), frame_at(60), frame_at(61)}));
  library->find(id)->read_again();
  EXPECT_TRUE(note().has_sound_copy);
  fetch(*library->find(id), *record(twin, {frame_at(3)}));
  EXPECT_FALSE(note().is_damaged());
  EXPECT_EQ(note().copy_state, RecordingNote::Copy::kUnfinished);
  EXPECT_TRUE(read_notes(write_notes({note()})).at(0).makes_up_for(damaged));
}

TEST_F(SoundCopy, StaysIfTheListOfEntriesIsDamagedTooUntilTheArchiveIsAsBefore) {
  record_and_damage(*library);
  std::filesystem::resize_file(folder / "entries", 0);
  library->find(id)->read_again();
  EXPECT_TRUE(note().has_sound_copy);
  fetch(*library->find(id), *record(twin, {frame_at(2), frame_at(3)}));
  EXPECT_FALSE(note().is_damaged());
}

TEST_F(SoundCopy, OfATwinIsKeptUntilThatOneKnowsThatAllIsBack) {
  record(*library, {frame_at(1)});
  serve_whole_copy();
  record_and_damage(twin);
  visit();
  const auto fetch_from_a_third = [&](const std::vector<ArchiveEntry>& entries) {
    Bytes answer;
    for (const ArchiveEntry& entry : entries) append_entry(answer, id, entry);
    library->find(id)->fill(answer);
  };
  fetch_from_a_third({frame_at(60), frame_at(61), frame_at(62)});
  EXPECT_TRUE(note().has_sound_copy);
  fetch_from_a_third({frame_at(2), frame_at(3)});
  fetch(*twin.find(id), *library->find(id));
  twin.find(id)->share_damage(note());
  EXPECT_FALSE(twin.note_of(id).is_damaged());
  visit();
  EXPECT_FALSE(note().is_damaged());
}

TEST_F(TwoRecorders, OneWithAnEmptyDiskKeepsTheOthersDeletion) {
  record(twin, {frame_at(1)})->erase(life_after(0));
  visit();
  EXPECT_TRUE(note().is_deleted);
}

TEST_F(TwoRecorders, ADeletionInAPauseGivesWayToALaterRestore) {
  record_live(*library, 1);
  record_live(twin, 1);
  const auto deleted = twin.find(id);
  deleted->erase_through(Take{7});
  ASSERT_GT(deleted->note().life, 0U);
  library->find(id)->revive({.life = life_after(deleted->note().life)});
  visit();
  EXPECT_THAT(bytes_on_disk(), HasSubstr("<picture 1>"));
  const Pauses remembered = deleted->note().pauses;
  deleted->revive(note());
  deleted->learn_pauses(without_deletions(remembered), "");
  EXPECT_EQ(fetch(*deleted, *library->find(id)), 1U);
}

TEST_F(TwoRecorders, OneThatWasAwayAtTheStartKnowsThatUntilItHasFetchedFromOneThatWasThere) {
  for (Library* each : {library.get(), &twin}) {
    ArchiveWriter(each->folder_of(id), id).write(std::vector{frame_at(60)});
    each->adopt({.lecture = id, .stream = "law", .recorders = {3, 4}, .lacks_start = true});
  }
  visit();
  EXPECT_TRUE(note().lacks_start) << "the other has lost its disk, and has begun as late";
  ArchiveWriter(twin.folder_of(id), id).write(std::vector{frame_at(1)});
  twin.adopt({.lecture = id});
  visit();
  visit();
  EXPECT_THAT(bytes_on_disk(), HasSubstr("<picture 1>"));
  EXPECT_FALSE(note().lacks_start);
}

TEST_F(TwoRecorders, AnEmptyOneTakesOverThatTheStartIsMissing) {
  ArchiveWriter(twin.folder_of(id), id).write(std::vector{frame_at(60)});
  twin.adopt({.lecture = id, .stream = "law", .recorders = {3, 4}, .has_ended = true, .lacks_start = true});
  visit();
  EXPECT_TRUE(note().has_ended && note().lacks_start);
}

TEST_F(TwoRecorders, OneThatWasAwayInMidTakeKnowsThatUntilTheOtherHasFilledItsArchive) {
  record(*library, {frame_of(Take{7}, 1), frame_of(Take{7}, 20)});
  EXPECT_TRUE(read_notes(content_of(folder / kNoteFile)).at(0).lacks_a_part());
  record(twin, {frame_of(Take{7}, 1), frame_of(Take{7}, 10), frame_of(Take{7}, 20)});
  visit();
  tidy();
  EXPECT_FALSE(note().lacks_a_part());
}

TEST_F(TwoRecorders, OneOfAHallKnowsOfAHoleThoughItsFramesHaveNoSeal) {
  ArchiveWriter(folder, id).write(std::vector{frame_at(1), frame_at(20)});
  library->adopt({.lecture = id, .stream = "law", .has_ended = true, .began = sys_seconds(1000h)});
  EXPECT_TRUE(note().lacks_a_part());
}

TEST_F(TwoRecorders, APauseOrACutIsNoHole) {
  library->obey({{id, {.cuts = {{1, 41s, 59s}}}}});
  library->open({.lecture = id, .stream = "law"})->obey();
  record(*library,
         {frame_at(1), frame_at(15), frame_of(Take{7}, 16), frame_of(Take{9}, 40), frame_of(Take{9}, 60)});
  EXPECT_FALSE(note().lacks_a_part());
}

TEST_F(TwoRecorders, NorIsABreakInWhichAnotherLeaderTookOver) {
  ArchiveEntry heirs = frame_of(Take{7}, 20);
  FrameHeader header = Frame::verify(heirs.body).value().header();
  header.id = frame_id(Term{16}, 20);
  const Frame frame = Frame::seal(header, Bytes{1});
  heirs.body.assign(frame.sealed().begin(), frame.sealed().end());
  record(*library, {frame_of(Take{7}, 1), heirs});
  EXPECT_FALSE(note().lacks_a_part());
}

TEST_F(TwoRecorders, OneThatMissedAWholeTakeKnowsThat) {
  record(*library, {frame_of(Take{7}, 1), frame_of(Take{11}, 40)});  // only a lost disk had take 9
  const KnownIssue issue("ready-without-a-take", "lacks_a_part");
  EXPECT_TRUE(note().lacks_a_part());
}

TEST_F(TwoRecorders, OneThatWasAwayAtTheEndKnowsThatUntilTheOtherHasFilledItsArchive) {
  record_live(*library, 1);
  record(twin, {frame_at(1), frame_at(2)});
  Librarian(library, "/bin/false", 0).tidy({.has_ended = [](LectureId /*lecture*/) { return true; }});
  EXPECT_TRUE(note().lacks_end);
  visit();
  visit();
  EXPECT_FALSE(note().lacks_end);
}

}  // namespace
}  // namespace holdfast
