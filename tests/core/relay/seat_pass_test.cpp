// A viewer holds its own seat and no other, whatever it says on however many connections.
#include <gtest/gtest.h>

#include "core/relay/admission/passes.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// The relay still hears its leader, and its viewers still hear it.
bool keeps_frames_from_first_relay(Packet& packet) {
  return packet.hop != Hop::kServerToRelay || packet.to != 1 ||
         packet.bytes[sizeof(SessionId)] != wire::Piece::kType;
}

// Viewer 0 has the only seat of relay 1, and the test speaks for it on further connections.
class SeatPasses : public testing::Test {
 protected:
  static constexpr std::size_t kFull = 1;
  static constexpr std::size_t kRoomy = 2;

  SeatPasses() {
    fleet.add_relay(0, {.max_viewers = 1});
    fleet.add_relay(0, {.max_viewers = 100});
    fleet.add_viewer(kFull);
    fleet.run(8s);
    fleet.tamper = [this](Packet& packet) {
      if (packet.hop == Hop::kToViewer && raw(packet.connection) > kFirstConnection) {
        rewrite<wire::Notice>(packet.bytes, [&](const wire::Notice& notice) { newest_pass = notice.pass; });
      }
      return true;
    };
  }

  ConnectionId connect(std::size_t relay) {
    const ConnectionId connection{++numbers};
    fleet.open(0, connection, relay, Carrier::kWebTransport);
    return connection;
  }

  // Each hello names a new viewer.
  void say(ConnectionId connection, SeatPass pass, bool waits) {
    const std::uint64_t number = ++numbers;
    const wire::Hello hello{.stream = "lecture",
                            .viewer = ViewerId{number},
                            .sequence_base = number,
                            .pass = pass,
                            .waits = waits,
                            .report = {.number = number, .confirmed = {.epoch = status().epoch}}};
    fleet.send({.hop = Hop::kViewerToRelay, .connection = connection, .bytes = bytes_of(hello)});
  }

  // By taking seat after seat, with no goodbye.
  std::vector<SeatPass> collect_passes() {
    std::vector<SeatPass> passes;
    while (passes.size() < 50) {
      const ConnectionId connection = connect(kRoomy);
      say(connection, {}, false);
      fleet.run(30ms);
      EXPECT_EQ(newest_pass.holder, ViewerId{numbers});
      passes.push_back(newest_pass);
      fleet.close(0, connection);
    }
    fleet.run(kCounted);
    return passes;
  }

  EncoderStatus status() { return fleet.encoder().status(fleet.now()); }

  std::uint32_t held() {
    fleet.run(kCounted);
    return status().fleet.displaced;
  }

  static constexpr Duration kCounted = 300ms;
  static constexpr std::uint64_t kFirstConnection = 1'000'000;
  MiniFleet fleet{steady_screen(4000)};
  std::uint64_t numbers = kFirstConnection;
  SeatPass newest_pass;
};

TEST(SeatPass, IsGoodForNoOtherLecture) {
  RelayConfig config{.lecture = LectureId{1}, .unix_time = [] { return Duration{}; }};
  const SeatPass pass = Passes(config).issue(ViewerId{7});
  EXPECT_TRUE(Passes(config).is_valid(pass));
  config.lecture = LectureId{2};
  EXPECT_FALSE(Passes(config).is_valid(pass));
}

TEST_F(SeatPasses, ThatAreMadeUpHoldNothing) {
  for (const bool waits : {true, false}) {
    for (std::uint64_t id = 1; id < 50; ++id)
      say(connect(kFull), {ViewerId{id}, fleet.viewer(0).pass().proof}, waits);
  }
  EXPECT_EQ(held(), 0U);
}

TEST_F(SeatPasses, HoldOneSeatOnManyConnections) {
  for (int count = 0; count < 50; ++count) say(connect(kRoomy), fleet.viewer(0).pass(), true);
  EXPECT_LE(held(), 1U);
}

TEST_F(SeatPasses, AreNotMultipliedByTakingSeatAfterSeat) {
  collect_passes();
  EXPECT_EQ(held(), 0U);
}

TEST_F(SeatPasses, HoldOneSeatForOneConnection) {
  const std::vector<SeatPass> passes = collect_passes();
  const ConnectionId connection = connect(kFull);
  for (const SeatPass pass : passes) say(connection, pass, true);
  EXPECT_EQ(held(), 1U);
}

TEST_F(SeatPasses, HoldNothingForAConnectionThatHasClosed) {
  for (const SeatPass pass : collect_passes()) {
    const ConnectionId connection = connect(kFull);
    say(connection, pass, true);
    fleet.run(20ms);
    fleet.close(0, connection);
  }
  EXPECT_EQ(held(), 0U);
}

TEST_F(SeatPasses, ThatAreCopiedTakeNothingFromAPageThatRuns) {
  const Instant began = fleet.now();
  say(connect(kFull), fleet.viewer(0).pass(), false);
  EXPECT_EQ(held(), 0U);
  EXPECT_EQ(fleet.events(EventKind::kRedirected, began).size(), 1U);
  EXPECT_TRUE(fleet.events(EventKind::kReleased, began).empty());
}

TEST_F(SeatPasses, HoldOneSeatThoughShownAtEveryRelay) {
  std::vector<std::size_t> relays{kFull, kRoomy};
  while (relays.size() < 10)
    relays.push_back(fleet.add_relay(relays.size() % 2 * kRoomy, {.max_viewers = 1}));
  fleet.relay(kRoomy).set_cpu_budget({.seats = 1});
  fleet.run(8s);
  for (const std::size_t relay : relays) say(connect(relay), fleet.viewer(0).pass(), true);
  EXPECT_EQ(held(), 1U);

  // Nine seats are free, one at each relay. The first of those relays holds its own.
  for (const std::size_t relay : relays) fleet.add_viewer(relay);
  fleet.run(3s);
  EXPECT_EQ(status().fleet.free_seats, 1U);
  EXPECT_EQ(fleet.relay(kRoomy).status(fleet.now()).own.free_seats, 1U);
}

TEST_F(SeatPasses, HoldOneSeatEachThoughThereAreOverFour) {
  const std::vector<SeatPass> passes = collect_passes();
  std::vector<std::size_t> relays{kRoomy};
  while (relays.size() < 9) relays.push_back(fleet.add_relay(0, {.max_viewers = 1}));
  fleet.relay(kRoomy).set_cpu_budget({.seats = 1});
  fleet.run(8s);
  for (std::size_t at = 0; at < 5; ++at) say(connect(kFull), passes[at], true);
  ASSERT_EQ(held(), 5U);
  for (const std::size_t relay : relays) fleet.add_viewer(relay);
  fleet.run(3s);
  EXPECT_EQ(status().fleet.free_seats, 5U);
}

TEST_F(SeatPasses, HoldNoMoreThanTheirNumberAtRelaysThatRoundUp) {
  const std::vector<SeatPass> passes = collect_passes();
  const std::size_t other = fleet.add_relay(0, {.max_viewers = 2});
  fleet.relay(kRoomy).set_cpu_budget({.seats = 2});
  fleet.run(8s);
  for (std::size_t at = 0; at < 3; ++at) say(connect(kFull), passes[at], true);
  ASSERT_EQ(held(), 3U);
  for (const std::size_t relay : {other, other, kRoomy}) fleet.add_viewer(relay);
  fleet.run(3s);
  EXPECT_EQ(status().fleet.free_seats, 3U);
}

TEST_F(SeatPasses, ExpireUnlessTheirHolderGoesOnWatching) {
  const std::vector<SeatPass> passes = collect_passes();
  fleet.wall_clock_ahead = 15min;
  const ConnectionId early = connect(kFull);
  say(early, passes[0], true);
  EXPECT_EQ(held(), 1U);
  fleet.close(0, early);
  fleet.wall_clock_ahead = 30min;
  fleet.run(2s);
  say(connect(kFull), passes[1], true);
  EXPECT_EQ(held(), 0U);
  say(connect(kFull), fleet.viewer(0).pass(), true);
  EXPECT_EQ(held(), 1U);
}

TEST_F(SeatPasses, AreGoodAtARelayWhoseClockIsBehind) {
  fleet.wall_clock_ahead = 15min;
  const SeatPass pass = collect_passes().back();
  fleet.wall_clock_ahead = {};
  say(connect(kFull), pass, true);
  EXPECT_EQ(held(), 1U);
}

TEST_F(SeatPasses, OfOneWhoHasASeatBorrowNoneThatIsOwedToAnother) {
  const SeatPass other = collect_passes().front();
  fleet.relay(kRoomy).set_cpu_budget({.seats = 1});
  const ConnectionId waiting = connect(kFull);
  say(waiting, other, true);
  ASSERT_EQ(held(), 1U);
  const Instant began = fleet.now();
  fleet.tamper = keeps_frames_from_first_relay;
  fleet.run(500ms);
  EXPECT_TRUE(fleet.events(EventKind::kAdmitted, began).empty());
  fleet.close(0, waiting);
  fleet.run(500ms);
  EXPECT_FALSE(fleet.events(EventKind::kAdmitted, began).empty());
}

TEST_F(SeatPasses, OfOneWhoseRelayHasRestartedComeNoLaterThanThoseWhoWait) {
  const std::vector<SeatPass> passes = collect_passes();
  fleet.relay(kRoomy).set_cpu_budget({.seats = 1});
  say(connect(kFull), passes[0], true);
  ASSERT_EQ(held(), 1U);
  const Instant began = fleet.now();
  const wire::Hello hello{.stream = "lecture",
                          .viewer = ViewerId{++numbers},
                          .pass = passes[1],
                          .has_seat = true,
                          .stalled = true,
                          .report = {.number = 1, .settled = true}};
  fleet.send({.hop = Hop::kViewerToRelay, .connection = connect(kRoomy), .bytes = bytes_of(hello)});
  fleet.run(kCounted);
  EXPECT_EQ(fleet.events(EventKind::kAdmitted, began).size(), 1U);
}

TEST_F(SeatPasses, OfOneWhoHasASeatReserveNoSecond) {
  fleet.relay(kRoomy).set_cpu_budget({.seats = 0});
  const Instant began = fleet.now();
  fleet.tamper = keeps_frames_from_first_relay;
  fleet.run(300ms);
  EXPECT_EQ(held(), 0U);
  EXPECT_FALSE(fleet.events(EventKind::kTurnedAway, began).empty() &&
               fleet.events(EventKind::kRedirected, began).empty());
}

TEST(ASeatThatIsLent, IsWaitedForAndNotRefused) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay(0, {.max_viewers = 1});
  fleet.add_relay(0, {.max_viewers = 1});
  fleet.add_viewer(1);
  fleet.run(8s);
  fleet.tamper = keeps_frames_from_first_relay;
  fleet.run(400ms);
  ASSERT_EQ(fleet.encoder().status(fleet.now()).fleet.free_seats, 0U);
  const std::size_t newcomer = fleet.add_viewer(1);
  fleet.run(100ms);
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(2s);
  EXPECT_TRUE(fleet.events(EventKind::kRefused).empty());
  EXPECT_TRUE(fleet.viewer(newcomer).status(fleet.now()).seated);
}

// The new leader's first beat ends the silence well before its first frame ends the pause.
TEST(ATakeover, SeatsNoViewerAtItsSpare) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 3; ++count) fleet.add_viewer(fleet.add_relay());
  fleet.run(10s);
  const Instant began = fleet.now();
  fleet.slow_encoder(1, 80ms);
  fleet.tamper = [](Packet& packet) { return packet.hop > Hop::kServerToRelay || packet.from != 0; };
  while (!fleet.encoder(1).status(fleet.now()).leads && fleet.now() < began + 1s) fleet.run(5ms);
  ASSERT_TRUE(fleet.encoder(1).status(fleet.now()).leads);
  fleet.run(50ms);
  fleet.slow_encoder(1, 0ms);
  fleet.run(1s);
  EXPECT_EQ(fleet.events(EventKind::kAdmitted, began).size(), 0U);
}

TEST(ARelayWithNoSeats, RedirectsAndIsNeverOffered) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t voter = fleet.add_relay(0, {.max_viewers = 0});
  fleet.add_relay();
  fleet.add_relay();
  fleet.run(3s);
  fleet.add_viewer(voter);
  fleet.add_viewer(2);
  fleet.run(3s);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).state, ViewerState::kLive);
  fleet.run(10s);
  for (const MiniFleet::Dial& dial : fleet.dials) EXPECT_FALSE(dial.viewer == 1 && dial.relay == voter);
  EXPECT_EQ(fleet.relay(voter).status(fleet.now()).connections, 0U);
}

}  // namespace
}  // namespace holdfast
