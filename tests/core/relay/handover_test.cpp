#include <gtest/gtest.h>

#include "core/fleet/timing.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

void pay_again_and_again(wire::ViewerReport& report, wire::Credit credit) {
  report.tenure = report.number / 100 + 1;
  report.claim = report.number % 100 < 50 ? wire::Claim::kOpen : wire::Claim::kAccepted;
  report.credit = credit;
  report.lease = 1h;
}

// One viewer, who is a member at relay 1 of three.
class Handover : public testing::Test {
 protected:
  Handover() {
    for (int count = 0; count < 3; ++count) fleet.add_relay();
    fleet.run(1s);
    fleet.add_viewer(1);
    fleet.run(4s);
  }

  ViewerStatus status() { return fleet.viewer(0).status(fleet.now()); }

  MiniFleet fleet{steady_screen(4000)};
};

TEST_F(Handover, MakesAMemberElsewhereWithNoKey) {
  fleet.relay(1).drain(fleet.now());
  fleet.run(4s);
  EXPECT_NE(status().relay, RelayId{1});
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Handover, ReachesAStandInThatWasFoundBeforeTheDrain) {
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kToViewer || packet.from != 1; };
  fleet.run(600ms);
  ASSERT_NE(status().relay, RelayId{1});
  fleet.relay(1).drain(fleet.now());
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(5s);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Handover, IsSpentOnTheFirstRelayThatTakesIt) {
  std::size_t lost = 0;
  bool is_dead = false;
  // The new relay's last word is that the viewer is a member.
  fleet.tamper = [&](Packet& packet) {
    if (is_dead) return packet.from != lost && packet.to != lost;
    if (packet.hop == Hop::kToViewer && packet.from != 1) {
      lost = packet.from;
      wire::dispatch<wire::Notice>(packet.bytes,
                                   [&](const wire::Notice& notice) { is_dead = notice.member; });
    }
    return true;
  };
  fleet.relay(1).drain(fleet.now());
  fleet.run(8s);
  ASSERT_TRUE(is_dead);
  EXPECT_NE(raw(status().relay), lost);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 2U);
}

// The relay that a viewer's packet is for, or from.
std::size_t relay_of(const MiniFleet& fleet, const Packet& packet) {
  if (packet.hop != Hop::kViewerToRelay) return packet.from;
  return std::ranges::find(fleet.dials, packet.connection, &MiniFleet::Dial::connection)->relay;
}

// The next relay dies before it can say that it counts the viewer, and the draining one goes on offering.
TEST_F(Handover, ThatOneLostRelayTookDoesNotPayAtAnotherAfterAGap) {
  const Instant from = fleet.now();
  std::set<std::size_t> dead;
  fleet.answers = [&](const MiniFleet::Dial& dial) { return !dead.contains(dial.relay); };
  fleet.tamper = [&](Packet& packet) { return !dead.contains(relay_of(fleet, packet)); };
  fleet.relay(1).drain(from);
  while (fleet.events(EventKind::kPromoted, from).empty() && fleet.now() < from + 2s) fleet.run(1ms);
  ASSERT_EQ(fleet.events(EventKind::kPromoted, from).size(), 1U);
  ASSERT_TRUE(fleet.events(EventKind::kDemoted, from).empty());
  ASSERT_NE(status().relay, RelayId{1});
  dead = {raw(status().relay)};
  // The draining relay loses sight of it, and lets it go in good order.
  const auto only_dead = fleet.tamper;
  const Instant killed_at = fleet.now();
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop == Hop::kViewerToRelay && relay_of(fleet, packet) == 1)
      rewrite<wire::Hello>(packet.bytes, [](wire::Hello& hello) { hello.report.newest_spine = {}; });
    return only_dead(packet);
  };
  while (fleet.events(EventKind::kPromoted, killed_at + 1ms).empty() && fleet.now() < from + 8s)
    fleet.run(1ms);
  ASSERT_FALSE(fleet.events(EventKind::kPromoted, killed_at + 1ms).empty());
  ASSERT_FALSE(fleet.events(EventKind::kDemoted, killed_at).empty());
  EXPECT_EQ(status().keys, 2U);
}

// The draining relay never hears that the next one counts the viewer. That one lets it go seconds later, and
// the draining one, which is then the only counter, is lost.
TEST_F(Handover, ThatIsNeverReleasedCostsAKeyHoweverLongAfter) {
  const Instant from = fleet.now();
  const auto demotions = [&] { return fleet.events(EventKind::kDemoted, from).size(); };
  bool is_stalled = false;
  bool is_lost = false;
  fleet.tamper = [&](Packet& packet) {
    if (relay_of(fleet, packet) == 1 && is_lost) return false;
    if (packet.hop != Hop::kViewerToRelay) return true;
    const bool is_for_old = relay_of(fleet, packet) == 1;
    rewrite<wire::Hello, wire::Feedback>(packet.bytes, [&](auto& each) {
      if (!is_for_old && is_stalled) each.report.newest_spine = {};
      if (!is_for_old || each.report.claim != wire::Claim::kLeft) return;
      each.report.claim = wire::Claim::kLeaving;
      each.report.lease = 1h;
    });
    return true;
  };
  fleet.relay(1).drain(from);
  fleet.run(4s);
  ASSERT_EQ(fleet.events(EventKind::kPromoted, from).size(), 1U);
  ASSERT_EQ(demotions(), 0U) << "both count it";
  is_stalled = true;
  while (demotions() == 0 && fleet.now() < from + 5s) fleet.run(1ms);
  ASSERT_EQ(fleet.relay(1).status(fleet.now()).only_counted, 1U);
  ASSERT_EQ(demotions(), 1U);
  is_stalled = false;
  is_lost = true;
  const Instant lost_at = fleet.now();
  while (fleet.events(EventKind::kPromoted, lost_at).empty() && fleet.now() < lost_at + 5s) fleet.run(1ms);
  ASSERT_FALSE(fleet.events(EventKind::kPromoted, lost_at).empty());
  EXPECT_EQ(status().keys, 2U);
}

TEST_F(Handover, IsReleasedBeforeTheRelayCallsItselfDrained) {
  fleet.relay(1).drain(fleet.now());
  const Instant from = fleet.now();
  while (!fleet.relay(1).status(fleet.now()).drained && fleet.now() < from + 4s) fleet.run(1ms);
  ASSERT_TRUE(fleet.relay(1).status(fleet.now()).drained);
  const Instant back_at = fleet.now() + 2s;
  fleet.tamper = [&](Packet& packet) {
    return relay_of(fleet, packet) != 1 && (packet.hop != Hop::kToViewer || fleet.now() > back_at);
  };
  fleet.run(6s);
  ASSERT_EQ(fleet.events(EventKind::kDemoted, from).size(), 2U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

// It trails, is let go in good order, and only then is its relay lost.
TEST_F(Handover, IsNotNeededByAViewerThatHoldsARelease) {
  const Instant from = fleet.now();
  bool is_released = false;
  fleet.answers = [&](const MiniFleet::Dial& dial) { return dial.relay != 1 || !is_released; };
  fleet.tamper = [&](Packet& packet) {
    if (is_released) return relay_of(fleet, packet) != 1;
    if (packet.hop == Hop::kViewerToRelay) {
      rewrite<wire::Feedback>(packet.bytes,
                              [&](wire::Feedback& feedback) { feedback.report.confirmed.bits = {}; });
      rewrite<wire::Hello>(packet.bytes, [&](wire::Hello& hello) { hello.report.confirmed.bits = {}; });
    } else if (packet.hop == Hop::kToViewer) {
      wire::dispatch<wire::Notice, wire::WaitAck>(packet.bytes, [&](const auto& each) {
        is_released = each.statement.stage == wire::Stage::kReleased;
      });
    }
    return true;
  };
  fleet.run(8s);
  ASSERT_TRUE(is_released);
  ASSERT_EQ(fleet.events(EventKind::kDemoted, from).size(), 1U);
  EXPECT_NE(status().relay, RelayId{1});
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST(JoinersHandover, SavesAKeyThatItsRelayNeverHeardOf) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(1s);
  fleet.add_viewer(1);
  fleet.tamper = [&](Packet& packet) {
    const bool is_dead = fleet.viewer(0).status(fleet.now()).keys > 0;
    return !is_dead || !((packet.hop == Hop::kToViewer && packet.from == 1) ||
                         (packet.hop == Hop::kViewerToRelay && packet.to == 1));
  };
  fleet.run(8s);
  const ViewerStatus status = fleet.viewer(0).status(fleet.now());
  EXPECT_NE(status.relay, RelayId{1});
  EXPECT_TRUE(status.member);
  EXPECT_EQ(status.keys, 1U);
}

struct Outcome {
  bool was_counted = false;  // by the relay that was lost
  std::uint32_t keys = 0;
};

// Relay 1 dies that long after a joiner has verified its key.
Outcome lose_joiners_relay(Duration after) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(4s);
  fleet.add_viewer(1);
  const auto status = [&] { return fleet.viewer(0).status(fleet.now()); };
  while (status().keys == 0) fleet.run(1ms);
  fleet.run(after);
  const bool was_counted = !fleet.events(EventKind::kPromoted).empty();
  fleet.tamper = [](Packet& packet) { return packet.hop == Hop::kViewerToRelay || packet.from != 1; };
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay != 1; };
  fleet.run(6s);
  EXPECT_TRUE(status().member);
  return {was_counted, status().keys};
}

TEST(JoinersHandover, LastsUntilOneRoundTripBeforeItCounts) {
  constexpr Duration kStep = MiniFleet::kOneWay;
  Duration in_doubt{};
  Outcome outcome;
  for (Duration after{}; !outcome.was_counted && after < 2s; after += kStep) {
    outcome = lose_joiners_relay(after);
    if (!outcome.was_counted && outcome.keys > 1) in_doubt += kStep;
  }
  EXPECT_TRUE(outcome.was_counted);
  EXPECT_EQ(outcome.keys, 2U);
  EXPECT_LE(in_doubt, 2 * MiniFleet::kOneWay);
}

// As after a restart, the relay knows nothing of the viewer.
TEST(JoinersHandover, IsGoodAtANewSeatOfTheSameRelay) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay();
  fleet.run(4s);
  fleet.add_viewer(1);
  const auto status = [&] { return fleet.viewer(0).status(fleet.now()); };
  while (status().keys == 0) fleet.run(1ms);
  for (const MiniFleet::Dial& dial : std::vector(fleet.dials)) fleet.close(0, dial.connection);
  fleet.run(6s);
  ASSERT_EQ(fleet.events(EventKind::kAdmitted).size(), 2U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST(JoinersHandover, OutlastsASecondRelayThatIsLostAsItTakesIt) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(4s);
  fleet.add_viewer(1);
  const auto status = [&] { return fleet.viewer(0).status(fleet.now()); };
  std::set<std::size_t> dead;
  fleet.answers = [&](const MiniFleet::Dial& dial) { return !dead.contains(dial.relay); };
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop != Hop::kViewerToRelay) return !dead.contains(packet.from);
    const std::size_t relay =
        std::ranges::find(fleet.dials, packet.connection, &MiniFleet::Dial::connection)->relay;
    wire::dispatch<wire::Feedback>(packet.bytes, [&](const wire::Feedback& feedback) {
      const bool is_next = dead.empty() ? status().keys > 0 : feedback.report.tenure != 0;
      if (is_next && dead.size() < 2) dead.insert(relay);
    });
    return !dead.contains(relay);
  };
  fleet.run(10s);
  ASSERT_EQ(dead.size(), 2U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

// Its relay is cut off until it is dropped. It is then kept from every key, and pays with `credit` for each
// of many new tenures.
class FalseHandover : public Handover {
 protected:
  bool counts_again_by(wire::Credit credit) {
    const auto between_servers = [](const Packet& packet) {
      return packet.hop == Hop::kToEncoder || packet.hop == Hop::kServerToRelay;
    };
    fleet.tamper = std::not_fn(between_servers);
    fleet.run(2s);
    const Instant dropped_at = fleet.now();
    fleet.tamper = [&](Packet& packet) {
      if (packet.hop == Hop::kViewerToRelay) {
        rewrite<wire::Feedback>(
            packet.bytes, [&](wire::Feedback& feedback) { pay_again_and_again(feedback.report, credit); });
      }
      bool is_key_piece = false;
      wire::dispatch<wire::Piece>(packet.bytes,
                                  [&](const wire::Piece& piece) { is_key_piece = is_key(piece.frame.kind); });
      return packet.hop != Hop::kToViewer || !is_key_piece;
    };
    fleet.run(10s);
    EXPECT_EQ(status().state, ViewerState::kLive);
    return !fleet.events(EventKind::kPromoted, dropped_at).empty();
  }
};

TEST_F(FalseHandover, ThatIsMadeUpEarnsNothing) {
  EXPECT_FALSE(counts_again_by({.serial = 1'000'000, .proof = 1}));
}

TEST_F(FalseHandover, ThatWasGenuineOnceEarnsNothing) {
  wire::Credit seen;
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop != Hop::kToViewer) return true;
    wire::dispatch<wire::WaitAck>(packet.bytes, [&](const wire::WaitAck& ack) {
      if (seen.proof == 0) seen = ack.statement.credit;
    });
    return true;
  };
  fleet.relay(1).drain(fleet.now());
  fleet.run(1s);
  ASSERT_NE(seen.proof, 0U);
  EXPECT_FALSE(counts_again_by(seen));
}

TEST_F(Handover, ThatComesWithAKeyEarnsNothingWithoutThatKey) {
  const Instant lost_at = fleet.now();
  wire::Credit offered;
  fleet.tamper = [&](Packet& packet) {
    bool is_key_piece = false;
    if (packet.hop == Hop::kToViewer) {
      wire::dispatch<wire::Piece>(packet.bytes,
                                  [&](const wire::Piece& piece) { is_key_piece = is_key(piece.frame.kind); });
      wire::dispatch<wire::Notice>(packet.bytes, [&](const wire::Notice& notice) {
        if (offered.proof == 0 && packet.from != 1) offered = notice.statement.credit;
      });
    } else if (packet.hop == Hop::kViewerToRelay && offered.proof != 0) {
      rewrite<wire::Feedback>(
          packet.bytes, [&](wire::Feedback& feedback) { pay_again_and_again(feedback.report, offered); });
    }
    return packet.from != 1 && packet.to != 1 && !is_key_piece;
  };
  fleet.run(8s);
  ASSERT_NE(offered.proof, 0U);
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_TRUE(fleet.events(EventKind::kPromoted, lost_at).empty());
}

TEST_F(Handover, LeavesADrainingRelayEmptyWhileNobodyCanBeAMember) {
  fleet.end_source();
  fleet.run(6s);
  fleet.relay(1).drain(fleet.now());
  EXPECT_FALSE(fleet.relay(1).status(fleet.now()).drained);
  fleet.run(1s);
  EXPECT_NE(status().relay, RelayId{1});
  EXPECT_TRUE(fleet.relay(1).status(fleet.now()).drained);
}

TEST_F(Handover, ReachesAViewerWithASatellitesRoundTrip) {
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop != Hop::kToViewer && packet.hop != Hop::kViewerToRelay) return true;
    fleet.send(packet, 300ms);
    return false;
  };
  fleet.run(15s);
  const std::size_t feeder = raw(status().relay);
  fleet.relay(feeder).drain(fleet.now());
  fleet.run(6s);
  EXPECT_NE(raw(status().relay), feeder);
  EXPECT_TRUE(fleet.relay(feeder).status(fleet.now()).drained);
}

// As when the viewer changes its carrier just then.
TEST_F(Handover, CountsWhenItIsFirstShownInAHello) {
  bool has_changed = false;
  std::map<ConnectionId, std::uint64_t> bases;
  fleet.tamper = [&](Packet& packet) {
    if (has_changed || packet.hop != Hop::kViewerToRelay) return true;
    wire::Hello hello{.stream = "lecture", .viewer = ViewerId{0}};
    wire::dispatch<wire::Feedback>(packet.bytes,
                                   [&](const auto& feedback) { hello.report = feedback.report; });
    wire::dispatch<wire::Hello>(packet.bytes, [&](const auto& asked) {
      if (!asked.waits) bases[packet.connection] = asked.sequence_base;
    });
    if (hello.report.credit.proof == 0) return true;
    has_changed = true;
    hello.sequence_base = bases.at(packet.connection) + 1;
    packet.bytes = bytes_of(hello);
    return true;
  };
  const Instant from = fleet.now();
  fleet.relay(1).drain(from);
  fleet.run(3s);
  ASSERT_TRUE(has_changed);
  EXPECT_FALSE(fleet.events(EventKind::kPromoted, from).empty());
  EXPECT_EQ(status().keys, 1U);
}

// The viewer does not hear relay 1, which hears all but the word that it is no longer the counter.
TEST_F(Handover, ThatNeverCameIsFollowedByAKeyOnlyOnceTheOldRelayHasLetGo) {
  const Instant from = fleet.now();
  std::set<ConnectionId> old;
  for (const MiniFleet::Dial& dial : fleet.dials) {
    if (dial.relay == 1) old.insert(dial.connection);
  }
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay != 1; };
  Instant keyed_at = kNever;
  fleet.tamper = [&](Packet& packet) {
    if (status().keys > 1) keyed_at = std::min(keyed_at, fleet.now());
    if (packet.hop == Hop::kViewerToRelay && old.contains(packet.connection)) {
      wire::ViewerReport report;
      wire::dispatch<wire::Hello, wire::Feedback>(packet.bytes,
                                                  [&](const auto& each) { report = each.report; });
      return report.tenure != 0 && report.claim != wire::Claim::kLeft;
    }
    return packet.hop != Hop::kToViewer || packet.from != 1;
  };
  fleet.run(6s);
  EXPECT_TRUE(status().member);
  ASSERT_EQ(status().keys, 2U);
  EXPECT_GT(keyed_at, fleet.events(EventKind::kDemoted, from).at(0).at + 100ms);
}

TEST(LostDecoder, IsSentItsKeyOnlyOnceARelayThatCannotHearItHasLetGo) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(1s);
  fleet.add_viewer(1);
  fleet.run(4s);
  const auto status = [&] { return fleet.viewer(0).status(fleet.now()); };
  const Instant from = fleet.now();
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay != 1; };
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop == Hop::kViewerToRelay) {
      return std::ranges::find(fleet.dials, packet.connection, &MiniFleet::Dial::connection)->relay != 1;
    }
    const bool is_dead = status().keys > 1;
    return packet.from != 1 || (packet.hop != Hop::kToViewer && !is_dead);
  };
  fleet.viewer(0).on_decoder_lost(from);
  while (status().keys == 1 && fleet.now() < from + 3s) fleet.run(1ms);
  ASSERT_EQ(status().keys, 2U);
  ASSERT_EQ(fleet.events(EventKind::kDemoted, from).size(), 1U);
  EXPECT_GT(fleet.now(), fleet.events(EventKind::kDemoted, from)[0].at + 100ms);
  fleet.run(6s);
  ASSERT_TRUE(status().member);
  EXPECT_EQ(status().keys, 2U);
}

// Relay 1 is alone with the first encoder, and then loses its viewer.
void expect_key_only_after_release(const ScreenModel& screen) {
  MiniFleet fleet(screen, {{RelayId{2}}, {RelayId{2}}});
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(4s);
  fleet.add_viewer(1);
  fleet.run(4s);
  bool is_parted = false;
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop == Hop::kToViewer) return !is_parted || packet.from != 1;
    if (packet.hop != Hop::kViewerToRelay) return (packet.from <= 1) == (packet.to <= 1);
    return !is_parted ||
           std::ranges::find(fleet.dials, packet.connection, &MiniFleet::Dial::connection)->relay != 1;
  };
  fleet.run(6s);
  const auto keys = [&] { return fleet.viewer(0).status(fleet.now()).keys; };
  ASSERT_EQ(keys(), 1U);
  const Instant from = fleet.now();
  is_parted = true;
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay != 1; };
  while (keys() == 1 && fleet.now() < from + 4s) fleet.run(1ms);
  ASSERT_EQ(keys(), 2U);
  const bool has_let_go = !fleet.events(EventKind::kDemoted, from).empty();
  EXPECT_TRUE(has_let_go);
  fleet.run(4s);
  EXPECT_EQ(keys(), 2U);
  EXPECT_TRUE(fleet.viewer(0).status(fleet.now()).member);
}

TEST(ViewerOfAnotherRun, IsSentItsKeyOnlyOnceARelayThatCannotHearItHasLetGo) {
  expect_key_only_after_release(steady_screen(4000));
}

TEST(ViewerOfAnotherRun, WaitsAsLongForAKeyOfAFewPieces) {
  for (const std::uint32_t change_bytes : {50, 500})
    expect_key_only_after_release(steady_screen(change_bytes));
}

// Relay 1 answers all along, but loses the first encoder. The other side has a key at hand.
TEST(ViewerOfAnotherRun, HasItsKeyOnlyOnceItsOldRelayHasHadTimeToReportItGone) {
  MiniFleet fleet(steady_screen(2000), {{RelayId{2}}, {RelayId{2}}});
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(4s);
  fleet.add_viewer(1);
  fleet.run(4s);
  fleet.tamper = [&](Packet& packet) {
    const bool is_between_servers = packet.hop == Hop::kToEncoder || packet.hop == Hop::kServerToRelay;
    return !is_between_servers || (packet.from <= 1) == (packet.to <= 1);
  };
  fleet.run(6s);
  fleet.add_viewer(2);
  fleet.run(1s);
  const auto keys = [&] { return fleet.viewer(0).status(fleet.now()).keys; };
  ASSERT_EQ(keys(), 1U);
  const Instant from = fleet.now();
  fleet.suspend_encoder(1h);
  while (keys() == 1 && fleet.now() < from + 4s) fleet.run(1ms);
  ASSERT_EQ(keys(), 2U);
  EXPECT_GT(fleet.now(), fleet.events(EventKind::kDemoted, from).at(0).at + kReportInterval);
  EXPECT_LT(fleet.now(), from + 1s);
}

TEST_F(Handover, IsNotWaitedForWhenNoEncoderRuns) {
  fleet.suspend_encoder(1h);
  fleet.run(6s);
  const std::size_t feeder = raw(status().relay);
  fleet.relay(feeder).drain(fleet.now());
  fleet.run(2s);
  EXPECT_TRUE(fleet.relay(feeder).status(fleet.now()).drained);
}

TEST(DrainingHub, FeedsItsChildrenUntilTheyHaveAnotherParent) {
  constexpr std::size_t kRelays = 70;
  MiniFleet fleet(steady_screen(400));
  for (std::size_t count = 0; count < kRelays; ++count) fleet.add_relay();
  fleet.run(3s);
  const RelayId hub = fleet.relay(kRelays).status(fleet.now()).parent;
  ASSERT_NE(hub, kRoot);
  fleet.add_viewer(kRelays);
  fleet.run(3s);

  fleet.relay(raw(hub)).drain(fleet.now());
  for (int step = 0; step < 100; ++step) {
    fleet.run(10ms);
    ASSERT_EQ(fleet.relay(kRelays).status(fleet.now()).own.members, 1U) << step;
  }
  EXPECT_EQ(fleet.relay(raw(hub)).status(fleet.now()).children, 0U);
  EXPECT_NE(fleet.relay(kRelays).status(fleet.now()).parent, hub);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).keys, 1U);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).freezes, 0U);
}

}  // namespace
}  // namespace holdfast
