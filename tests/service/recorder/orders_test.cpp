#include "core/base/random.h"
#include "library_rig.h"
#include "media/replay/copy_folder.h"
#include "media/replay/publish.h"
#include "service/recorder/archive_routes.h"
#include "service/recorder/replay_desk.h"
#include "service/recorder/scrubber.h"
#include "service/recorder/twins.h"
#include "service/recording_orders/give_order.h"
#include "transport/http/server.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using Kind = RecordingOrder::Kind;
using testing::HasSubstr;
using testing::Not;

constexpr std::uint32_t kSeconds = 30;

// Three recorders with real folders and routes. The first two have a recording, whose every second has a
// picture, and a segment of the copy.
class Commanded : public OneLibrary, public testing::WithParamInterface<int> {
 protected:
  struct Host {
    fs::path disk;
    Snapshot<std::shared_ptr<Library>> library;
    std::unique_ptr<Twins> twins;
    HttpServer server{HttpServerConfig{
        .listen = parse_address("127.0.0.1:0").value(), .handler = [this](const HttpRequest& request) {
          const std::shared_ptr<Library> own = library.get();
          return own ? answer_for_archives(*own, "", {.has_ended = [](LectureId) { return true; }}, request)
                     : HttpResponse{.status = 503};
        }}};
  };

  Commanded() {
    std::vector<ArchiveEntry> entries;
    for (std::uint32_t second = 0; second < kSeconds; ++second) entries.push_back(frame_at(100 + second));
    for (std::uint32_t number = 0; number < 3; ++number) {
      hosts[number].disk = root / std::to_string(number);
      addresses[std::to_string(number)] = "127.0.0.1:" + std::to_string(hosts[number].server.port());
      start(number);
      if (number < 2) write_its_copy(*record(*hosts[number].library.get(), entries));
    }
  }

  static void write_its_copy(Recording& recording) {
    const auto draft = recording.begin_copy(recording.repairs());
    CopyPlaylist playlist{.has_ended = true};
    for (std::uint32_t second = 0; second < kSeconds; ++second) {
      playlist.segments.push_back({std::to_string(second) + ".m4s", "", second * 1s, (second + 1) * 1s});
      publish_file(draft->folder / playlist.segments.back().name,
                   "<picture " + std::to_string(100 + second) + '>');
    }
    playlist.store(draft->folder);
    publish_file(draft->folder / "clock", "0 1 -100000000\n");
    recording.serve_copy(draft->number, RecordingNote::Copy::kWhole, draft->repairs);
  }

  void stop(std::uint32_t number) {
    hosts[number].twins.reset();
    hosts[number].library.publish(nullptr);
  }
  void start(std::uint32_t number) {
    stop(number);
    const auto own = std::make_shared<Library>(hosts[number].disk, hosts[number].disk.string() + ".state");
    hosts[number].library.publish(own);
    hosts[number].twins = std::make_unique<Twins>(own, RecorderSettings{.id = number + 1});
  }
  void visit(std::uint32_t number) {
    const std::shared_ptr<Library> own = hosts[number].library.get();
    if (!own) return;
    RecorderNews news;
    for (std::uint32_t other = 0; other < 3; ++other) {
      if (other != number) news.others.push_back({other + 1, addresses[std::to_string(other)]});
    }
    hosts[number].twins->visit_all([&] { return news; });
    const std::shared_ptr<Recording> recording = own->find(id);
    if (!recording) return;
    // As its librarian would, with keys that need no bridge.
    recording->obey();
    recording->clear();
    if (recording->note().needs_erasing()) recording->erase_cuts(recording->note().orders.cuts);
    Scrubber(own, {}).step(monotonic_now());
  }
  OrderOutcome order(Kind kind, Duration from = {}, Duration until = {}) {
    return give_order(addresses, {}, {id, kind, from, until});
  }

  // All that a student can get there, by any copy's number.
  std::string served(std::uint32_t number) {
    RecorderSettings settings;
    settings.server.stream = "law";
    const std::shared_ptr<Library> own = hosts[number].library.get();
    const ReplayDesk desk(settings, *own);
    std::string all;
    for (std::uint32_t copy = 0; copy <= own->note_of(id).copy + 1; ++copy) {
      for (std::uint32_t second = 0; second < kSeconds; ++second) {
        const std::string path = "/replay/" + format_lecture_id(id) + "/-/" + std::to_string(copy) + '/' +
                                 std::to_string(second) + ".m4s";
        const HttpResponse response =
            desk.answer({}, {}, {.method = "GET", .target = path, .headers = {{"host", "127.0.0.1"}}});
        if (response.read_rest) all += response.read_rest();
      }
    }
    return all;
  }
  std::string stored(std::uint32_t number) {
    std::string all;
    for (const fs::directory_entry& each : fs::recursive_directory_iterator(hosts[number].disk))
      all += content_of(each.path());
    return all;
  }
  void back_up(std::uint32_t number) {
    fs::remove_all(root / "backup");
    fs::copy(hosts[number].disk, root / "backup", fs::copy_options::recursive);
  }
  void put_back(std::uint32_t number, bool empties,
                fs::copy_options how = fs::copy_options::overwrite_existing) {
    stop(number);
    if (empties) fs::remove_all(hosts[number].disk);
    fs::copy(root / "backup", hosts[number].disk, how | fs::copy_options::recursive);
    start(number);
  }

  std::array<Host, 3> hosts;
  std::map<std::string, std::string> addresses;
};

TEST_F(Commanded, ACutIsOutOfSightWhenItIsConfirmedAndTheRestPlays) {
  ASSERT_THAT(served(0), HasSubstr("<picture 111>"));
  EXPECT_THAT(order(Kind::kCut, 10s, 12s).confirmed, testing::SizeIs(3));
  for (const std::uint32_t number : {0, 1}) {
    EXPECT_THAT(served(number), HasSubstr("<picture 109><picture 113>"));
    visit(number);
    EXPECT_THAT(stored(number), testing::AllOf(Not(HasSubstr("<picture 110>")),
                                               Not(HasSubstr("<picture 111>")), HasSubstr("<picture 112>")));
  }
  const RecordingNote once = hosts[0].library.get()->note_of(id);
  order(Kind::kCut, 10s, 12s);
  EXPECT_EQ(hosts[0].library.get()->note_of(id), once);
}

TEST_F(Commanded, AHiddenRecordingIsKeptAndCanBeShownAgain) {
  stop(1);
  EXPECT_THAT(order(Kind::kHide).waiting, testing::ElementsAre(testing::Key("1")));
  stop(0);
  start(1);
  visit(1);
  EXPECT_EQ(served(1), "") << "a recorder that never had it has passed the order on";
  order(Kind::kShow);
  EXPECT_THAT(served(1), HasSubstr("<picture 129>"));
}

TEST_F(Commanded, ThatMakesNoSenseIsRefused) {
  EXPECT_THROW(order(Kind::kCut, 5s, 5s), std::invalid_argument);
  EXPECT_THROW(order(Kind::kCut, 1min, 2min), std::invalid_argument);
  EXPECT_THROW(give_order(addresses, {}, {next_lecture(id), Kind::kHide}), NoSuchRecording);
  stop(0);
  stop(1);
  EXPECT_THAT(order(Kind::kCut, 1s, 2s).confirmed, testing::IsEmpty());
  EXPECT_EQ(parse_played_time("1:02:03.5"), 3723500ms);
  EXPECT_EQ(parse_played_time("75:30"), 4530s);
  for (const char* text : {"", "-1", "1:5", "1:60", "1e3", "1:2:3:4", "nan", "1,5"})
    EXPECT_THROW(parse_played_time(text), std::invalid_argument) << text;
}

TEST_F(Commanded, ACutIsNeverShortenedToWhatARecorderHasSoFar) {
  hosts[0].library.get()->find(id)->set_lacks_end(true);
  stop(1);
  EXPECT_THROW(order(Kind::kCut, 20s, 50s), std::invalid_argument);
  EXPECT_THAT(served(0), HasSubstr("<picture 125>"));
  start(1);
  order(Kind::kCut, 20s, 50s);
  EXPECT_THAT(hosts[0].library.get()->note_of(id).orders.cuts, testing::ElementsAre(Cut{1, 120s, 150s}));
}

// The second has missed the 20 s from the lecture's second 30 on, so what follows is 19 s earlier there.
class CommandedWithAHole : public Commanded {
 protected:
  CommandedWithAHole() {
    for (const std::uint32_t number : {0, 1}) {
      std::vector<ArchiveEntry> entries;
      for (std::uint32_t second = number == 0 ? 130 : 150; second < 180; ++second)
        entries.push_back(frame_at(second));
      const std::shared_ptr<Recording> recording = record(*hosts[number].library.get(), entries);
      recording->learn({.recorders = {1, 2}});
      recording->read_again();
    }
  }
  Cuts cuts() { return hosts[1].library.get()->note_of(id).orders.cuts; }
};

TEST_F(CommandedWithAHole, ACutBeyondItIsRefusedWhileTheOtherIsDown) {
  stop(0);
  EXPECT_THROW(order(Kind::kCut, 35s, 37s), UnsureTimes);
  EXPECT_THAT(cuts(), testing::IsEmpty());
  order(Kind::kCut, 5s, 7s);
  EXPECT_THAT(cuts(), testing::ElementsAre(Cut{1, 105s, 107s}));
  give_order(addresses, {}, {id, Kind::kCut, 35s, 37s, /*goes_anyway=*/true});
  EXPECT_THAT(cuts(), testing::SizeIs(2));
}

TEST_F(CommandedWithAHole, ACutBeyondItIsRightOnceItHasBeenFilled) {
  visit(1);
  stop(0);
  order(Kind::kCut, 35s, 37s);
  EXPECT_THAT(cuts(), testing::ElementsAre(Cut{1, 135s, 137s}));
}

TEST_F(CommandedWithAHole, ABreakThatBothHaveIsNoHole) {
  record(*hosts[0].library.get(), {frame_at(300), frame_at(305), frame_at(310)})->read_again();
  for (int turn = 0; turn < 2; ++turn) visit(1);
  stop(0);
  order(Kind::kCut, 82s, 83s);
  EXPECT_THAT(cuts(), testing::SizeIs(1));
}

TEST_F(Commanded, AFormerCopyGivesItsSegmentsButNoPlaylistToWaitOn) {
  const std::shared_ptr<Library> own = hosts[0].library.get();
  write_its_copy(*own->find(id));
  const auto status_of = [&](const std::string& file) {
    const HttpRequest request{.method = "GET",
                              .target = "/replay/" + format_lecture_id(id) + "/-/" + file,
                              .headers = {{"host", "127.0.0.1"}}};
    return ReplayDesk({}, *own).answer({}, {}, request).status;
  };
  EXPECT_EQ(status_of("1/0.m4s"), 200);
  EXPECT_EQ(status_of("1/index.m3u8"), 404);
  EXPECT_EQ(status_of("2/index.m3u8"), 200);
}

TEST_F(Commanded, ALoneRecordersWholeDiskFromBeforeACutUndoesNothing) {
  back_up(0);
  order(Kind::kCut, 10s, 12s);
  stop(1);
  stop(2);
  put_back(0, /*empties=*/true);
  EXPECT_THAT(served(0), HasSubstr("<picture 109><picture 113>"));
}

TEST_F(Commanded, AnEmptyRecorderFetchesTheArchivesFiles) {
  stop(0);
  fs::remove_all(hosts[0].disk);
  start(0);
  visit(0);
  const fs::path file = fs::path(format_lecture_id(id)) / "1.hfa";
  EXPECT_EQ(content_of(hosts[0].disk / file), content_of(hosts[1].disk / file));
  EXPECT_TRUE(hosts[0].library.get()->note_of(id).has_ended);
}

INSTANTIATE_TEST_SUITE_P(Seed, Commanded,
                         testing::Range(0, std::getenv("ORDERS_SEEDS") != nullptr
                                               ? std::stoi(std::getenv("ORDERS_SEEDS"))
                                               : 8),
                         testing::PrintToStringParamName());

// The second recorder's disk is never touched, so nothing need be lost.
TEST_P(Commanded, CutsHoldAndTakeNothingElseWhateverIsDownOrRestored) {
  Random dice(GetParam());
  std::set<std::uint32_t> cut;
  back_up(0);
  const auto expect_none_in = [&](const std::string& bytes) {
    for (const std::uint32_t second : cut)
      EXPECT_THAT(bytes, Not(HasSubstr("<picture " + std::to_string(100 + second) + '>')));
  };
  for (int step = 0; step < 25; ++step) {
    const auto number = static_cast<std::uint32_t>(dice.below(3));
    const auto second = static_cast<std::uint32_t>(dice.below(kSeconds));
    switch (dice.below(7)) {
      case 0:
        stop(number);
        break;
      case 1:
        start(number);
        break;
      case 2:
        back_up(0);
        break;
      case 3:
        put_back(0, dice.below(2) == 0,
                 dice.below(2) == 0 ? fs::copy_options::skip_existing : fs::copy_options::overwrite_existing);
        break;
      case 4: {
        if (!hosts[1].library.get()) break;
        const OrderOutcome outcome = order(Kind::kCut, second * 1s, (second + 1) * 1s);
        cut.insert(second);
        for (const std::string& name : outcome.confirmed) expect_none_in(served(std::stoi(name)));
        break;
      }
      default:
        visit(number);
    }
  }
  for (std::uint32_t number = 0; number < 3; ++number) start(number);
  for (std::uint32_t turn = 0; turn < 9; ++turn) visit(turn % 3);
  for (const std::uint32_t number : {0, 1}) {
    const std::string bytes = stored(number);
    expect_none_in(served(number) + bytes);
    for (std::uint32_t second = 0; second < kSeconds; ++second) {
      EXPECT_TRUE(cut.contains(second) ||
                  bytes.find("<picture " + std::to_string(100 + second) + '>') != std::string::npos)
          << second;
    }
    EXPECT_FALSE(hosts[number].library.get()->note_of(id).is_damaged());
  }
}

}  // namespace
}  // namespace holdfast
