#include "core/tape/tap.h"

#include <gmock/gmock.h>

#include "core/encoder/production/take_sealer.h"
#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"
#include "media/archive/archive_reader.h"
#include "media/archive/archive_writer.h"
#include "service/recorder/timekeeper.h"

namespace holdfast {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// A recorder on the real cores, with two encoders, three relays and a viewer.
class Tapped : public testing::TestWithParam<std::uint32_t>, private ServerPort {
 protected:
  static constexpr std::size_t kRecorder = 500;

  explicit Tapped(const ScreenModel& screen = steady_screen(GetParam())) : fleet(screen, 2) {
    for (int relay = 0; relay < 3; ++relay) fleet.add_relay();
    fleet.add_viewer(1);
    fleet.tamper = [this](const Packet& packet) {
      if (packet.to == kRecorder && passes()) inbox_.push_back(packet);
      return true;
    };
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  void start() {
    tap.emplace("lecture", 1, random_.next(), static_cast<ServerPort&>(*this),
                [this](Taken taken) { entries.push_back(times.date(std::move(taken))); });
    if (revision_ == 0) tap->vouch({kLongAgo, kNever});
    tap->set_relays({MiniFleet::address_of(9), MiniFleet::address_of(2), MiniFleet::address_of(3)});
  }

  void record(bool is_on, Duration on_for = {}) {
    ++revision_;
    const Take take = is_on ? Take{revision_ + 1} : Take::kOffTheRecord;
    for (const std::size_t index : {0, 1})
      fleet.encoder(index).set_record_switch(fleet.now(), {revision_, take, on_for});
  }

  void start_apart_from_the_viewer() {
    start();
    tap->set_relays({MiniFleet::address_of(2), MiniFleet::address_of(3),
                     MiniFleet::address_of(fleet.add_relay()), MiniFleet::address_of(1)});
  }

  void run(Duration span) {
    for (const Instant end = fleet.now() + span; fleet.now() < end; fleet.run(5ms)) {
      while (!switches.empty() && switches.begin()->first <= fleet.now())
        record(switches.extract(switches.begin()).mapped());
      const std::vector<Packet> packets = std::exchange(inbox_, {});
      if (is_suspended) slept += 5ms;
      if (!tap || is_suspended) continue;
      for (const Packet& packet : packets)
        tap->on_message(fleet.now() - slept, MiniFleet::address_of(packet.from), packet.bytes);
      EXPECT_GT(tap->poll(fleet.now() - slept), fleet.now() - slept);
    }
  }

  std::vector<PlayedEntry> play() {
    ArchiveWriter(folder_, LectureId{1}).write(entries);
    ArchiveReader reader({folder_});
    reader.read_to_end();
    std::vector<PlayedEntry> all;
    while (auto played = reader.next()) all.push_back(*std::move(played));
    return all;
  }

  // The frames that the viewer has shown since then, and a player of the archive would not.
  std::vector<FrameId> missed_since(Instant since) {
    std::set<std::uint64_t> pictures;
    for (const PlayedEntry& played : play()) {
      if (played.frame) pictures.insert(played.frame->picture_checksum());
    }
    const auto displayed = fleet.events(EventKind::kDisplayed, since);
    EXPECT_GT(displayed.size(), 30U);
    std::vector<FrameId> missed;
    for (const auto& [at, event] : displayed) {
      if (!pictures.contains(event.checksum)) missed.push_back(event.frame);
    }
    return missed;
  }

  // For how long before the archive's end a player gets a picture each second.
  Duration unbroken_end() {
    SourceTime from{};
    SourceTime last{};
    for (const PlayedEntry& played : play()) {
      const SourceTime captured = played.frame.value().header().captured;
      if (captured > std::exchange(last, captured) + 1s) from = captured;
    }
    return last - from;
  }

  MiniFleet fleet;
  Timekeeper times{fleet.now(), ArchiveWallTime(1000h), {}};
  std::map<Instant, bool> switches;
  std::optional<Tap> tap;
  std::vector<ArchiveEntry> entries;
  std::uint64_t loss_percent = 0;
  bool is_suspended = false;  // and its clock stands still
  Duration slept{};

 private:
  bool passes() { return random_.below(100) >= loss_percent; }
  void send_to_server(const Address& to, ByteView head, ByteView /*body*/) override {
    if (passes()) {
      fleet.send({.hop = Hop::kServerToRelay,
                  .from = kRecorder,
                  .to = to.port,
                  .bytes = Bytes(head.begin(), head.end())});
    }
  }

  Random random_{1};
  std::uint32_t revision_ = 0;
  std::vector<Packet> inbox_;
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("tap-test-" + std::to_string(getpid()));
};

// A still screen is made of anchors.
INSTANTIATE_TEST_SUITE_P(BytesOfChange, Tapped, testing::Values(20, 4000), testing::PrintToStringParamName());

TEST_P(Tapped, GetsEveryPictureThroughLossAnOutageATakeoverAndAChangeOfSize) {
  start();
  loss_percent = 10;
  run(6s);
  loss_percent = 100;
  run(3s);
  loss_percent = 10;
  run(3s);
  fleet.pause_encoder(1h, fleet.events(EventKind::kLed).back().event.count);
  run(6s);
  fleet.resize_screen();
  run(5s);
  loss_percent = 0;
  run(1s);
  EXPECT_THAT(missed_since(kLongAgo), IsEmpty());
}

TEST_P(Tapped, BeginsInMidLectureBehindAHubWithACheckpointAndCostsTheClassNoKey) {
  const std::size_t leaf = fleet.add_relay(3);
  run(45s);
  const Instant began = fleet.now();
  start();
  tap->set_relays({MiniFleet::address_of(leaf)});
  run(15s);
  EXPECT_THAT(missed_since(began + 2s), IsEmpty());
  EXPECT_THAT(fleet.events(EventKind::kKeyAccepted, began), IsEmpty());
  EXPECT_THAT(fleet.events(EventKind::kCheckpointed, began), SizeIs(1));
  EXPECT_THAT(fleet.events(EventKind::kDisplayed, began), SizeIs(testing::Ge(449)));
}

TEST_P(Tapped, KnowsWhetherItHasSeenTheStart) {
  const auto sees_it_after = [&](Duration absence) {
    tap.reset();
    run(absence);
    start();
    run(4s);
    return tap->has_seen_the_start(fleet.now());
  };
  record(true, kAlways);
  EXPECT_TRUE(sees_it_after(0s));
  EXPECT_TRUE(sees_it_after(10s)) << "the relays still have it";
  EXPECT_FALSE(sees_it_after(5min));
  record(false);
  run(40s);
  record(true);
  EXPECT_TRUE(sees_it_after(5s)) << "of that take";
}

TEST_P(Tapped, GoesOnFromACheckpointWhenItsDiskHasLostFrames) {
  start();
  run(10s);
  entries.resize(entries.size() / 2);
  tap->mend();
  const Instant mended = fleet.now();
  run(5s);
  EXPECT_THAT(missed_since(mended + 2s), IsEmpty());
}

TEST_P(Tapped, TakesNothingFromAPauseNorAnyChangeOfItsPicturesThoughItStartsAgain) {
  record(false);
  run(20s);
  record(true, TakeSealer::kRunUp);
  const Instant resumed = fleet.now();
  const FrameId last_private = fleet.events(EventKind::kDisplayed).back().event.frame;
  for (int life = 0; life < 2; ++life) {
    start();
    run(6s);
  }
  for (const ArchiveEntry& entry : entries) {
    const FrameHeader header = Frame::verify(entry.body).value().header();
    EXPECT_GT(is_key(header.kind) ? header.id : header.reference, last_private);
  }
  EXPECT_THAT(missed_since(resumed + 1s), IsEmpty());
}

TEST_P(Tapped, KeepsWhatHasNoSealOnlyAsFarAsControlKnowsOfNoPause) {
  start();
  tap->vouch({});
  run(20s);
  EXPECT_THAT(entries, IsEmpty());
  EXPECT_TRUE(tap->lacks_seals(fleet.now()));
  const Instant paused = fleet.now();
  tap->vouch({kLongAgo, paused});
  run(70s);
  EXPECT_GT(unbroken_end(), 17s) << "an encoder waits 2 s for its first key";
  for (const ArchiveEntry& entry : entries) ASSERT_LE(entry.received, times.clock().at(paused));
}

TEST_P(Tapped, FollowsASwitchThatOnlyTheStandbyIsToldOf) {
  record(true, kAlways);
  start();
  run(5s);
  const std::size_t standby = 1 - fleet.events(EventKind::kLed).back().event.count;
  fleet.encoder(standby).set_record_switch(fleet.now(), {.revision = 2});
  const ArchiveWallTime told = times.clock().at(fleet.now());
  run(5s);
  EXPECT_GT(entries.size(), 60U);
  for (const ArchiveEntry& entry : entries) ASSERT_LT(entry.received, told + 300ms);
}

TEST_P(Tapped, TakesNothingFromAPauseThatBeganWhileItsMachineWasSuspended) {
  record(true, kAlways);
  start();
  run(6s);
  is_suspended = true;
  run(4s);
  record(false);
  run(100ms);
  const FrameId last_public = fleet.events(EventKind::kMade).back().event.frame;
  run(10s);
  is_suspended = false;
  run(10s);
  EXPECT_EQ(tap->feeders(), 2U);
  EXPECT_GT(entries.size(), 100U);
  for (const ArchiveEntry& entry : entries)
    ASSERT_LE(Frame::verify(entry.body).value().header().id, last_public);
}

// Its leader is of release 0.7.0, and recording was off for the first 20 s.
TEST_P(Tapped, TakesNothingUnsealedFromAPauseThatARestoredControlDenies) {
  run(20s);
  const FrameId last_private = fleet.events(EventKind::kMade).back().event.frame;
  start();
  times.follow(fleet.now(), {.lectures = {{LectureId{1}, {{.record = true}}}}}, LectureId{1});
  tap->vouch({times.on_since(), fleet.now() + 5s});
  run(5s);
  ASSERT_THAT(entries, testing::Not(IsEmpty()));
  const auto is_private = [&](const ArchiveEntry& entry) {
    return Frame::verify(entry.body).value().header().id <= last_private;
  };
  EXPECT_FALSE(std::ranges::any_of(entries, is_private));
}

TEST_P(Tapped, KeepsWhatHasNoSealAfterAPauseButNoChangeOfItsPictures) {
  start();
  tap->vouch({});
  run(10s);
  const FrameId last_private = fleet.events(EventKind::kMade).back().event.frame;
  const Instant resumed = fleet.now() + 50ms;
  tap->vouch({resumed, resumed + 1h});
  run(8s);
  for (const ArchiveEntry& entry : entries) {
    const FrameHeader header = Frame::verify(entry.body).value().header();
    EXPECT_GT(is_key(header.kind) ? header.id : header.reference, last_private);
  }
  EXPECT_THAT(missed_since(resumed + 3s), IsEmpty());
}

TEST_P(Tapped, CanPlayTheLast30SecondsOfAnyAbsence) {
  start();
  run(5s);
  for (const Duration absence : {40s, 100s}) {
    tap.reset();
    run(absence);
    start();
    run(5s);
    EXPECT_GT(unbroken_end(), 34s);
  }
}

TEST_P(Tapped, GetsTheLastPicturesOfALeaderThatReachedOnlyAnotherRelay) {
  start();
  run(6s);
  const std::size_t leader = fleet.events(EventKind::kLed).back().event.count;
  fleet.tamper = [leader, usual = fleet.tamper](Packet& packet) {
    const bool is_cut = packet.hop == Hop::kServerToRelay &&
                        packet.from == leader * MiniFleet::kSecondEncoder && packet.to != 1;
    return !is_cut && usual(packet);
  };
  run(80ms);
  fleet.pause_encoder(1h, leader);
  run(6s);
  EXPECT_THAT(missed_since(kLongAgo), IsEmpty());
}

TEST_P(Tapped, LearnsWhenThePresenterLeftInItsAbsence) {
  start();
  run(5s);
  tap.reset();
  run(10s);
  const Instant left = fleet.now();
  for (const std::size_t encoder : {0, 1}) fleet.end_source(encoder);
  run(10s);
  start();
  run(1s);
  EXPECT_LT(abs(tap->live_until() - left), 2s);
}

// The cuts end on each place in a spine step.
class TappedAtATakeover : public Tapped {
 protected:
  TappedAtATakeover() : Tapped(steady_screen(4000)) {}
};

INSTANTIATE_TEST_SUITE_P(Capture, TappedAtATakeover, testing::Range(0U, 12U),
                         testing::PrintToStringParamName());

TEST_P(TappedAtATakeover, GetsWhatOnlyABusyRelayHadThatDoesNotFeedIt) {
  start_apart_from_the_viewer();
  run(4s + GetParam() * 33ms);
  const std::size_t leader = fleet.events(EventKind::kLed).back().event.count;
  fleet.tamper = [this, leader, busy_until = fleet.now() + 145ms, usual = fleet.tamper](Packet& packet) {
    const bool is_cut = packet.from == leader * MiniFleet::kSecondEncoder && packet.to != 1;
    const bool is_late = packet.from == 1 && fleet.now() < busy_until;
    return (packet.hop != Hop::kServerToRelay || !(is_cut || is_late)) && usual(packet);
  };
  run(35ms);
  fleet.pause_encoder(1h, leader);
  run(6s);
  EXPECT_THAT(missed_since(kLongAgo), IsEmpty());
  EXPECT_EQ(tap->feeders(), 3U);
}

ScreenModel with_sound(ScreenModel screen) {
  screen.has_sound = true;
  return screen;
}

class TappedWithSound : public Tapped {
 protected:
  TappedWithSound() : Tapped(with_sound(steady_screen(GetParam()))) {}

  void expect_no_hole_in_the_sound() const {
    std::set<std::uint32_t> numbers;
    for (const ArchiveEntry& entry : entries) {
      if (entry.kind == EntryKind::kSound) numbers.insert(sound_number(entry.captured));
    }
    ASSERT_GT(numbers.size(), 100U);
    EXPECT_EQ(numbers.size(), *numbers.rbegin() - *numbers.begin() + 1);
  }
};

INSTANTIATE_TEST_SUITE_P(BytesOfChange, TappedWithSound, testing::Values(4000),
                         testing::PrintToStringParamName());

TEST_P(TappedWithSound, LosesNoSoundInARestart) {
  start();
  run(5s);
  tap.reset();
  run(20s);
  start();
  run(2s);
  expect_no_hole_in_the_sound();
}

TEST_P(TappedWithSound, LosesNothingWhileItsHostTakesTwoMinutesToRestart) {
  start();
  run(5s);
  tap.reset();
  run(2min);
  start();
  run(8s);
  EXPECT_THAT(missed_since(kLongAgo), IsEmpty());
  expect_no_hole_in_the_sound();
}

TEST_P(TappedWithSound, LosesNothingThoughRecordingIsTurnedOnInItsAbsence) {
  record(false);
  run(50s);
  const Instant began = fleet.now();
  switches[began + 3s - TakeSealer::kRunUp] = true;
  for (const std::size_t relay : {1, 2, 3}) fleet.relay(relay).set_recording(RecordingState::kUnkept);
  run(100s);
  start();
  run(8s);
  EXPECT_THAT(missed_since(began + 6s), IsEmpty());
  expect_no_hole_in_the_sound();
  EXPECT_GT(std::ranges::count(entries, EntryKind::kSound, &ArchiveEntry::kind), 104s / kAudioPacketTime);
}

TEST_P(TappedWithSound, LosesNothingThatWaitedForItsDiskWhenItRestarted) {
  start();
  run(10s);
  const std::size_t written = entries.size();
  run(1s);
  tap->set_unwritten(true);
  run(50s);
  entries.resize(written);
  start();
  run(8s);
  EXPECT_THAT(missed_since(kLongAgo), IsEmpty());
  expect_no_hole_in_the_sound();
}

TEST_P(TappedWithSound, GetsTheLastTwoMinutesOfALongAbsenceFromRelaysThatNoLongerFeedIt) {
  start();
  tap->set_relays({MiniFleet::address_of(1)});
  run(5s);
  tap.reset();
  run(250s);
  const Instant back = fleet.now();
  start_apart_from_the_viewer();
  tap->call_round(back);
  run(8s);
  EXPECT_THAT(missed_since(back - 2min), IsEmpty());
  EXPECT_EQ(tap->feeders(), 3U);
  const KnownIssue issue("lone-recorder", "missed_since");
  EXPECT_EQ(missed_since(kLongAgo).size(), 0U);
}

// The input's delay leaps and falls, recording goes off and on, the recorder restarts, and the leader is
// lost.
class TappedLate : public Tapped {
 protected:
  TappedLate() : Tapped(with_sound(steady_screen(400))) {}
};

INSTANTIATE_TEST_SUITE_P(Seed, TappedLate, testing::Range(1U, 13U), testing::PrintToStringParamName());

TEST_P(TappedLate, KeepsWhatWasMadeOnTheRecordAndNothingElse) {
  Random dice(GetParam());
  const auto up_to = [&](Duration most) { return Duration(dice.below(most.count())); };
  const Instant began = fleet.now();
  const RecordingClock clock = times.clock();
  std::map<Instant, Duration> delays{{kLongAgo, 0s}};
  for (Instant at = began; at < began + 90s; at += 4s + up_to(20s)) delays[at] = dice.below(3) * up_to(20s);
  const auto made_at = [&](Instant at) { return at - std::prev(delays.upper_bound(at))->second; };
  fleet.date_sources([&](Instant at) { return Made{made_at(at), made_at(at)}; });
  Pauses pauses;
  record(true, kAlways);
  for (Instant at = began + up_to(20s); at < began + 90s; at += 20s + up_to(20s)) {
    const Instant resumed = at + 2s + up_to(12s);
    pauses[pauses.size()] = {clock.at(at), clock.at(resumed)};
    switches[at] = false;
    switches[resumed - TakeSealer::kRunUp] = true;
  }
  const int takeover = static_cast<int>(dice.below(5));
  for (int life = 0; life < 6; ++life) {
    start();
    run(8s + up_to(6s));
    if (life == takeover) fleet.pause_encoder(1h, fleet.events(EventKind::kLed).back().event.count);
    run(3s);
    tap.reset();
    if (life < 5) run(up_to(5s));
  }

  // Whether all that was captured in a span was private, or all public. What has no mark may be a second
  // late.
  const auto is_all = [&](bool is_private, Instant from, Instant until) {
    for (Instant at = from; at <= until; at += 10ms) {
      const ArchiveWallTime date = clock.at(at - made_at(at) > kUnmarkedAge ? made_at(at) : at);
      if (is_off_the_record(pauses, Take::kUnsealed, date, date) != is_private) return false;
    }
    return true;
  };
  const auto capture_of = [&](ArchiveWallTime date) { return began + (date - clock.at(began)); };
  for (const ArchiveEntry& entry : entries)
    ASSERT_FALSE(is_all(true, capture_of(entry.received) - 50ms, capture_of(entry.received)));
  std::map<EntryKind, std::set<Instant>> played;
  for (const PlayedEntry& entry : play()) played[entry.kind].insert(capture_of(entry.received));
  int judged = 0;
  for (Instant at = began + 5s; at < fleet.now() - 1s; at += 100ms) {
    const auto has = [&](EntryKind kind, Duration within) {
      return played[kind].lower_bound(at - within) != played[kind].lower_bound(at + within);
    };
    if (!is_all(false, at - 200ms, at + 200ms)) continue;
    ++judged;
    ASSERT_TRUE(has(EntryKind::kSound, 40ms)) << to_seconds(at - began);
    // A checkpoint takes up to 3 s, and none is asked for in an absence.
    ASSERT_TRUE(has(EntryKind::kFrame, 300ms) || !is_all(false, at - 8s, at)) << to_seconds(at - began);
  }
  EXPECT_GT(judged, 200);
}

}  // namespace
}  // namespace holdfast
