#include "core/viewer/failover/contact_book.h"
#include "spare_fixture.h"

namespace holdfast {
namespace {

using enum Carrier;
using Carriers = Watching;

TEST_F(Carriers, ChangeOnOneSeatWhenUdpStopsAndReturnsInAFullFleet) {
  start(1, {.max_viewers = 1});
  suffer(largest_datagram, std::size_t{0}, 5s);
  EXPECT_EQ(status().carrier, kWebSocket);
  EXPECT_EQ(status().state, ViewerState::kLive);
  settled_at = fleet.now();
  const std::uint32_t freezes = status().freezes;
  fleet.run(30s);
  EXPECT_EQ(status().carrier, kWebTransport);
  EXPECT_EQ(status().freezes, freezes);
  EXPECT_EQ(count(EventKind::kDemoted), 0U);
  EXPECT_EQ(dials(), 0U) << "its first connection was still there";
  EXPECT_EQ(fleet.events(EventKind::kAdmitted).size(), 1U);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Carriers, AreWebSocketAtTheHomeRelayWithASpareWhereUdpIsBlocked) {
  largest_datagram = 0;
  start(3);
  EXPECT_EQ(relay(), 1U);
  EXPECT_EQ(status().carrier, kWebSocket);
  EXPECT_LT(fleet.events(EventKind::kWelcomed).front().at - fleet.dials.front().at, 300ms);
  unreachable = {1};
  fleet.run(3s);
  EXPECT_EQ(status().freezes, 0U);
}

TEST_F(Carriers, TryWebTransportRarelyWhereUdpStaysBlocked) {
  largest_datagram = 0;
  start(3);
  settled_at = kLongAgo;
  fleet.run(290s);
  EXPECT_LE(dials(kWebTransport), 8U);
}

// For that long, and with that many handshakes. The old connection is the way back for the first 10 s.
class UdpIsDown : public Watching, public testing::WithParamInterface<std::pair<int, std::size_t>> {};

INSTANTIATE_TEST_SUITE_P(Seconds, UdpIsDown, testing::Values(std::pair(8, 0), std::pair(18, 1)));

TEST_P(UdpIsDown, AndOneWebTransportHandshakeIsKeptOpenAtMost) {
  const auto [seconds, handshakes] = GetParam();
  start(3);
  suffer(largest_datagram, std::size_t{0}, seconds * 1s);
  EXPECT_EQ(status().carrier, kWebSocket);
  EXPECT_EQ(dials(kWebTransport), handshakes);
  fleet.run(5s);
  EXPECT_EQ(status().carrier, kWebTransport);
}

TEST_F(Carriers, ChangeWithin500MillisecondsWhenUdpStopsAtEveryRelay) {
  start(3);
  suffer(largest_datagram, std::size_t{0}, 3s);
  EXPECT_EQ(status().carrier, kWebSocket);
  EXPECT_LE(status().longest_gap, 500ms);
  EXPECT_EQ(status().keys, 1U);
}

class AfterOutages : public Watching, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Count, AfterOutages, testing::Values(2, 4, 5, 6, 20));

TEST_P(AfterOutages, CarriersChangeWithin500MillisecondsWhenUdpStops) {
  start(3);
  std::size_t opened = 0;
  const auto answers = fleet.answers;
  fleet.answers = [&](const MiniFleet::Dial& dial) {
    opened += !is_offline && dial.carrier == kWebSocket ? 1 : 0;
    return answers(dial);
  };
  for (int round = 0; round < GetParam(); ++round) {
    suffer(is_offline, true, 1s);
    fleet.run(5s);
  }
  // Chromium doubles a new WebSocket's delay for each that has failed, divided by those that have opened.
  EXPECT_LE((dials(kWebSocket) - opened) / (opened + 1), 9U);
  settled_at = fleet.now();
  suffer(largest_datagram, std::size_t{0}, 3s);
  Duration longest_pause{};
  Instant shown_at = settled_at;
  for (const auto& event : fleet.events(EventKind::kDisplayed, settled_at))
    longest_pause = std::max(longest_pause, event.at - std::exchange(shown_at, event.at));
  EXPECT_LE(longest_pause, 500ms);
  EXPECT_EQ(status().state, ViewerState::kLive);
}

TEST_F(Carriers, AreWebTransportAgainAfterAnOutageWhereWebSocketIsBlocked) {
  fleet.answers = [this](const MiniFleet::Dial& dial) {
    return !is_offline && dial.carrier == kWebTransport;
  };
  start(3);
  suffer(is_offline, true, 20s);
  fleet.viewer(0).on_network_proven();
  fleet.run(5s);
  EXPECT_EQ(status().state, ViewerState::kLive);
}

TEST_F(Carriers, CostNoKeyWhenTheCountersConnectionStaysShutAfterAnOutage) {
  start(3);
  fleet.answers = [this](const MiniFleet::Dial& /*dial*/) { return deaf.empty(); };
  const ConnectionId shut = fleet.dials.front().connection;
  edit = [&](Packet& packet) { return packet.hop != Hop::kViewerToRelay || packet.connection != shut; };
  suffer(deaf, {1, 2, 3}, 2500ms);
  fleet.run(6s);
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Carriers, RaceAJoinsSlowWebTransportHandshake) {
  fleet.answers = [this](const MiniFleet::Dial& dial) { return dial.at > fleet.dials.front().at; };
  start(1);
  EXPECT_EQ(status().carrier, kWebTransport);
}

TEST_F(Carriers, RaceNoHandshakeForASecondAtARelayThatSaysItIsBusy) {
  fleet.add_relay();
  fleet.run(2s);
  largest_datagram = 0;
  fleet.add_viewer(1, true);
  fleet.run(950ms);
  EXPECT_EQ(dials(), 1U);
  fleet.run(1s);
  EXPECT_EQ(status().carrier, kWebSocket);
  EXPECT_EQ(status().state, ViewerState::kLive);
}

TEST_F(Carriers, TryWebTransportAgainAtOnceWhenAJoinsWebSocketOvertakesIt) {
  fleet.answers = [this](const MiniFleet::Dial& dial) { return dial.at > fleet.dials.front().at; };
  fleet.add_relay();
  fleet.run(2s);
  fleet.add_viewer(1);
  fleet.run(600ms);
  EXPECT_EQ(status().carrier, kWebTransport);
  EXPECT_EQ(dials(kWebTransport), 2U);
}

TEST_F(Carriers, AreWebSocketWhileLargeDatagramsVanish) {
  start(2);
  // Handshakes still finish, so only the probe keeps the viewer from going back.
  fleet.answers = [](const MiniFleet::Dial& /*dial*/) { return true; };
  largest_datagram = 1000;
  fleet.run(5s);
  EXPECT_EQ(status().carrier, kWebSocket);
  const std::uint32_t freezes = status().freezes;
  fleet.run(30s);
  EXPECT_EQ(status().carrier, kWebSocket);
  EXPECT_EQ(status().freezes, freezes);
}

TEST_F(Watching, ASpareOnTheSameHostGivesWayToOneOnAnother) {
  fleet.contact_of = [](std::size_t relay) { return (relay < 3 ? "a:" : "b:") + std::to_string(relay); };
  start(2);
  ASSERT_EQ(spare(), 2);
  fleet.add_relay(0, {.max_viewers = 100});
  fleet.run(30s);
  EXPECT_EQ(spare(), 3);
  EXPECT_EQ(dials(), 1);
}

TEST(Contacts, NameOneHostWhateverTheirPortsAndPins) {
  EXPECT_TRUE(is_same_host("a.example:443#x", "a.example:444#y:z"));
  EXPECT_TRUE(is_same_host("[::1]:443", "[::1]:444"));
  EXPECT_FALSE(is_same_host("[::1]:443", "[::2]:443"));
  EXPECT_FALSE(is_same_relay("a.example:443#x", "a.example:444#x"));
}

class ResetWebSockets : public Watching, public testing::WithParamInterface<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(Relays, ResetWebSockets, testing::Values(1, 3));

TEST_P(ResetWebSockets, CostNoKey) {
  largest_datagram = 0;
  start(GetParam());
  for (int reset = 0; reset < 3; ++reset) {
    for (const MiniFleet::Dial& dial : fleet.dials) {
      if (dial.carrier == kWebSocket && dial.relay == 1) fleet.close(0, dial.connection);
    }
    fleet.run(reset == 0 ? 1s : 9s);
  }
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
  EXPECT_EQ(count(EventKind::kDemoted), 0U);
}

TEST_F(Carriers, CostNoKeyWhenTheSparesAreResetJustBeforeTheSeat) {
  largest_datagram = 0;
  start(3);
  for (int round = 0; round < 6; ++round) {
    const std::size_t seat = relay();
    for (const bool is_seat : {false, true}) {
      for (const MiniFleet::Dial& dial : fleet.dials) {
        if (dial.carrier == kWebSocket && (dial.relay == seat) == is_seat) fleet.close(0, dial.connection);
      }
      fleet.run(5ms);
    }
    fleet.run(10s);
  }
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Carriers, CostNoKeyWhenEveryDialIsResetForAMoment) {
  largest_datagram = 0;
  start(8);
  for (int round = 0; round < 6; ++round) {
    const std::size_t seat = relay();
    unreachable = {seat};
    for (int step = 0; step < 90; ++step) {
      for (const MiniFleet::Dial& dial : fleet.dials) {
        if (dial.carrier != kWebSocket || dial.relay != seat) continue;
        fleet.close(0, dial.connection);
        fleet.viewer(0).on_closed(fleet.now(), dial.connection);
      }
      fleet.run(10ms);
    }
    unreachable = {};
    fleet.run(10s);
  }
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Carriers, ThatAreResetInAFullFleetBringNoRefusal) {
  largest_datagram = 0;
  start(2, {.max_viewers = 2});
  fleet.add_viewer(2);
  fleet.add_viewer(2);
  fleet.run(3s);
  fleet.add_viewer(1);
  fleet.run(3s);
  settled_at = fleet.now();
  const auto answers = std::exchange(fleet.answers, [](const MiniFleet::Dial& /*dial*/) { return false; });
  for (const MiniFleet::Dial& dial : fleet.dials) {
    if (dial.viewer == 0 && dial.carrier == kWebSocket && dial.relay == 1) fleet.close(0, dial.connection);
  }
  // The spare's answer comes before the new connection.
  fleet.run(100ms);
  fleet.answers = answers;
  fleet.run(5s);
  EXPECT_EQ(count(EventKind::kRefused), 0U);
  EXPECT_LE(status().longest_gap, 500ms);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Carriers, ThatAreResetForGoodLeaveNoMemberBehind) {
  largest_datagram = 0;
  start(1);
  is_offline = true;
  for (const MiniFleet::Dial& dial : fleet.dials) fleet.close(0, dial.connection);
  fleet.run(2s);
  EXPECT_EQ(count(EventKind::kReleased), 1U);
  EXPECT_EQ(count(EventKind::kDemoted), 1U);
}

}  // namespace
}  // namespace holdfast
