// Two recorders on the real cores in simulated time, while recording goes off and on and hosts, disks and
// clocks fail. TAKES_SEEDS sets how many seeds run.
#include <gmock/gmock.h>

#include "core/encoder/production/take_sealer.h"
#include "kits/core_kit/mini_fleet.h"
#include "media/archive/archive_reader.h"
#include "media/archive/archive_writer.h"
#include "service/recorder/timekeeper.h"

namespace holdfast {
namespace {

constexpr Duration kStep = 5ms;
constexpr Duration kLecture = 100s;
constexpr Duration kSyncPeriod = 500ms;
constexpr std::size_t kFirstRecorder = 500;

// A recorder's core, with a model of its spool and its disk.
class SimulatedRecorder final : private ServerPort {
 public:
  SimulatedRecorder(MiniFleet& fleet, const Transcript& captions, std::uint32_t number)
      : fleet_(fleet), captions_(captions), number_(number) {}

  void start(std::uint64_t seed, Duration clock_error) {
    const ArchiveWallTime wall(1000h + fleet_.now().time_since_epoch() + clock_error);
    times_.emplace(fleet_.now(), wall, note_);
    tap_.emplace("lecture", number_, seed, static_cast<ServerPort&>(*this), [this](Taken taken) {
      if (const auto source = tap_->source_now(fleet_.now()))
        times_->follow_source(fleet_.now(), source->first, source->second);
      given.push_back(unsynced_.emplace_back(times_->date(std::move(taken))));
    });
    tap_->set_relays({MiniFleet::address_of(1), MiniFleet::address_of(2), MiniFleet::address_of(3)});
  }
  void cut_power() {
    tap_.reset();
    unsynced_.clear();
  }
  [[nodiscard]] bool runs() const { return tap_.has_value(); }

  void step() {
    const Instant now = fleet_.now();
    const std::vector<Packet> packets = std::exchange(inbox, {});
    if (!tap_) return;
    for (const Packet& packet : packets)
      tap_->on_message(now, MiniFleet::address_of(packet.from), packet.bytes);
    tap_->poll(now);
    if (now < next_sync_at_) return;
    next_sync_at_ = now + kSyncPeriod;
    tell(captions_.summary());
    tap_->set_unwritten(now < full_until);
    if (now < full_until || unsynced_.empty()) return;
    note_.bearings = times_->bearings();
    note_.until = std::max(note_.until, std::chrono::floor<std::chrono::seconds>(unsynced_.back().received));
    std::ranges::move(std::exchange(unsynced_, {}), std::back_inserter(disk));
  }

  std::vector<Packet> inbox;
  std::vector<ArchiveEntry> given;
  std::vector<ArchiveEntry> disk;
  Instant full_until = kLongAgo;

 private:
  void tell(const auto& message) {
    struct Inbox final : ServerPort {
      explicit Inbox(std::vector<Packet>& into) : packets(into) {}
      void send_to_server(const Address& /*to*/, ByteView head, ByteView /*body*/) override {
        packets.push_back({.from = 1, .bytes = Bytes(head.begin(), head.end())});
      }
      std::vector<Packet>& packets;
    } port(inbox);
    send_message(port, {}, {}, message);
  }

  void send_to_server(const Address& to, ByteView head, ByteView /*body*/) override {
    wire::dispatch<wire::TranscriptRequest>(Envelope::open(head).value().message, [&](const auto& request) {
      for (const wire::TranscriptPage& page : captions_.answer(fleet_.now(), request, 8, 1000)) tell(page);
    });
    fleet_.send({.hop = Hop::kServerToRelay,
                 .from = kFirstRecorder + number_,
                 .to = to.port,
                 .bytes = Bytes(head.begin(), head.end())});
  }

  MiniFleet& fleet_;
  const Transcript& captions_;
  std::uint32_t number_;
  RecordingNote note_;
  std::optional<Timekeeper> times_;
  std::optional<Tap> tap_;
  std::vector<ArchiveEntry> unsynced_;
  Instant next_sync_at_ = kLongAgo;
};

ScreenModel screen() {
  ScreenModel screen = steady_screen(100);
  screen.has_sound = true;
  return screen;
}

class Takes : public testing::TestWithParam<int> {
 protected:
  struct Switch {
    RecordSwitch order;
    Instant ordered_at;
    std::array<Instant, 2> told_at{kNever, kNever};  // each encoder's agent

    [[nodiscard]] bool is_on() const { return order.take != Take::kOffTheRecord; }
    [[nodiscard]] Instant confirmed_at() const { return std::max(told_at[0], told_at[1]); }
  };

  Takes() {
    for (int relay = 0; relay < 3; ++relay) fleet.add_relay();
    fleet.add_viewer(1);
    fleet.tamper = [this](const Packet& packet) { return carry(packet); };
    delays_ = {{kLongAgo, 0s}};
    for (Instant at = began + 10s; GetParam() % 2 == 0 && at < began + kLecture; at += 4s + up_to(30s)) {
      delays_[at] = dice_.below(2) * up_to(12s);
      story += "From " + std::to_string(to_seconds(at - began)) + " s the sender is " +
               std::to_string(delays_[at] / 1ms) + " ms late\n";
    }
    date_sources();
    order(GetParam() % 3 != 0);
    for (const std::size_t index : {0, 1}) tell(index);
    for (SimulatedRecorder& each : recorders) each.start(dice_.next(), 0s);
  }

  void play() {
    for (Instant at = began + 5s + up_to(20s); at < began + kLecture; at += 500ms + up_to(35s))
      agenda_.emplace(at, [this] { order(!switches.back().is_on()); });
    for (Instant at = began + 1s; at < began + kLecture; at += up_to(1s))
      agenda_.emplace(at, [this] { post_caption(); });
    for (Instant at = began + 6s + up_to(20s); at < began + kLecture; at += 12s + up_to(20s))
      agenda_.emplace(at, [this] { fail_a_host(); });
    for (SimulatedRecorder& each : recorders) plan_faults(each);
    for (; fleet.now() < began + kLecture + 20s; fleet.run(kStep)) {
      while (!agenda_.empty() && agenda_.begin()->first <= fleet.now())
        agenda_.extract(agenda_.begin()).mapped()();
      for (SimulatedRecorder& each : recorders) each.step();
      if (std::ranges::none_of(recorders, &SimulatedRecorder::runs)) unattended.insert(fleet.now());
    }
  }

  [[nodiscard]] Instant made_at(Instant captured) const {
    return captured - std::prev(delays_.upper_bound(captured))->second;
  }
  [[nodiscard]] const Switch& switch_at(Instant at) const {
    return *std::prev(
        std::ranges::upper_bound(switches.begin() + 1, switches.end(), at, {}, &Switch::ordered_at));
  }
  // From the confirmation of "off" until the order "on".
  [[nodiscard]] bool is_private(Instant at) const {
    const Switch& last = switch_at(at);
    return !last.is_on() && (at >= last.confirmed_at() || &last == switches.data());
  }
  // From the run-up after the confirmation of "on" until the order "off".
  [[nodiscard]] bool is_public(Instant at) const {
    const Switch& last = switch_at(at);
    return last.is_on() && (&last == switches.data() || at - TakeSealer::kRunUp >= last.confirmed_at());
  }
  // An encoder that has restarted knows only the last take, and an age is marked in steps.
  [[nodiscard]] bool is_owed(Instant captured) const {
    const Instant made = made_at(captured);
    const auto restart = restarts_.lower_bound(made - 100ms);
    return is_public(made - 100ms) && is_public(std::min(made + kUnmarkedAge, captured) + 100ms) &&
           (restart == restarts_.end() || *restart > captured || &switch_at(made) == &switch_at(captured));
  }

  MiniFleet fleet{screen(), 2};
  const Instant began = fleet.now();
  Transcript captions{1};
  std::array<SimulatedRecorder, 2> recorders{{{fleet, captions, 0}, {fleet, captions, 1}}};
  std::vector<Switch> switches;
  std::map<std::string, Instant> posted_at;
  std::set<Instant> unattended;  // no recorder ran
  std::set<Instant> host_faults;
  std::string story;

 private:
  void note(const std::string& what) {
    story += std::to_string(to_seconds(fleet.now() - began)) + " s: " + what + '\n';
  }
  Duration up_to(Duration most) { return Duration(dice_.below(most.count())); }
  void after(Duration wait, std::function<void()> work) {
    agenda_.emplace(fleet.now() + wait, std::move(work));
  }
  void date_sources() {
    fleet.date_sources([this](Instant at) { return Made{made_at(at), made_at(at)}; });
  }

  bool carry(const Packet& packet) {
    if (packet.hop != Hop::kServerToRelay) return true;
    if (packet.from % MiniFleet::kSecondEncoder == 0) {
      wire::dispatch<wire::Beacon>(Envelope::open(packet.bytes).value().message, [&](const auto& beacon) {
        const wire::StreamStatus& status = beacon.stream_status;
        if (status.run.epoch != Epoch{}) epoch_ = {status.run.epoch, fleet.now() - status.source_now};
      });
    }
    if (packet.to / 2 == kFirstRecorder / 2 && dice_.below(50) != 0)
      recorders.at(packet.to - kFirstRecorder).inbox.push_back(packet);
    return true;
  }

  void order(bool is_on) {
    note(is_on ? "on" : "off");
    const auto revision = static_cast<std::uint32_t>(switches.size() + 1);
    switches.push_back({{revision, is_on ? Take{revision + 1} : Take::kOffTheRecord}, fleet.now()});
    for (const std::size_t relay : {1, 2, 3})
      fleet.relay(relay).set_recording(is_on ? RecordingState::kKept : RecordingState::kOff);
    // One agent in five is cut off from control for a while.
    for (const std::size_t index : {0, 1})
      after(up_to(dice_.below(5) == 0 ? 8s : 1s), [=, this] { tell(index); });
  }
  void tell(std::size_t index) {
    if (fleet.now() < wakes_at_.at(index)) return after(100ms, [=, this] { tell(index); });
    note("encoder " + std::to_string(index) + " is told");
    Switch& last = switches.back();
    last.told_at.at(index) = std::min(last.told_at.at(index), fleet.now());
    give_duty(index);
  }
  void give_duty(std::size_t index) {
    auto known = std::ranges::find_if(switches.rbegin(), switches.rend(),
                                      [&](const Switch& each) { return each.told_at.at(index) != kNever; });
    RecordSwitch duty = known->order;
    duty.on_for = duty.revision == 1 ? kAlways : fleet.now() - known->told_at.at(index);
    fleet.encoder(index).set_record_switch(fleet.now(), duty);
  }

  void post_caption() {
    const std::string text = std::to_string(posted_at.size() + 1);
    posted_at[text] = fleet.now();
    captions.add(fleet.now(), {.id = posted_at.size(),
                               .epoch = wire::epoch_tag(epoch_.first),
                               .posted = fleet.now() - epoch_.second,
                               .text = text});
  }

  void fail_a_host() {
    host_faults.insert(fleet.now());
    const std::size_t index = dice_.below(2);
    if (const std::uint64_t kind = dice_.below(3); kind == 0) {
      const Duration span = up_to(6s);
      note("encoder " + std::to_string(index) + " stands for " + std::to_string(span / 1ms) + " ms");
      wakes_at_.at(index) = fleet.now() + span;
      fleet.pause_encoder(span, index);
    } else if (kind == 1) {
      note("encoder " + std::to_string(index) + " restarts");
      restarts_.insert(fleet.now());
      fleet.restart_encoder(screen(), index,
                            {.index = static_cast<std::uint32_t>(index),
                             .peer = MiniFleet::address_of((1 - index) * MiniFleet::kSecondEncoder),
                             .voters = {RelayId{1}, RelayId{2}}});
      date_sources();
      give_duty(index);
    } else {
      const std::size_t relay = 2 + index;
      note("relay " + std::to_string(relay) + " restarts");
      fleet.restart_relay(relay);
      fleet.relay(relay).set_recording(switches.back().is_on() ? RecordingState::kKept
                                                               : RecordingState::kOff);
    }
  }

  // Its disk fills, its power fails, or both. It comes back with a clock that may be an hour out.
  void plan_faults(SimulatedRecorder& recorder) {
    for (Instant at = began + 5s + up_to(30s); at < began + kLecture - 30s; at += 35s + up_to(20s)) {
      const std::uint64_t kind = dice_.below(3);
      if (kind != 0) agenda_.emplace(at, [&, until = at + up_to(25s)] { recorder.full_until = until; });
      if (kind == 1) continue;
      const Instant cut_at = at + up_to(10s);
      agenda_.emplace(cut_at, [&] {
        note("a recorder loses power");
        recorder.cut_power();
      });
      agenda_.emplace(cut_at + up_to(20s), [&] {
        note("a recorder starts");
        recorder.start(dice_.next(), up_to(2h) - 1h);
      });
    }
  }

  Random dice_{static_cast<std::uint64_t>(GetParam())};
  std::multimap<Instant, std::function<void()>> agenda_;
  std::map<Instant, Duration> delays_;  // of the sender, from each time on
  std::array<Instant, 2> wakes_at_{kLongAgo, kLongAgo};
  std::set<Instant> restarts_;
  std::pair<Epoch, Instant> epoch_;  // and when its clock began
};

class JudgedTakes : public Takes {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  // By the encoders' own records.
  void date_captures() {
    for (const auto& [at, event] : fleet.events(EventKind::kCaptured))
      pictures_[{event.epoch, event.frame}] = at - Duration(event.count);
    for (const auto& [at, event] : fleet.events(EventKind::kSounded))
      sounds_[{wire::epoch_tag(event.epoch), event.report, event.checksum}] = at - Duration(event.count);
  }

  void expect_nothing_private(const ArchiveEntry& entry) {
    const auto expect_on = [&](Instant at, const char* what) {
      ASSERT_FALSE(is_private(at)) << what << " of " << to_seconds(at - began) << " s";
    };
    if (entry.kind == EntryKind::kCaption) return expect_on(posted_at.at(entry.caption_text()), "a caption");
    if (entry.kind == EntryKind::kSound) return expect_on(made_at(sounds_.at(name_of_sound(entry))), "sound");
    const FrameHeader header = Frame::verify(entry.body).value().header();
    expect_on(made_at(pictures_.at({header.epoch, header.id})), "a picture");
    if (!is_key(header.kind)) expect_on(made_at(pictures_.at({header.epoch, header.reference})), "a change");
  }

  void expect_all_pictures() {
    for (const SimulatedRecorder& each : recorders) ArchiveWriter(folder_, LectureId{1}).write(each.disk);
    ArchiveReader reader({folder_});
    reader.read_to_end();
    // At a takeover both leaders may send one capture, and either will do.
    std::set<std::pair<Epoch, std::uint32_t>> played;
    while (const auto entry = reader.next()) {
      if (entry->frame) played.emplace(entry->frame->header().epoch, capture_of(entry->frame->header().id));
    }
    // A take's picture begins with a checkpoint, for which a recorder must be there to ask.
    constexpr Duration kCheckpointTakes = 4s;
    std::optional<Instant> asked_since;
    Instant last = began;
    for (const auto& [at, event] : fleet.events(EventKind::kDisplayed)) {
      const Instant captured = pictures_.at({event.epoch, event.frame});
      const bool has_begun = asked_since && *asked_since + kCheckpointTakes < captured;
      const bool is_another =
          &switch_at(made_at(std::exchange(last, captured))) != &switch_at(made_at(captured));
      if (!is_owed(captured) || is_another ||
          (!has_begun && (is_near(unattended, captured, 1s) || is_near(host_faults, captured, 1s)))) {
        asked_since.reset();
      } else if (has_begun && captured < began + kLecture) {
        ++judged;
        ASSERT_TRUE(played.contains({event.epoch, capture_of(event.frame)}))
            << "a picture of " << to_seconds(captured - began) << " s";
      } else if (!asked_since) {
        asked_since = captured;
      }
    }
  }

  void expect_all_sound_and_captions() {
    std::set<SoundName> kept;
    std::set<std::string> lines;
    for (const SimulatedRecorder& each : recorders) {
      for (const ArchiveEntry& entry : each.disk) {
        if (entry.kind == EntryKind::kSound) kept.emplace(entry.epoch, sound_number(entry.captured), 0);
        if (entry.kind == EntryKind::kCaption) lines.insert(entry.caption_text());
      }
    }
    for (const auto& [name, captured] : sounds_) {
      if (!is_owed(captured) || captured < began + 1s || captured > began + kLecture) continue;
      ++judged;
      ASSERT_TRUE(kept.contains({std::get<0>(name), std::get<1>(name), 0}))
          << "sound of " << to_seconds(captured - began) << " s";
    }
    for (const auto& [text, at] : posted_at) {
      if (!is_public(at - 100ms) || !is_public(at + 300ms)) continue;
      ++judged;
      ASSERT_TRUE(lines.contains(text)) << "a caption of " << to_seconds(at - began) << " s";
    }
  }

  int judged = 0;

 private:
  using SoundName = std::tuple<std::uint32_t, std::uint32_t, std::uint64_t>;

  static SoundName name_of_sound(const ArchiveEntry& entry) {
    return {entry.epoch, sound_number(entry.captured), sound_checksum(entry.body)};
  }
  static bool is_near(const std::set<Instant>& times, Instant at, Duration within) {
    return times.lower_bound(at - within) != times.lower_bound(at + within);
  }

  std::map<std::pair<Epoch, FrameId>, Instant> pictures_;
  std::map<SoundName, Instant> sounds_;
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("takes-test-" + std::to_string(getpid()));
};

int seeds() {
  const char* wanted = std::getenv("TAKES_SEEDS");
  return wanted == nullptr ? 12 : std::stoi(wanted);
}

INSTANTIATE_TEST_SUITE_P(Seed, JudgedTakes, testing::Range(1, seeds() + 1),
                         testing::PrintToStringParamName());

TEST_P(JudgedTakes, KeepAllThatWasOnTheRecordAndNothingElse) {
  play();
  SCOPED_TRACE(story);
  date_captures();
  for (const SimulatedRecorder& each : recorders) {
    for (const ArchiveEntry& entry : each.given) ASSERT_NO_FATAL_FAILURE(expect_nothing_private(entry));
  }
  expect_all_pictures();
  expect_all_sound_and_captions();
  EXPECT_GT(judged, 0);
  RecordProperty("judged", judged);
}

}  // namespace
}  // namespace holdfast
