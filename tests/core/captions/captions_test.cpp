#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <numeric>
#include <random>
#include <set>

#include "core/base/fleet_datagram.h"
#include "core/captions/caption_reader.h"
#include "core/captions/caption_servers.h"
#include "core/fleet/envelope.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

// Nodes 0 and 1 are the encoders. Relays 2 and 3 have both as parents, and relays 4 and 5 have those two.
constexpr std::uint16_t kServers = 6;
constexpr std::uint16_t kViewer = 100;

Address at(std::uint16_t node) {
  return {.port = node};
}

class Fleet {
 public:
  Fleet(std::uint64_t seed, double loss) : random_(seed), loss_(loss) {
    for (std::uint16_t node = 0; node < kServers; ++node) start(node);
  }

  void start(std::uint16_t node) { servers_[node] = std::make_unique<Server>(*this, node); }
  void kill(std::uint16_t node) { servers_.erase(node); }
  void seat(std::uint16_t viewer, std::uint16_t relay) { viewers_[viewer].relay = relay; }
  void post(std::uint16_t relay, std::uint64_t id, const std::string& text, std::uint64_t after = 0) {
    servers_.at(relay)->relay.post(now_, {.id = id, .after = after, .text = text});
  }
  // As a recorder does.
  void strike(std::uint16_t relay, const std::vector<std::uint64_t>& lines) {
    const wire::Writer message = wire::write(wire::CaptionStrike{lines});
    Bytes datagram(sizeof(SessionId));
    datagram.insert(datagram.end(), message.view().begin(), message.view().end());
    land({kServers, relay, datagram});
  }
  bool came_back(std::uint16_t relay, std::uint64_t id) { return servers_.at(relay)->relay.log().has(id); }
  const std::vector<std::string>& shown(std::uint16_t viewer) { return viewers_.at(viewer).shown; }
  void open_transcript(std::uint16_t viewer) { viewers_.at(viewer).reader.want_transcript(true); }
  std::set<std::string> transcript(std::uint16_t viewer) {
    Student& student = viewers_.at(viewer);
    for (const wire::CaptionLine& line : student.reader.take_transcript(now_)) {
      if (line.text.empty()) {
        student.transcript.erase(student.texts[line.id]);
      } else {
        EXPECT_TRUE(student.transcript.insert(student.texts[line.id] = line.text).second);
      }
    }
    return student.transcript;
  }

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += 5ms) {
      while (!flights_.empty() && flights_.begin()->first <= now_)
        land(flights_.extract(flights_.begin()).mapped());
      for (const auto& [node, server] : servers_) {
        if (node < 2) server->encoder.announce(now_, std::array{at(2), at(3), at(node ^ 1U)});
        if (node >= 2) server->relay.poll(now_);
      }
    }
  }

  void heal() { is_cut = nullptr; }
  // Sends again what servers have sent each other so far.
  void replay() {
    for (const Flight& flight : recorded_) flights_.emplace(now_ += 1ms, flight);
  }

  std::function<bool(std::uint16_t from, std::uint16_t to)> is_cut;
  std::size_t datagrams = 0;
  std::size_t most_upward = 0;  // from one relay to one server, in any second

 private:
  struct Server final : RelayCaptions::Host {
    Server(Fleet& own_fleet, std::uint16_t own_node)
        : fleet(own_fleet), node(own_node), encoder(fleet.random_(), *this), relay(fleet.random_(), *this) {}

    void send_to_server(const Address& to, ByteView head, ByteView body) override {
      Bytes datagram(head.begin(), head.end());
      datagram.insert(datagram.end(), body.begin(), body.end());
      fleet.send(node, to.port, datagram);
    }
    void send_upward(const Address& to, ByteView message) override {
      EXPECT_LE(kFleetIdsBytes + message.size(), 256U);
      std::vector<Instant>& times = upward[to.port];
      times.push_back(fleet.now_);
      std::erase_if(times, [&](Instant time) { return time <= fleet.now_ - 1s; });
      fleet.most_upward = std::max(fleet.most_upward, times.size());
      send_in_session(*this, to, {}, message);
    }
    void send_to_viewer(ConnectionId connection, ByteView message) override {
      fleet.send(node, static_cast<std::uint16_t>(raw(connection)), message);
    }
    std::vector<Address> encoders() override { return {at(0), at(1)}; }
    std::vector<Address> children() override {
      return node < 2   ? std::vector{at(2), at(3)}
             : node < 4 ? std::vector{at(4), at(5)}
                        : std::vector<Address>{};
    }
    std::vector<ConnectionId> seats() override {
      std::vector<ConnectionId> seated;
      for (const auto& [id, viewer] : fleet.viewers_) {
        if (viewer.relay == node) seated.push_back(ConnectionId{id});
      }
      return seated;
    }

    Fleet& fleet;
    std::uint16_t node;
    EncoderCaptions encoder;
    RelayCaptions relay;
    std::map<std::uint16_t, std::vector<Instant>> upward;
  };
  struct Student {
    std::uint16_t relay = 0;
    CaptionReader reader;
    std::vector<std::string> shown;
    std::set<std::string> transcript;
    std::map<std::uint64_t, std::string> texts;
  };
  struct Flight {
    std::uint16_t from = 0;
    std::uint16_t to = 0;
    Bytes bytes;
  };

  // Each of two copies may be lost, and may overtake others.
  void send(std::uint16_t from, std::uint16_t to, ByteView bytes) {
    ++datagrams;
    EXPECT_LE(bytes.size(), kMaxMessageBytes);
    if (is_cut && is_cut(from, to)) return;
    if (from < kViewer && to < kViewer) recorded_.push_back({from, to, {bytes.begin(), bytes.end()}});
    for (const double chance : {1 - loss_, 0.05}) {
      if (std::bernoulli_distribution(chance)(random_))
        flights_.emplace(now_ + 1ms * (random_() % 150), Flight{from, to, {bytes.begin(), bytes.end()}});
    }
  }

  void land(const Flight& flight) {
    if (flight.to >= kViewer) {
      Student& viewer = viewers_.at(flight.to);
      wire::dispatch<wire::Captions>(flight.bytes, [&](const wire::Captions& captions) {
        const auto [lines, request] = viewer.reader.on_captions(now_, captions);
        for (const wire::CaptionLine& line : lines) viewer.shown.push_back(line.text);
        if (request) send(flight.to, flight.from, wire::write(*request).view());
      });
      wire::dispatch<wire::TranscriptSummary, wire::TranscriptPage>(flight.bytes, [&](const auto& part) {
        if (const auto request = viewer.reader.on_transcript(now_, part))
          send(flight.to, flight.from, wire::write(*request).view());
      });
    } else if (servers_.contains(flight.to)) {
      Server& server = *servers_.at(flight.to);
      EXPECT_TRUE(flight.to < 2 ? server.encoder.on_server_message(now_, at(flight.from), flight.bytes)
                  : flight.from < kViewer
                      ? server.relay.on_server_message(now_, at(flight.from), flight.bytes)
                      : server.relay.on_viewer_message(now_, ConnectionId{flight.from}, flight.bytes));
    }
  }

  std::mt19937_64 random_;
  double loss_;
  Instant now_{1000s};
  std::map<std::uint16_t, std::unique_ptr<Server>> servers_;
  std::map<std::uint16_t, Student> viewers_;
  std::multimap<Instant, Flight> flights_;
  std::vector<Flight> recorded_;
};

std::string text_of(std::uint64_t id) {
  return std::to_string(id) + std::string(id * 37 % 179, '.');
}

TEST(Captions, NothingIsSentBeforeTheFirstLineAndOnlySummariesAfterTheLastHasExpired) {
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 4);
  fleet.run(5s);
  EXPECT_EQ(fleet.datagrams, 0U);
  fleet.post(4, 1, "hello");
  fleet.run(kCaptionLife + 2s);
  fleet.datagrams = 0;
  fleet.seat(kViewer + 1, 4);
  fleet.run(5s);
  // One a second on each of the ten links between servers, and to each viewer.
  EXPECT_EQ(fleet.datagrams, 5U * (10 + 2));
  EXPECT_EQ(fleet.shown(kViewer), std::vector<std::string>{"hello"});
  EXPECT_TRUE(fleet.shown(kViewer + 1).empty());
}

// Like `holdfast caption`, the poster names the line before, goes on once a line has come back, and repeats
// it if its relay dies. Unlike the command, it changes its relay with every line, and so do the viewers.
TEST(Captions, EveryViewerGetsEachLineOnceAndInOrderWhicheverServerRestarts) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Fleet fleet(seed, 0.2);
    std::mt19937_64 dice(seed);
    const auto any_relay_but = [&](std::uint16_t dead) {
      const auto relay = static_cast<std::uint16_t>(2 + dice() % 4);
      return relay == dead ? static_cast<std::uint16_t>(relay ^ 1U) : relay;
    };
    const auto victim = static_cast<std::uint16_t>(seed % kServers);
    std::vector<std::string> posted;
    for (std::uint64_t id = 1; id < 30; ++id) {
      const std::uint16_t dead = id % 10 >= 3 && id % 10 < 7 ? victim : kServers;
      if (id % 10 == 7) fleet.start(victim);
      for (std::uint16_t viewer = 0; viewer < 4; ++viewer) fleet.seat(kViewer + viewer, any_relay_but(dead));
      posted.push_back(text_of(id));
      if (id % 10 == 3) {
        fleet.post(victim < 2 ? 2 : victim, id, posted.back(), id - 1);
        fleet.run(1ms * (dice() % 300));
        fleet.kill(victim);
      }
      const std::uint16_t relay = any_relay_but(dead);
      fleet.post(relay, id, posted.back(), id - 1);
      for (int turns = 0; turns < 1000 && !fleet.came_back(relay, id); ++turns) fleet.run(10ms);
    }
    fleet.seat(kViewer + 4, 5);
    fleet.run(10s);
    for (std::uint16_t viewer = 0; viewer < 5; ++viewer) EXPECT_EQ(fleet.shown(kViewer + viewer), posted);
    EXPECT_LE(fleet.most_upward, 15U);
  }
}

TEST(Captions, ABurstAtOneRelayKeepsItsOrderThroughARestartOfTheOnlyEncoder) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Fleet fleet(seed, 0.2);
    fleet.kill(1);
    fleet.seat(kViewer, 5);
    std::vector<std::string> posted;
    for (std::uint64_t id = 1; id < 40; ++id) {
      if (id == 15) fleet.kill(0);
      if (id == 30) fleet.start(0);
      fleet.post(2, id, posted.emplace_back(text_of(id)));
      fleet.run(100ms);
    }
    fleet.run(30s);
    EXPECT_EQ(fleet.shown(kViewer), posted);
  }
}

TEST(Captions, ALineThatAnEncoderTookJustBeforeItRestartedIsSentAgainUnasked) {
  Fleet fleet(1, 0);
  for (const std::uint16_t node : {1, 2, 3}) fleet.kill(node);
  fleet.seat(kViewer, 4);
  fleet.post(4, 1, "hello");
  fleet.run(2s);
  for (const std::uint16_t node : {0, 2}) fleet.start(node);
  fleet.run(3s);
  EXPECT_EQ(fleet.shown(kViewer), std::vector<std::string>{"hello"});
}

TEST(Captions, ALineWaitsForTheOneBeforeItButNotForEver) {
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 4);
  fleet.post(2, 2, "two", 1);
  fleet.run(1s);
  fleet.post(3, 3, "three");
  fleet.run(1s);
  fleet.post(3, 1, "one", 99);
  fleet.run(2s);
  EXPECT_TRUE(fleet.shown(kViewer).empty());
  fleet.run(5s);
  EXPECT_EQ(fleet.shown(kViewer), (std::vector<std::string>{"one", "two", "three"}));
}

using Lines = std::vector<std::string>;

TEST(Captions, LinesThatNameEachOtherAreShownAtOnceAndHoldUpNoOthers) {
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 4);
  fleet.post(2, 2, "two", 1);
  fleet.run(1s);
  fleet.post(2, 1, "one", 2);
  fleet.post(2, 3, "three", 2);
  fleet.run(2s);
  EXPECT_EQ(fleet.shown(kViewer), (Lines{"one", "two", "three"}));
}

TEST(Captions, APostThatIsRepeatedAfterItHasExpiredGetsThrough) {
  Fleet fleet(1, 0);
  for (const std::uint16_t encoder : {0, 1}) fleet.kill(encoder);
  fleet.seat(kViewer, 4);
  fleet.post(2, 1, "hello");
  fleet.run(62s);
  fleet.start(0);
  fleet.post(2, 1, "hello");
  fleet.run(2s);
  EXPECT_EQ(fleet.shown(kViewer), Lines{"hello"});
}

TEST(Captions, ARepeatAtARestartedRelayComesBackHoweverOldAndIsShownOnce) {
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 4);
  fleet.post(2, 1, "hello");
  fleet.run(kCaptionLife + 2s);
  fleet.start(2);
  fleet.post(2, 1, "hello");
  fleet.run(3s);
  EXPECT_TRUE(fleet.came_back(2, 1));
  EXPECT_EQ(fleet.shown(kViewer), Lines{"hello"});
}

TEST(Captions, ARelayThatWasCutOffAddsNoLinesBeforeOneThatWasShown) {
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 4);
  fleet.is_cut = [](auto from, auto /*to*/) { return from == 5; };
  fleet.post(5, 1, "one");
  fleet.post(5, 2, "two", 1);
  fleet.run(1s);
  fleet.post(2, 3, "three", 2);
  fleet.run(8s);
  fleet.heal();
  fleet.run(2s);
  fleet.post(5, 4, "four", 3);
  fleet.run(2s);
  EXPECT_EQ(fleet.shown(kViewer), (Lines{"three", "four"}));
  EXPECT_FALSE(fleet.came_back(5, 2));
}

TEST(Captions, AViewerWaitsForAMissingLineFromWhenItGetsTheNext) {
  CaptionReader reader;
  const Instant now{1000s};
  EXPECT_TRUE(reader.on_captions(now, {.log = 1, .end = 1, .lines = {{.id = 2, .after = 1, .age = 8s}}})
                  .lines.empty());
  const auto lines =
      reader.on_captions(now + 1s, {.log = 2, .end = 1, .lines = {{.id = 1, .age = 10s}}}).lines;
  ASSERT_EQ(lines.size(), 2U);
  EXPECT_EQ(lines[0].id, 1U);
}

// One side is encoder 0 with relays 2 and 4, and the other has the odd numbers.
bool crosses_split(std::uint16_t from, std::uint16_t to) {
  return from < kViewer && to < kViewer && from % 2 != to % 2;
}

TEST(Captions, LinesCrossASplitIfTheEncodersHearEachOther) {
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 5);
  fleet.is_cut = [](auto from, auto to) { return crosses_split(from, to) && from + to != 1; };
  fleet.post(4, 1, "hello");
  fleet.run(3s);
  EXPECT_EQ(fleet.shown(kViewer), Lines{"hello"});
}

TEST(Captions, AViewerOrASideThatWasCutOffForMinutesGetsEveryLine) {
  Fleet fleet(1, 0.1);
  fleet.seat(kViewer, 4);
  fleet.seat(kViewer + 1, 5);
  fleet.is_cut = [](auto from, auto to) { return crosses_split(from, to) || to == kViewer; };
  Lines posted;
  for (std::uint64_t id = 1; id < 100; ++id) {
    if (id == 90) fleet.heal();
    fleet.post(4, id, posted.emplace_back(text_of(id)), id - 1);
    fleet.run(3s);
  }
  EXPECT_EQ(fleet.shown(kViewer), posted);
  EXPECT_EQ(fleet.shown(kViewer + 1), posted);
}

// Posts a line every 3 s.
std::set<std::string> lecture(Fleet& fleet, std::uint64_t lines) {
  std::set<std::string> posted;
  for (std::uint64_t id = 1; id <= lines; ++id) {
    fleet.post(4, id, *posted.insert(text_of(id).substr(0, wire::kMaxCaptionBytes)).first, id - 1);
    fleet.run(3s);
  }
  return posted;
}

TEST(Transcript, AViewerThatWasCutOffForAnHourReadsEveryLineAndGetsTheLiveOnesMeanwhile) {
  Fleet fleet(1, 0.08);
  fleet.seat(kViewer, 4);
  fleet.is_cut = [](auto /*from*/, auto to) { return to == kViewer; };
  std::set<std::string> posted = lecture(fleet, 1200);
  fleet.heal();
  fleet.run(5s);
  EXPECT_LE(fleet.transcript(kViewer).size(), 100U) << "nobody has asked for it yet";
  fleet.open_transcript(kViewer);
  fleet.run(1s);
  fleet.post(4, 2000, *posted.insert("live").first, 1200);
  fleet.run(1s);
  EXPECT_EQ(fleet.shown(kViewer).back(), "live");
  fleet.run(20s);
  EXPECT_EQ(fleet.transcript(kViewer), posted);
}

TEST(Transcript, OutlastsARestartOfEveryServerInTurn) {
  Fleet fleet(2, 0.08);
  const std::set<std::string> posted = lecture(fleet, 300);
  fleet.run(kCaptionLife);
  for (std::uint16_t node = 0; node < kServers; ++node) {
    fleet.start(node);
    fleet.run(15s);
  }
  fleet.seat(kViewer, 5);
  fleet.open_transcript(kViewer);
  fleet.run(10s);
  EXPECT_EQ(fleet.transcript(kViewer), posted);
}

TEST(Transcript, ALoneEncoderThatRestartsGetsItBackFromTheRelaysWithinTheirLimits) {
  Fleet fleet(3, 0.08);
  fleet.kill(1);
  std::set<std::string> posted = lecture(fleet, 150);
  fleet.start(0);
  fleet.post(4, 2000, *posted.insert("next").first, 150);
  fleet.run(4min);
  EXPECT_LE(fleet.most_upward, 15U);
  for (std::uint16_t relay = 2; relay < kServers; ++relay) fleet.start(relay);
  fleet.seat(kViewer, 5);
  fleet.open_transcript(kViewer);
  fleet.run(20s);
  EXPECT_EQ(fleet.transcript(kViewer), posted);
}

TEST(Transcript, LosesTheLinesThatAreStruckOutAtOneRelayAndNoRestartBringsThemBack) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Fleet fleet(seed, 0.08);
    fleet.seat(kViewer, 5);
    fleet.open_transcript(kViewer);
    std::set<std::string> kept = lecture(fleet, 80);
    fleet.run(5s);
    ASSERT_EQ(fleet.transcript(kViewer), kept);
    std::vector<std::uint64_t> cut(40);
    std::iota(cut.begin(), cut.end(), 41);
    for (const std::uint64_t id : cut)
      ASSERT_EQ(kept.erase(text_of(id).substr(0, wire::kMaxCaptionBytes)), 1U);
    const auto expect_only_the_rest = [&](std::uint16_t newcomer, std::uint16_t relay) {
      fleet.seat(newcomer, relay);
      fleet.open_transcript(newcomer);
      fleet.run(10s);
      EXPECT_EQ(fleet.transcript(newcomer), kept) << seed;
      EXPECT_GT(fleet.shown(newcomer).size(), cut.size());
      for (const std::string& text : fleet.shown(newcomer)) EXPECT_TRUE(text.empty() || kept.contains(text));
    };
    fleet.strike(4, cut);
    expect_only_the_rest(kViewer + 1, 4);
    fleet.run(1min);
    EXPECT_EQ(fleet.transcript(kViewer), kept) << "a page that is open";
    for (std::uint16_t relay = 2; relay < kServers; ++relay) fleet.start(relay);
    expect_only_the_rest(kViewer + 2, 5);
    EXPECT_LE(fleet.most_upward, 15U);
  }
}

TEST(Transcript, TakesNoPageThatWasMeantForAnotherAndNoMoreThanItsLimit) {
  const Instant now{1000s};
  Transcript whole(1);
  for (std::uint64_t id = 1; id <= Transcript::kMostLines + 1; ++id) whole.add(now, {.id = id});
  EXPECT_EQ(whole.size(), Transcript::kMostLines);
  Transcript asker(2);
  Transcript restarted(3);
  const wire::TranscriptPage page =
      whole.answer(now, asker.on_message(now, whole.summary()).value(), 1, kMaxMessageBytes).at(0);
  restarted.on_message(now, whole.summary());
  for (Transcript* each : {&asker, &restarted}) each->on_message(now, page);
  EXPECT_EQ(asker.size(), wire::Captions::kMaxLines);
  EXPECT_EQ(restarted.size(), 0U);
}

TEST(Captions, LinesThatWerePostedToTwoSidesOfASplitKeepTheirOrder) {
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 5);
  fleet.is_cut = crosses_split;
  fleet.post(4, 1, "one");
  fleet.run(1s);
  fleet.post(5, 2, "two", 1);
  fleet.run(10s);
  fleet.heal();
  fleet.run(3s);
  fleet.post(4, 3, "three", 2);
  fleet.run(1s);
  EXPECT_EQ(fleet.shown(kViewer), (Lines{"two", "three"}));
  EXPECT_EQ(fleet.transcript(kViewer), (std::set<std::string>{"one", "two", "three"}));
}

TEST(Captions, LinesThatWerePostedToTwoSidesOfASplitAreAllShown) {
  const KnownIssue issue("overtaken-caption", "only the later line is shown");
  Fleet fleet(1, 0);
  fleet.seat(kViewer, 5);
  fleet.is_cut = crosses_split;
  fleet.post(4, 1, "one");
  fleet.run(1s);
  fleet.post(5, 2, "two", 1);
  fleet.run(10s);
  fleet.heal();
  fleet.run(3s);
  ASSERT_NE(fleet.shown(kViewer), Lines{"two"}) << "only the later line is shown";
  EXPECT_EQ(fleet.shown(kViewer), (Lines{"one", "two"}));
}

TEST(Captions, AViewerTellsALateLineByTheSourcesClockAndNotByAnAgeThatHasWaited) {
  CaptionReader reader;
  std::uint32_t count = 0;
  const auto shows = [&](const wire::CaptionLine& line) {
    ++count;
    return !reader.on_captions(Instant(100s), {.first = count - 1, .end = count, .lines = {line}})
                .lines.empty();
  };
  EXPECT_TRUE(shows({.id = 1, .epoch = 1, .posted = 20s}));
  EXPECT_TRUE(shows({.id = 2, .after = 1, .epoch = 1, .posted = 21s, .age = 7s}));
  EXPECT_FALSE(shows({.id = 3, .epoch = 1, .posted = 10s, .age = 18s}));
}

TEST(Captions, ALineThatHasWaitedInASocketIsDatedAgainByOneThatHasNot) {
  const Instant woke(100s);
  const wire::Captions stale{.end = 1, .lines = {{.id = 1, .epoch = 1, .posted = 10s}}};
  const wire::Captions fresh{
      .first = 1, .end = 2, .lines = {{.id = 2, .epoch = 1, .posted = 14s, .age = 1s}}};
  CaptionLog log(1);
  Transcript transcript(1);
  for (const wire::Captions& message : {stale, fresh}) {
    log.take(woke, message);
    transcript.add(woke, message.lines.at(0));
  }
  EXPECT_EQ(log.read(woke, 0).lines.at(0).age, 5s);
  EXPECT_EQ(transcript.line(woke, 0).age, 5s);
}

TEST(Captions, ServersThatHaveRestartedPassOnNoRecordedLine) {
  Fleet fleet(1, 0);
  fleet.post(4, 1, "last week's line");
  fleet.run(3s);
  for (std::uint16_t node = 0; node < kServers; ++node) fleet.start(node);
  fleet.seat(kViewer, 4);
  fleet.replay();
  fleet.post(4, 2, "today's line");
  fleet.run(5s);
  EXPECT_EQ(fleet.shown(kViewer), Lines{"today's line"});
}

TEST(Captions, AViewerGetsTenAnswersASecondAndItsFloodIsLeftToTheCore) {
  struct Host final : RelayCaptions::Host {
    void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
    void send_upward(const Address& /*to*/, ByteView /*message*/) override {}
    void send_to_viewer(ConnectionId /*connection*/, ByteView /*message*/) override { ++answers; }
    std::vector<Address> encoders() override { return {}; }
    std::vector<Address> children() override { return {}; }
    std::vector<ConnectionId> seats() override { return {}; }
    int answers = 0;
  } host;
  RelayCaptions relay(7, host);
  const Instant now{1000s};
  relay.log().add(now, {.id = 1, .text = "hello"});
  const wire::Writer request = wire::write(wire::CaptionRequest{.log = 7});
  for (int count = 0; count < 500; ++count) ASSERT_TRUE(relay.on_viewer_message(now, {}, request.view()));
  EXPECT_FALSE(relay.on_viewer_message(now, {}, request.view()));
  EXPECT_EQ(host.answers, 10);

  const wire::Captions forged{.end = 1, .lines = {{.id = 2, .text = "class is cancelled"}}};
  EXPECT_FALSE(relay.on_viewer_message(now + 1s, {}, wire::write(forged).view()));
  EXPECT_FALSE(relay.log().has(2));
}

}  // namespace
}  // namespace holdfast
