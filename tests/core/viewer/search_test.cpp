// A search for a spare or for frames comes to an end.
#include "kits/known_kit/known_issue.h"
#include "spare_fixture.h"

namespace holdfast {
namespace {

using Searches = Watching;

TEST_F(Searches, KeepTheirPlaceInTheQueueAtADoor) {
  fleet.add_relay();
  fleet.run(2s);
  fleet.answers = [](const MiniFleet::Dial& /*dial*/) { return false; };
  fleet.add_viewer(1);
  fleet.run(25s);
  const auto is_queued = [](const MiniFleet::Dial& dial) {
    return dial.carrier == Carrier::kWebSocket && !dial.is_closed;
  };
  const MiniFleet::Dial first =
      *std::ranges::find(fleet.dials, Carrier::kWebSocket, &MiniFleet::Dial::carrier);
  ASSERT_TRUE(is_queued(first));
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kToViewer; };
  fleet.open(0, first.connection, 1, Carrier::kWebSocket);
  fleet.run(100ms);
  EXPECT_EQ(std::ranges::count_if(fleet.dials, is_queued), 1) << "the later ones would each cost a handshake";
}

// Only relay 5 says that it is ready, as when it has restarted in a fleet that is nearly full.
class UnevenFleet : public Watching {
 protected:
  UnevenFleet() {
    edit = [this](Packet& packet) {
      if (packet.hop != Hop::kToViewer) return true;
      rewrite<wire::WaitAck>(packet.bytes,
                             [&](wire::WaitAck& ack) { ack.ready = ready.contains(packet.from); });
      return true;
    };
    start(5);
    fleet.run(40s);
    settled_at = fleet.now();
  }

  std::size_t connections(std::size_t relay) { return fleet.relay(relay).status(fleet.now()).connections; }

  std::set<std::size_t> ready{5};
};

TEST_F(UnevenFleet, IsNotDialedForEver) {
  fleet.run(60s);
  EXPECT_EQ(dials(), 0U);
  EXPECT_EQ(connections(5), 1U);
  EXPECT_EQ(connections(2) + connections(3) + connections(4), 1U) << "its second spare";
}

TEST_F(UnevenFleet, IsSearchedAgainWhenTheReadySpareIsLost) {
  for (const std::size_t relay : {2, 3, 4}) {
    if (connections(relay) == 0) ready.insert(relay);
  }
  unreachable = {5};
  fleet.run(30s);
  EXPECT_TRUE(status().has_spare);
  for (const std::size_t relay : {2, 3, 4}) EXPECT_EQ(connections(relay), ready.count(relay)) << relay;
}

TEST_F(Searches, HoldFewConnectionsWhileTheEncoderIsDown) {
  start(16);
  fleet.run(30s);
  cut_off = {0};
  fleet.run(10s);
  std::size_t held_connections = 0;
  for (std::size_t relay = 1; relay <= 16; ++relay)
    held_connections += fleet.relay(relay).status(fleet.now()).connections;
  EXPECT_LE(held_connections, 6U);
}

TEST_F(Searches, ThinOutWhileTheEncoderStaysDownAndEndWhenItIsBack) {
  start(16);
  fleet.run(30s);
  cut_off = {0};
  fleet.run(130s);
  settled_at = fleet.now();
  fleet.run(40s);
  EXPECT_GE(dials(), 1U);
  EXPECT_LE(dials(), 50U);
  cut_off = {};
  fleet.run(4s);
  EXPECT_EQ(status().state, ViewerState::kLive);
}

// After a long stop, the encoder comes back and reaches only one relay.
template <std::size_t kRelays>
class OneRelayOf : public Watching {
 protected:
  Duration longest_search() {
    start(kRelays);
    fleet.run(30s);
    Duration longest{};
    for (std::size_t lucky = 1; lucky <= kRelays; ++lucky) {
      suffer(cut_off, {0}, 40s);
      for (std::size_t relay = 1; relay <= kRelays; ++relay) cut_off.insert(relay);
      cut_off.erase(lucky);
      const Instant back_at = fleet.now();
      while (status().state != ViewerState::kLive && fleet.now() < back_at + 15s) fleet.run(100ms);
      longest = std::max(longest, fleet.now() - back_at);
      cut_off = {};
      fleet.run(5s);
    }
    return longest;
  }
};

using OneRelayOfTen = OneRelayOf<10>;
using OneRelayOfSixteen = OneRelayOf<16>;

TEST_F(OneRelayOfTen, IsFoundBeforeTheViewerIsStuck) {
  EXPECT_LT(longest_search(), 10s);
}

TEST_F(OneRelayOfTen, IsFoundInTheTimeOfCheck6) {
  EXPECT_LE(longest_search(), 4100ms);
}

TEST_F(OneRelayOfTen, IsAwaitedWithNoDials) {
  start(10);
  cut_off = {0};
  fleet.run(15s);
  settled_at = fleet.now();
  fleet.run(40s);
  EXPECT_EQ(dials(), 0U);
}

TEST_F(OneRelayOfSixteen, IsFoundInTheTimeOfCheck6) {
  const Duration longest = longest_search();
  EXPECT_LT(longest, 10s) << "the viewer is stuck";
  const KnownIssue issue("slow-search", "longest");
  EXPECT_LE(longest, 4100ms);
}

TEST_F(Searches, FindRelaysThatRestartHoweverLongTheEncoderWasDown) {
  start(3);
  cut_off = {0};
  fleet.run(130s);
  for (int round = 0; round < 4; ++round) {
    unreachable = {1, 2, 3};
    fleet.run(1s);
    settled_at = fleet.now();
    fleet.run(1s);
    EXPECT_GE(dials(), 1U) << round;
    unreachable = {};
    fleet.run(1s);
  }
}

// Chromium doubles a new WebSocket's delay for each that has failed, divided by those that have opened.
TEST_F(Searches, ForARelayThatIsDownLeaveLaterWebSocketsQuick) {
  largest_datagram = 0;
  start(3);
  unreachable = {3};
  cut_off = {0};
  fleet.run(60s);
  const auto failed = std::ranges::count_if(fleet.dials, [&](const MiniFleet::Dial& dial) {
    return dial.at >= settled_at && dial.carrier == Carrier::kWebSocket && dial.relay == 3;
  });
  const std::size_t opened = dials(Carrier::kWebSocket) - failed;
  EXPECT_GE(failed, 20);
  EXPECT_LE(failed / (opened + 1), 8U);
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).connections + fleet.relay(2).status(fleet.now()).connections,
            2U);
}

}  // namespace
}  // namespace holdfast
