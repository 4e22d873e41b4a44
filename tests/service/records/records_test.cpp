#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "core/base/random.h"
#include "service/records/dump.h"
#include "service/records/event_json.h"
#include "service/records/excerpt.h"
#include "service/records/note_json.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

struct SetClock final : TrueClock {
  [[nodiscard]] TrueTime now() const override { return time; }
  TrueTime time{};
};

Event random_event(Random& random) {
  const auto any = [&] { return random.below(3) == 0 ? random.next() : random.below(4); };
  const auto narrow = [&] { return static_cast<std::uint32_t>(any()); };
  const auto slot = [&] { return static_cast<std::uint8_t>(any()); };
  return {static_cast<EventKind>(random.below(34)),
          ViewerId{any()},
          RelayId{narrow()},
          SessionId{any()},
          narrow(),
          narrow(),
          Epoch{any()},
          FrameId{any()},
          static_cast<FrameKind>(random.below(5)),
          FrameId{any()},
          slot(),
          slot(),
          any(),
          narrow(),
          narrow(),
          narrow(),
          slot(),
          slot()};
}

auto tied(const Event& event) {
  return std::tuple(event.kind, event.viewer, event.relay, event.session, event.report, event.view,
                    event.epoch, event.frame, event.frame_kind, event.reference, event.read_slot,
                    event.refresh_slot, event.checksum, event.bytes, event.count, event.peer, event.version,
                    event.reference_version);
}

class RecordsTest : public testing::Test {
 protected:
  static constexpr int kEvents = 30'000;  // several blocks

  ~RecordsTest() override { fs::remove_all(folder); }

  std::unique_ptr<Recorder> write_random(RecordStore& store) {
    std::unique_ptr<Recorder> log = store.open_log({NodeRole::kRelay, RelayId{7}}, clock);
    Random random(1);
    for (int index = 0; index < kEvents; ++index) {
      clock.time = TrueTime{random.below(1'000'000)};
      log->record(random_event(random));
    }
    return log;
  }

  static void expect_random(const Records& records) {
    ASSERT_EQ(records.logs.size(), 1U);
    EXPECT_EQ(records.logs[0].owner.relay, RelayId{7});
    EXPECT_GT(records.logs[0].blocks.size(), 2U);
    EventReader reader(records.logs[0]);
    Random random(1);
    StampedEvent read;
    for (int index = 0; index < kEvents; ++index) {
      ASSERT_TRUE(reader.next(read));
      ASSERT_EQ(read.at, TrueTime{random.below(1'000'000)});
      ASSERT_EQ(tied(read.event), tied(random_event(random)));
    }
    EXPECT_FALSE(reader.next(read));
  }

  void write_file(const char* name, const std::string& text) const {
    fs::create_directories(folder);
    std::ofstream(folder / name) << text;
  }

  void expect_refused(const char* cause) const {
    std::ostringstream out;
    EXPECT_THAT([&] { dump_records(read_records(folder), {}, out); },
                ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  }

  SetClock clock;
  fs::path folder = fs::path(testing::TempDir()) / ("holdfast-records-" + std::to_string(getpid()));
};

TEST_F(RecordsTest, EventsComeBackFromMemory) {
  const auto store = make_memory_store();
  write_random(*store);
  expect_random(store->read());
}

TEST_F(RecordsTest, EventsThatOutgrowMemoryComeBackAgainAndAgain) {
  const auto store = make_memory_store(kLogBlockBytes);
  write_random(*store);
  const Records records = store->read();
  ASSERT_EQ(records.logs.front().mapped_from, 1);
  ASSERT_GT(records.logs.front().mapped_until, 1);
  expect_random(records);
  expect_random(records);
}

TEST_F(RecordsTest, EventsComeBackFromASubfolder) {
  write_random(*make_folder_store(folder / "host"));
  expect_random(read_records(folder));
  EXPECT_THROW(require_no_records(folder), std::runtime_error);
}

TEST_F(RecordsTest, TheLastEventOutlivesSigkill) {
  const auto write_and_die = [&] {
    const auto log = write_random(*make_folder_store(folder));
    static_cast<void>(std::raise(SIGKILL));
  };
  EXPECT_EXIT(write_and_die(), testing::KilledBySignal(SIGKILL), "");
  expect_random(read_records(folder));
}

TEST_F(RecordsTest, ALogMayBeClosedWhileItIsRead) {
  auto log = write_random(*make_folder_store(folder));
  const Records records = read_records(folder);
  log.reset();
  expect_random(records);
}

TEST_F(RecordsTest, ALinkedFolderIsReadOnce) {
  write_random(*make_folder_store(folder / "disk"));
  fs::create_directory(folder / "run");
  fs::create_directory_symlink(folder / "disk", folder / "run/host");
  fs::create_directory_symlink(folder / "run", folder / "run/latest");
  expect_random(read_records(folder / "run"));
  expect_random(read_records(folder));
}

TEST_F(RecordsTest, ZerosACutOrAFlippedBitAreDamage) {
  write_random(*make_folder_store(folder));
  const fs::path file = fs::directory_iterator(folder)->path();
  const std::string whole = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  const auto expect_damage = [&](const std::string& bytes) {
    std::ofstream(file) << bytes;
    const Records records = read_records(folder);
    EventReader reader(records.logs.at(0));
    const auto read_all = [&] {
      for (StampedEvent event; reader.next(event);) continue;
    };
    EXPECT_THAT(read_all, ThrowsMessage<std::runtime_error>(HasSubstr("damaged")));
  };
  for (const std::size_t page :
       {std::size_t{8192}, kLogBlockBytes - 4096, kLogBlockBytes, whole.size() - 4096}) {
    expect_damage(std::string(whole).replace(page, 4096, 4096, '\0'));
  }
  for (std::size_t step = 1; step <= 20; ++step) {
    std::string flipped = whole;
    flipped[whole.size() / 21 * step] ^= 1;
    expect_damage(flipped);
  }
  expect_damage(whole.substr(0, whole.size() - kSealBytes));
}

TEST_F(RecordsTest, ALogThatWasNeverClosedMayEndInHalfAnEventButHaveNoHole) {
  const std::string header = std::string("HOLDFAST\2") + std::string(11, '\0');
  std::string log = header + std::string("\1\0\2\0\7\7", 6);
  log.resize(kLogBlockBytes);
  write_file("a.hflog", log);
  std::ostringstream out;
  dump_records(read_records(folder), {}, out);
  EXPECT_THAT(out.str(), HasSubstr("captured"));
  log[4096] = 1;
  write_file("a.hflog", log);
  expect_refused("zeros among its events");
}

TEST_F(RecordsTest, LogsOpenedAtOneInstantStayApart) {
  const auto store = make_folder_store(folder);
  const auto first = store->open_log({NodeRole::kEncoder}, clock);
  const auto second = store->open_log({NodeRole::kEncoder}, clock);
  clock.time = 2s;
  second->record({.kind = EventKind::kMade, .frame_kind = FrameKind::kJoinKey});
  second->record({.kind = EventKind::kMade, .frame_kind = FrameKind::kSpine});
  EXPECT_EQ(store->read().logs.size(), 2U);
  EXPECT_THAT(read_encoders_progress(folder).key_frames, testing::ElementsAre(2s));
}

TEST_F(RecordsTest, NotesComeBack) {
  const std::vector<LabNote> notes{RunStartNote{"a \"name\"\n", ~0ULL, 1s, 1ms, {{2s, 3s}}, true, {{4s, 5}}},
                                   RunEndNote{9s},
                                   RelayNote{RelayId{3}, "site", 5ms, 120},
                                   ViewerNote{4, "far", true, true, RelayId{3}, 100ms, 16.5, 3s},
                                   LifeNote{4, ViewerId{~0ULL}, 3s},
                                   FaultNote{FaultKind::kPartition,
                                             FaultTarget::kRelay,
                                             3,
                                             4s,
                                             kForever,
                                             FaultDirection::kIn,
                                             {kRoot},
                                             {4},
                                             true,
                                             2},
                                   ViewerBytesNote{4, 1ULL << 40},
                                   RelayCpuNote{RelayId{3}, 0.5}};
  const auto store = make_folder_store(folder);
  for (const LabNote& note : notes) {
    store->note(note);
  }
  const Records records = store->read();
  ASSERT_EQ(records.notes.size(), notes.size());
  for (std::size_t index = 0; index < notes.size(); ++index) {
    EXPECT_EQ(note_to_json(records.notes[index]), note_to_json(notes[index]));
  }
  EXPECT_EQ(std::get<FaultNote>(records.notes[5]).until, kForever);
  EXPECT_EQ(std::get<LifeNote>(records.notes[4]).viewer, ViewerId{~0ULL});
}

TEST_F(RecordsTest, AnOperatorsNoteIsReadAsAnEditorSavesIt) {
  const std::string start =
      R"({"note":"fault","version":1,"kind":"kill","target":"relay","id":3,"from_us":5)";
  write_file("mine.hfnotes", "\xef\xbb\xbf" + start + R"(,"until_us":null})" + "\r\n\r\n");
  EXPECT_EQ(std::get<FaultNote>(read_records(folder).notes.at(0)).kind, FaultKind::kKill);
  write_file("mine.hfnotes", start + "}");
  expect_refused("mine.hfnotes, line 1: the field until_us is missing");
  write_file("mine.hfnotes", start + R"(,"until_us":6,"peers":[1]})");
  expect_refused("unknown field peers");
}

TEST_F(RecordsTest, BadFoldersAndLogsAreRefusedByName) {
  expect_refused("no such folder");
  write_file("readme.txt", "");
  expect_refused("holds no records");
  write_file("a.hflog", "some other kind of file");
  expect_refused("a.hflog: not a Holdfast log");
  std::string log = std::string("HOLDFAST\4") + std::string(11, '\0');
  write_file("a.hflog", log);
  expect_refused("record version 4");
  log[8] = 3;
  write_file("a.hflog", log);
  expect_refused("a.hflog: not a Holdfast log");  // its header lacks the lecture
  log[8] = 1;
  write_file("a.hflog", log + "\1\1");
  expect_refused("an event cut short");
}

TEST_F(RecordsTest, DumpsOneViewersTimelineAcrossLogs) {
  const auto store = make_memory_store();
  store->note(RunStartNote{.at = 10s});
  store->note(LifeNote{.number = 4, .viewer = ViewerId{0xab}});
  const auto relay = store->open_log({NodeRole::kRelay, RelayId{7}}, clock);
  const auto viewers = store->open_log({NodeRole::kViewers}, clock);
  for (const auto& [log, event] :
       {std::pair{viewers.get(), Event{EventKind::kAsked, ViewerId{0xab}}},
        {relay.get(), Event{EventKind::kAdmitted, ViewerId{0xab}}},
        {relay.get(), Event{EventKind::kRedirected, ViewerId{0xcd}}},
        {viewers.get(), Event{EventKind::kWelcomed, ViewerId{0xab}, RelayId{7}}}}) {
    clock.time = std::max<TrueTime>(clock.time, 10s) + 1s;
    log->record(event);
  }
  std::ostringstream out;
  dump_records(store->read(), {.viewer = "4", .from_s = 2}, out);
  EXPECT_THAT(
      out.str(),
      testing::EndsWith(
          R"({"t":2.000000,"node":"relay-7","event":"admitted","viewer":"00000000000000ab","log":0,"at_us":12000000})"
          "\n"
          R"({"t":4.000000,"node":"viewers","event":"welcomed","relay":7,"viewer":"00000000000000ab","log":1,"at_us":14000000})"
          "\n"));
  EXPECT_THAT(out.str(), Not(HasSubstr(R"("asked")")));
  EXPECT_THROW(dump_records(store->read(), {.viewer = "5"}, out), std::runtime_error);
  EXPECT_THROW(dump_records(store->read(), {.events = {"shown"}}, out), std::runtime_error);
  EXPECT_THROW(dump_records(store->read(), {.nodes = {"relay-8"}}, out), std::runtime_error);
}

// The numbers are part of the format.
TEST(RecordsDoc, ListsEveryKindOfEventByItsNumber) {
  std::ostringstream doc;
  doc << std::ifstream(HOLDFAST_SOURCE_DIR "/src/service/records/README.md").rdbuf();
  for (std::uint8_t kind = 0; event_name(EventKind{kind}) != "unknown"; ++kind) {
    EXPECT_THAT(doc.str(), HasSubstr("| " + std::to_string(kind + 1) + " | `" +
                                     std::string(event_name(EventKind{kind})) + "`"));
  }
}

TEST_F(RecordsTest, MergeTheLogsOfARelaysThreadsIntoThatLifesOwn) {
  const auto store = make_folder_store(folder);
  const auto live = [&](std::initializer_list<NodeRole> writers) {
    std::map<NodeRole, std::unique_ptr<Recorder>> logs;
    for (const NodeRole role : writers) {
      if (!logs[role]) logs[role] = store->open_log({role, RelayId{7}}, clock);
      clock.time += 1us;
      logs[role]->record({.kind = EventKind::kAdmitted});
    }
  };
  live({NodeRole::kRelay, NodeRole::kSection, NodeRole::kRelay, NodeRole::kSection});
  live({NodeRole::kRelay, NodeRole::kSection});
  std::vector<std::vector<std::int64_t>> times;
  const Records records = read_records(folder);
  for (const StoredLog& log : records.logs) {
    times.emplace_back();
    EventReader reader(log);
    for (StampedEvent next; reader.next(next);) times.back().push_back(next.at.count());
  }
  EXPECT_EQ(times, (decltype(times){{1, 2, 3, 4}, {5, 6}}));
  fs::remove(records.logs[0].name);
  EXPECT_THAT([&] { read_records(folder); }, ThrowsMessage<std::runtime_error>(HasSubstr("is missing")));
}

TEST_F(RecordsTest, AnExcerptKeepsATracedViewerWholeAndOfOthersTheSeatsAndTheEdgesOfGaps) {
  const auto whole = make_memory_store();
  whole->note(LifeNote{1, ViewerId{11}});
  whole->note(LifeNote{2, ViewerId{22}});
  auto log = whole->open_log({NodeRole::kViewers}, clock);
  log->record({.kind = EventKind::kWelcomed, .viewer = ViewerId{22}});
  for (const Duration at : {10ms, 40ms, 70ms, 400ms, 430ms, 460ms}) {
    clock.time = at;
    for (const ViewerId viewer : {ViewerId{11}, ViewerId{22}}) {
      log->record({.kind = EventKind::kReceived, .viewer = viewer});
      log->record({.kind = EventKind::kDisplayed, .viewer = viewer});
    }
  }
  log.reset();

  const auto excerpt = make_folder_store(folder);
  write_excerpt(whole->read(), {1}, *excerpt);
  const Records kept = excerpt->read();
  EXPECT_EQ(kept.notes.size(), 2);
  std::map<ViewerId, std::vector<Duration>> times;
  EventReader reader(kept.logs.at(0));
  for (StampedEvent stamped; reader.next(stamped);) times[stamped.event.viewer].push_back(stamped.at);
  EXPECT_EQ(times[ViewerId{11}].size(), 12);
  EXPECT_THAT(times[ViewerId{22}], testing::ElementsAre(0ms, 10ms, 70ms, 400ms, 460ms));
  const auto dump_at = [&](double at_s) {
    std::ostringstream out;
    dump_records(kept, {.viewer = "2", .from_s = at_s - 0.001, .to_s = at_s + 0.001}, out);
    return out.str();
  };
  EXPECT_THAT(dump_at(0.07), HasSubstr(R"("left_out":1,)"));
  EXPECT_THAT(dump_at(0.4), testing::AllOf(HasSubstr("displayed"), Not(HasSubstr("left_out"))));
}

}  // namespace
}  // namespace holdfast
