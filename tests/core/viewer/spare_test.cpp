#include "kits/known_kit/known_issue.h"
#include "spare_fixture.h"

namespace holdfast {
namespace {

using Spare = Watching;

TEST_F(Spare, WaitsOnTwoOtherRelaysAndTakesNoSeat) {
  start(5);
  fleet.run(20s);
  EXPECT_TRUE(status().has_spare);
  ASSERT_EQ(fleet.dials.size(), 3U);
  EXPECT_EQ(std::set({fleet.dials[0].relay, fleet.dials[1].relay, fleet.dials[2].relay}).size(), 3U);
  EXPECT_EQ(fleet.events(EventKind::kAdmitted).size(), 1U);
}

TEST_F(Spare, OfOneRelaysViewersIsSpreadOverTheOthers) {
  start(5);
  for (int count = 0; count < 40; ++count) fleet.add_viewer(1);
  fleet.run(2s);
  for (std::size_t other = 2; other <= 5; ++other)
    EXPECT_GE(fleet.relay(other).status(fleet.now()).connections, 4U);
}

TEST_F(Spare, HidesALostRelayAndEarnsMembershipWithOneKey) {
  start(3);
  unreachable = {1};
  fleet.run(6s);
  EXPECT_EQ(status().freezes, 0U);
  EXPECT_NE(relay(), 1U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 2U);
  EXPECT_TRUE(status().has_spare);
}

TEST_F(Spare, ThatIsFullIsNamedUntilAFailingRelayGivesALivePicture) {
  start(2, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.run(3s);
  bool is_slow = true;
  edit = [&](Packet& packet) {
    if (!is_slow || packet.from != 1 || packet.bytes[0] != wire::Piece::kType) return true;
    fleet.send(packet, 1100ms);
    return false;
  };
  fleet.run(9s);
  EXPECT_EQ(status().state, ViewerState::kStranded);
  EXPECT_TRUE(status().seated);
  EXPECT_EQ(count(EventKind::kRefused), 0U);
  is_slow = false;
  fleet.run(5s);
  EXPECT_EQ(status().state, ViewerState::kLive);
}

TEST_F(Spare, ThatSendsTheViewerBackToItsOwnSlowRelayHasNoRoom) {
  start(2, {.max_viewers = 2});
  fleet.add_viewer(2);
  fleet.add_viewer(2);
  fleet.run(3s);
  edit = [&](Packet& packet) {
    if (packet.from != 1 || packet.bytes[0] != wire::Piece::kType) return true;
    fleet.send(packet, 1100ms);
    return false;
  };
  fleet.run(9s);
  EXPECT_GT(count(EventKind::kRedirected), 1U);
  EXPECT_EQ(status().state, ViewerState::kStranded);
}

TEST_F(Spare, HidesARelayThatNoLongerHearsTheViewer) {
  start(3);
  deaf = {1};
  fleet.run(6s);
  EXPECT_EQ(status().freezes, 0U);
  EXPECT_NE(relay(), 1U);
}

TEST_F(Spare, HidesARelayThatAnswersAndSendsNoFrames) {
  start(3);
  edit = [](Packet& packet) { return packet.from != 1 || packet.bytes[0] != wire::Piece::kType; };
  fleet.run(4s);
  EXPECT_EQ(status().freezes, 0U);
  EXPECT_NE(relay(), 1U);
}

TEST_F(Spare, IsSoughtElsewhereWhenBothGiveASeatAndNoFrames) {
  start(5);
  const std::set linked{fleet.dials[0].relay, fleet.dials[1].relay, fleet.dials[2].relay};
  edit = [&](Packet& packet) {
    return packet.hop != Hop::kToViewer || !linked.contains(packet.from) ||
           packet.bytes[0] != wire::Piece::kType;
  };
  fleet.run(5s);
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_FALSE(linked.contains(relay()));
}

TEST_F(Spare, TellsARelayAgainAndAgainThatItMustNoLongerCountTheViewer) {
  start(2);
  std::size_t answers = 0;
  edit = [&](Packet& packet) {
    rewrite<wire::WaitAck>(packet.bytes, [&](wire::WaitAck& ack) {
      ack.member = true;
      ++answers;
    });
    return true;
  };
  fleet.run(2s);
  EXPECT_GE(answers, 10U);
}

TEST_F(Spare, TakesASickRelaysViewerWithNoKey) {
  start(3);
  for (int flap = 0; flap < 3; ++flap) {
    suffer(cut_off, {1}, 1200ms);
    fleet.run(1800ms);
  }
  EXPECT_EQ(status().freezes, 0U);
  EXPECT_NE(relay(), 1U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Spare, CostsNoKeyIfTheRelayIsBackWithin1300Milliseconds) {
  start(3);
  suffer(unreachable, {1}, 1300ms);
  fleet.run(4s);
  EXPECT_EQ(status().freezes, 0U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Spare, GivesTheFeedBackOnceTheCounterIsWellAndTheCountNeverMoves) {
  start(3);
  for (int stall = 0; stall < 3; ++stall) {
    suffer(unreachable, {1}, 600ms);
    fleet.run(1s);
    EXPECT_NE(relay(), 1U);
    EXPECT_TRUE(status().member);
    EXPECT_EQ(fleet.relay(1).status(fleet.now()).only_counted, 1U);
    EXPECT_EQ(fleet.relay(1).status(fleet.now()).own.free_seats,
              fleet.relay(1).status(fleet.now()).capacity.seats);
    fleet.run(4s);
    EXPECT_EQ(relay(), 1U);
  }
  EXPECT_EQ(count(EventKind::kAdmitted), 6U);
  EXPECT_EQ(count(EventKind::kReleased), 6U);
  EXPECT_EQ(count(EventKind::kDemoted) + count(EventKind::kPromoted), 0U);
  EXPECT_EQ(status().keys, 1U);
  EXPECT_EQ(status().freezes, 0U);
  EXPECT_EQ(dials(), 0U);
}

TEST_F(Spare, BecomesTheCounterOfAViewerThatCannotGoBack) {
  start(3);
  edit = [](Packet& packet) {
    if (packet.hop == Hop::kToViewer && packet.from == 1)
      rewrite<wire::WaitAck>(packet.bytes, [](wire::WaitAck& ack) { ack.ready = false; });
    return true;
  };
  suffer(unreachable, {1}, 600ms);
  for (Duration time{}; time < 12s; time += 50ms) {
    if (time == 7s) unreachable = {1};
    fleet.run(50ms);
    ASSERT_TRUE(status().member) << time / 1ms;
  }
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Spare, TakesACountedViewerFromARelayThatIsFedAndNoLongerCounted) {
  start(3);
  const auto others = fleet.tamper;
  fleet.tamper = [&](Packet& packet) {
    const bool is_upward = packet.hop == Hop::kToEncoder || packet.hop == Hop::kServerToRelay;
    return !(is_upward && packet.from == 1) && others(packet);
  };
  fleet.run(8s);
  EXPECT_NE(relay(), 1U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 2U);
}

TEST_F(Spare, IsNotSeatedWhenTheStreamItselfPauses) {
  start(3);
  fleet.suspend_encoder(1s);
  fleet.run(1s);
  EXPECT_EQ(count(EventKind::kAdmitted), 0U);
  EXPECT_EQ(dials(), 0U);
}

TEST_F(Spare, IsNotSeatedWhileTheViewerLacksNothing) {
  start(3);
  std::size_t refusals = 0;
  edit = [&](Packet& packet) {
    rewrite<wire::Notice>(packet.bytes, [](wire::Notice& notice) { notice.starved = true; });
    refusals += packet.bytes[0] == wire::Refusal::kType ? 1 : 0;
    return true;
  };
  fleet.run(1s);
  EXPECT_GT(refusals, 0U);
  EXPECT_EQ(count(EventKind::kAdmitted), 0U);
}

TEST_F(Spare, IsReplacedWhenItDies) {
  start(3);
  unreachable = {spare()};
  fleet.run(10s);
  unreachable.insert(1);
  fleet.run(3s);
  EXPECT_EQ(status().freezes, 0U);
}

TEST_F(Spare, IsReplacedWhenItDrains) {
  start(3);
  fleet.relay(spare()).drain(fleet.now());
  fleet.run(4s);
  settled_at = fleet.now();
  unreachable = {1};
  fleet.run(1s);
  EXPECT_EQ(count(EventKind::kRedirected) + count(EventKind::kTurnedAway), 0U);
  EXPECT_EQ(status().freezes, 0U);
}

TEST_F(Spare, IsReplacedWhenItFillsUp) {
  start(3, {.max_viewers = 20});
  const std::size_t full = spare();
  for (int count = 0; count < 20; ++count) fleet.add_viewer(full);
  fleet.run(8s);
  settled_at = fleet.now();
  unreachable = {1};
  fleet.run(1s);
  EXPECT_EQ(count(EventKind::kRedirected), 0U);
  EXPECT_NE(relay(), 1U);
}

TEST_F(Spare, IsReplacedWhenItFillsUpThoughTheOthersHaveOnlyAFewSeats) {
  start(5, {.max_viewers = 3});
  for (const std::size_t full : {fleet.dials[1].relay, fleet.dials[2].relay}) {
    for (int count = 0; count < 3; ++count) fleet.add_viewer(full);
  }
  fleet.run(8s);
  settled_at = fleet.now();
  unreachable = {1};
  fleet.run(1s);
  EXPECT_EQ(count(EventKind::kRedirected), 0U);
  EXPECT_NE(relay(), 1U);
}

TEST_F(Spare, ThatRedirectsIsFollowedByTheOfferWithMostRoom) {
  start(5, {.max_viewers = 3});
  std::set<std::size_t> others{2, 3, 4, 5};
  for (const std::size_t full : {fleet.dials[1].relay, fleet.dials[2].relay}) {
    others.erase(full);
    for (int count = 0; count < 3; ++count) fleet.add_viewer(full);
  }
  const std::size_t tight = *others.begin();
  const std::size_t roomy = *others.rbegin();
  edit = [&](Packet& packet) {
    if (packet.hop != Hop::kToViewer || packet.viewer != 0) return true;
    rewrite<wire::WaitAck>(packet.bytes, [](wire::WaitAck& ack) { ack.ready = true; });
    rewrite<wire::Refusal>(packet.bytes, [&](wire::Refusal& refusal) {
      refusal.offers = {{.free_seats = 1, .contact = fleet.contact_of(tight)},
                        {.free_seats = 3, .contact = fleet.contact_of(roomy)}};
    });
    return true;
  };
  fleet.run(3s);
  unreachable = {1};
  fleet.run(1s);
  EXPECT_EQ(relay(), roomy);
}

TEST_F(Spare, ThatIsLostTogetherWithTheFeederIsFollowedByTheOther) {
  start(3);
  for (const std::size_t lost : {2, 3}) {
    suffer(unreachable, {1, lost}, 1s);
    EXPECT_EQ(relay(), 5 - lost);
    fleet.run(8s);
    ASSERT_EQ(relay(), 1U);
  }
  EXPECT_EQ(status().freezes, 0U);
}

TEST_F(Spare, ThatAreBothLostWithTheFeederAreFollowedByAFourth) {
  start(4);
  unreachable = {1, fleet.dials[1].relay, fleet.dials[2].relay};
  fleet.run(6s);
  EXPECT_FALSE(unreachable.contains(relay()));
  EXPECT_LE(status().longest_gap, 500ms);
}

TEST_F(Spare, GivesNoCredentialToASeatThatTheViewerLeft) {
  start(2);
  suffer(unreachable, {1}, 5s);
  fleet.run(3s);
  ASSERT_EQ(relay(), 2U);
  ASSERT_EQ(status().keys, 2U);
  unreachable = {2};
  fleet.run(6s);
  EXPECT_EQ(relay(), 1U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 3U);
}

TEST_F(Spare, ThatIsLostWhileItFeedsCostsNoKey) {
  start(2);
  suffer(unreachable, {1}, 600ms);
  fleet.run(500ms);
  ASSERT_EQ(relay(), 2U);
  unreachable = {2};
  fleet.run(6s);
  EXPECT_EQ(relay(), 1U);
  EXPECT_EQ(count(EventKind::kDemoted) + count(EventKind::kPromoted), 0U);
  EXPECT_EQ(status().keys, 1U);
  EXPECT_EQ(status().freezes, 0U);
}

TEST_F(Spare, ThatFeedsTakesTheCountWithOneKeyWhenTheCounterIsLost) {
  start(2);
  suffer(unreachable, {1}, 600ms);
  fleet.run(500ms);
  unreachable = {1};
  fleet.run(5s);
  EXPECT_EQ(fleet.relay(2).status(fleet.now()).own.members, 1U);
  EXPECT_EQ(count(EventKind::kPromoted), 1U);
  EXPECT_EQ(status().keys, 2U);
}

using OwnOutage = Watching;

// A viewer cannot tell this from the loss of all its relays, so it dials. That must load no relay.
TEST_F(OwnOutage, Of1300MillisecondsCostsACrowdNoHandshakeAndNoKey) {
  constexpr std::size_t kCrowd = 30;
  start(5);
  for (std::size_t count = 1; count < kCrowd; ++count) fleet.add_viewer(1);
  fleet.run(8s);
  settled_at = fleet.now();
  std::size_t handshakes = 0;
  fleet.resends_syn = true;
  fleet.answers = [&](const MiniFleet::Dial& /*dial*/) {
    handshakes += is_offline ? 0 : 1;
    return !is_offline;
  };
  for (int outage = 0; outage < 3; ++outage) {
    suffer(is_offline, true, 1300ms);
    fleet.run(200ms);
    EXPECT_EQ(std::ranges::count_if(
                  fleet.dials,
                  [&](const MiniFleet::Dial& dial) { return dial.at >= settled_at && !dial.is_closed; }),
              0);
    fleet.run(300ms);
    EXPECT_EQ(count(EventKind::kAdmitted), count(EventKind::kReleased)) << "nobody keeps a second seat";
    fleet.run(2500ms);
  }
  EXPECT_EQ(handshakes, 0U);
  EXPECT_EQ(dials(Carrier::kWebTransport), 0U) << "a browser punishes those for five minutes";
  EXPECT_LE(dials(), kCrowd * 9) << "and delays a WebSocket by twice as long for each that has failed";
  for (std::size_t viewer = 0; viewer < kCrowd; ++viewer) {
    EXPECT_EQ(status(viewer).relay, RelayId{1});
    EXPECT_EQ(status(viewer).carrier, Carrier::kWebTransport);
    EXPECT_EQ(status(viewer).keys, 1U);
  }
}

// TCP resends the first packet of a dial after 1 s, which may be just as the link comes back.
class OwnOutageOf : public Watching, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, OwnOutageOf, testing::Range(1100, 1301, 20));

TEST_P(OwnOutageOf, CostsNoHandshake) {
  start(3);
  std::size_t handshakes = 0;
  fleet.resends_syn = true;
  fleet.answers = [&](const MiniFleet::Dial& /*dial*/) {
    handshakes += is_offline ? 0 : 1;
    return !is_offline;
  };
  suffer(is_offline, true, GetParam() * 1ms);
  fleet.run(4s);
  EXPECT_EQ(handshakes, 0U);
}

TEST_F(OwnOutage, CostsNoWebTransportHandshakeAtALoneRelay) {
  start(1);
  suffer(is_offline, true, 1300ms);
  fleet.run(1s);
  EXPECT_EQ(dials(Carrier::kWebTransport), 0U);
  EXPECT_LE(dials(), 4U) << "the relay may have restarted";
  EXPECT_EQ(status().carrier, Carrier::kWebTransport);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(OwnOutage, OfAnyLengthLeavesThreeHandshakesUnfinishedAtMost) {
  start(3);
  std::size_t unfinished = 0;
  fleet.answers = [&](const MiniFleet::Dial& dial) {
    unfinished += is_offline && dial.carrier == Carrier::kWebTransport ? 1 : 0;
    return !is_offline;
  };
  for (const Duration length : {5s, 5s, 5s, 40s}) {
    suffer(is_offline, true, length);
    fleet.run(8s);
    EXPECT_EQ(status().state, ViewerState::kLive);
    EXPECT_EQ(status().carrier, Carrier::kWebTransport);
  }
  EXPECT_LE(unfinished, 3U);
}

TEST_F(OwnOutage, AtAnyMomentOfADrainCostsNoKey) {
  start(12);
  for (Duration offset{}; offset <= 200ms; offset += 20ms) {
    const std::size_t drained = relay();
    fleet.relay(drained).drain(fleet.now());
    fleet.run(offset);
    suffer(is_offline, true, 1300ms);
    fleet.run(5s);
    ASSERT_NE(relay(), drained);
    ASSERT_TRUE(status().member);
    ASSERT_EQ(status().keys, 1U) << offset.count();
  }
}

using FullFleet = Watching;

TEST_F(FullFleet, SeatsANewcomerWhoseFirstRefusalComesAgainAsItAsksOnceMore) {
  start(1, {.max_viewers = 1});
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.carrier == Carrier::kWebSocket; };
  std::optional<Packet> refusal;
  bool is_free = false;
  edit = [&](Packet& packet) {
    if (packet.viewer != 1) return true;
    if (packet.hop != Hop::kViewerToRelay && packet.bytes[0] == wire::Refusal::kType) refusal = packet;
    if (packet.hop == Hop::kViewerToRelay && is_free) {
      wire::dispatch<wire::Hello>(packet.bytes, [&](const wire::Hello& hello) {
        if (!hello.waits && refusal) fleet.send(*std::exchange(refusal, {}), 1ms);
      });
    }
    return true;
  };
  fleet.add_viewer(1);
  for (int step = 0; step < 100 && !refusal; ++step) fleet.run(10ms);
  fleet.run(200ms);
  ASSERT_TRUE(refusal);
  fleet.viewer(0).leave(fleet.now());
  is_free = true;
  fleet.run(1500ms);
  EXPECT_FALSE(refusal);
  EXPECT_TRUE(status(1).seated);
  EXPECT_EQ(count(EventKind::kAdmitted), 1U);
}

TEST_F(FullFleet, DoesNotRefuseAViewerAgainWhileItCatchesUp) {
  start(2, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.run(3s);
  suffer(unreachable, {1}, 4500ms);
  edit = [&](Packet& packet) {
    if (packet.from != 1 || packet.bytes[0] != wire::Piece::kType) return true;
    fleet.send(packet, 1100ms);
    return false;
  };
  fleet.run(1s);
  ASSERT_TRUE(status().seated);
  const std::size_t refusals = count(EventKind::kRefused);
  ASSERT_GT(refusals, 0U);
  fleet.run(2500ms);
  EXPECT_EQ(count(EventKind::kRefused), refusals);
  EXPECT_NE(status().state, ViewerState::kStranded);
}

// Its browser sends nothing on the old connection for a while after the break.
TEST_F(FullFleet, IsNoAnswerToAWatcherWhoseOwnRelayIsSlowToHearItAgain) {
  start(2, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.run(3s);
  suffer(deaf, {1}, 2700ms);
  fleet.run(3s);
  EXPECT_EQ(count(EventKind::kRefused), 0U);
  EXPECT_EQ(status().state, ViewerState::kLive);
}

// The only free seat is at the viewer's own relay, so every other sends it there.
TEST_F(FullFleet, IsNotDialedRoundAndRoundByAWatcherThatIsSentBackToItsRelay) {
  fleet.add_relay(0, {.max_viewers = 2});
  for (int count = 0; count < 3; ++count) fleet.add_relay(0, {.max_viewers = 1});
  fleet.run(2s);
  for (std::size_t home = 1; home <= 4; ++home) fleet.add_viewer(home);
  fleet.run(8s);
  settled_at = fleet.now();
  edit = [](Packet& packet) {
    if (packet.hop == Hop::kToViewer && packet.viewer == 0)
      rewrite<wire::Notice>(packet.bytes, [](wire::Notice& notice) { notice.leave = true; });
    return true;
  };
  fleet.run(3s);
  EXPECT_GE(count(EventKind::kRedirected), 3U);
  EXPECT_LE(dials(), 3U);
}

TEST_F(FullFleet, IsNotDialedRoundAndRoundByAJoinerThatIsOfferedASeatOutOfReach) {
  start(3, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.run(3s);
  settled_at = fleet.now();
  edit = [&](Packet& packet) {
    if (packet.hop != Hop::kToViewer) return true;
    rewrite<wire::Refusal>(packet.bytes, [&](wire::Refusal& refusal) {
      refusal.offers.push_back({.free_seats = 1, .contact = fleet.contact_of(packet.from == 1 ? 2 : 1)});
    });
    return true;
  };
  unreachable = {3};
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(2s);
  EXPECT_EQ(count(EventKind::kRefused), 1U);
  EXPECT_LE(
      std::ranges::count_if(
          fleet.dials, [&](const MiniFleet::Dial& dial) { return dial.viewer == joiner && dial.relay != 3; }),
      4);
}

TEST_F(FullFleet, GivesASeatBackToAViewerThatWasRefusedWhileItsRelayWasAway) {
  start(2, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.run(3s);
  suffer(unreachable, {1}, 5s);
  ASSERT_EQ(status().state, ViewerState::kRefused);
  fleet.run(1s);
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_EQ(relay(), 1U);
}

TEST_F(FullFleet, HearsFromARefusedWatcherEvenIfTheRelayThatRefusedItIsLost) {
  start(3, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.add_viewer(3);
  fleet.run(3s);
  settled_at = fleet.now();
  unreachable = {1};
  for (int step = 0; step < 100 && count(EventKind::kRefused) == 0; ++step) fleet.run(100ms);
  ASSERT_EQ(status().state, ViewerState::kRefused);
  unreachable = {1, 2, 3};
  settled_at = fleet.now();
  fleet.run(status().retry_in - 1ms);
  EXPECT_TRUE(std::ranges::any_of(
      fleet.dials, [&](const MiniFleet::Dial& dial) { return dial.viewer == 0 && dial.at > settled_at; }));
}

TEST_F(FullFleet, SendsAJoinerThatAsksAgainToASeatThatHasComeFree) {
  start(2, {.max_viewers = 1});
  const std::size_t leaver = fleet.add_viewer(2);
  fleet.run(3s);
  settled_at = fleet.now();
  unreachable = {2};
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(60ms);
  ASSERT_EQ(count(EventKind::kTurnedAway), 1U);
  unreachable = {};
  fleet.viewer(leaver).leave(fleet.now());
  // Its first handshake there is lost.
  fleet.answers = [&](const MiniFleet::Dial& dial) { return dial.at > settled_at + 900ms; };
  fleet.run(3s);
  EXPECT_EQ(count(EventKind::kRefused), 0U);
  EXPECT_EQ(status(joiner).state, ViewerState::kLive);
}

TEST_F(FullFleet, GivesASeatBackToAPageThatReloadedJustBeforeItsRelayWasAway) {
  start(2, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.run(3s);
  fleet.viewer(0).leave(fleet.now(), true);
  fleet.run(100ms);
  fleet.reload_viewer(0, 1);
  while (!status().seated) fleet.run(5ms);
  suffer(unreachable, {1}, 4s);
  ASSERT_EQ(status().state, ViewerState::kRefused);
  fleet.run(600ms);
  EXPECT_TRUE(status().seated);
}

// The other relay has no frames to offer, and the encoder's return would be a race for its seat.
TEST_F(FullFleet, SeatsAWatcherWhoseRelayIsLostWhileTheEncoderIsAway) {
  start(2, {.max_viewers = 1});
  cut_off = {0};
  unreachable = {1};
  fleet.run(3s);
  const std::size_t newcomer = fleet.add_viewer(2);
  fleet.run(2s);
  cut_off = {1};
  fleet.run(5s);
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_FALSE(status(newcomer).seated);
}

TEST_F(FullFleet, IsNoReasonToHangUpOnARelayThatHasASeatAndLacksOnlyAKey) {
  start(3, {.max_viewers = 1});
  fleet.add_viewer(2);
  fleet.add_viewer(3);
  fleet.run(5s);
  settled_at = fleet.now();
  edit = [](Packet& packet) {
    if (packet.hop != Hop::kToViewer || packet.viewer != 0) return true;
    rewrite<wire::Notice>(packet.bytes, [](wire::Notice& notice) { notice.no_key = true; });
    rewrite<wire::Refusal>(packet.bytes, [](wire::Refusal& refusal) { refusal.offers.clear(); });
    // It has restarted, and so is not the counter.
    rewrite<wire::WaitAck>(packet.bytes, [](wire::WaitAck& ack) {
      ack.member = false;
      ack.statement.stage = wire::Stage::kDropped;
    });
    return packet.bytes[0] != wire::Piece::kType;
  };
  fleet.run(5s);
  ASSERT_GE(count(EventKind::kRefused), 1U);
  ASSERT_EQ(fleet.dials[0].relay, 1U);
  EXPECT_FALSE(fleet.dials[0].is_closed);
}

TEST_F(FullFleet, OwesNoSeatToAJoinerThatWasOnlyToldThatNoKeyCanBeMade) {
  start(1);
  const std::size_t joiner = fleet.add_viewer(1);
  bool is_blocked = false;
  edit = [&](Packet& packet) {
    if (packet.hop != Hop::kToViewer) return true;
    rewrite<wire::Notice>(packet.bytes, [&](wire::Notice& notice) { notice.no_key = is_blocked; });
    return packet.bytes[0] != wire::Piece::kType;
  };
  fleet.run(200ms);
  ASSERT_NE(fleet.viewer(joiner).pass(), SeatPass{});
  is_blocked = true;
  fleet.run(1s);
  EXPECT_EQ(fleet.viewer(joiner).pass(), SeatPass{});
  EXPECT_NE(fleet.viewer(0).pass(), SeatPass{}) << "it was watching";
}

// They take their seats while the encoder is away, and its first key is that slow in coming.
class WaitingClass : public Watching {
 protected:
  void wait_for_a_key(Duration span) {
    start(3, {.max_viewers = 3});
    cut_off = {0};
    fleet.run(3s);
    for (std::size_t count = 1; count < kClass; ++count) fleet.add_viewer(1 + count % 3);
    fleet.run(13s);
    for (std::size_t viewer = 1; viewer < kClass; ++viewer) ASSERT_TRUE(status(viewer).seated);
    settled_at = fleet.now();
    fleet.slow_join_keys(span);
    cut_off = {};
    fleet.run(span);
    fleet.slow_join_keys({});
    fleet.run(span + 3s);
  }

  static constexpr std::size_t kClass = 7;
};

TEST_F(WaitingClass, TakesNoSecondSeatsWhileAKeyIsDue) {
  wait_for_a_key(1500ms);
  const ViewerId watcher = fleet.events(EventKind::kAdmitted).front().event.viewer;
  for (const auto& each : fleet.events(EventKind::kAdmitted, settled_at))
    EXPECT_EQ(each.event.viewer, watcher) << (each.at - settled_at) / 1ms;
}

TEST_F(WaitingClass, KeepsItsSeatsThoughTheKeyIsLate) {
  wait_for_a_key(5s);
  EXPECT_EQ(count(EventKind::kRefused), 0U);
  for (std::size_t viewer = 0; viewer < kClass; ++viewer) EXPECT_EQ(status(viewer).state, ViewerState::kLive);
}

TEST_F(FullFleet, HoldsTheSeatOfAPageThatReloads) {
  start(1, {.max_viewers = 1});
  fleet.viewer(0).leave(fleet.now(), true);
  fleet.run(100ms);
  const std::size_t newcomer = fleet.add_viewer(1);
  fleet.run(500ms);
  fleet.reload_viewer(0, 1);
  fleet.run(3s);
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_EQ(status(newcomer).state, ViewerState::kRefused);
}

}  // namespace
}  // namespace holdfast
