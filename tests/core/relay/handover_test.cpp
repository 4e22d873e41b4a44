#include <gtest/gtest.h>

#include "core/fleet/timing.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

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
      const bool is_next = dead.empty() ? status().keys > 0 : feedback.report.handover.proof != 0;
      if (is_next && dead.size() < 2) dead.insert(relay);
    });
    return !dead.contains(relay);
  };
  fleet.run(10s);
  ASSERT_EQ(dead.size(), 2U);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

// Its relay is cut off until it is dropped. It is then kept from every key, and shows `handover` in each of
// many new tenures.
class FalseHandover : public Handover {
 protected:
  bool counts_again_by(wire::Handover handover) {
    const auto between_servers = [](const Packet& packet) {
      return packet.hop == Hop::kToEncoder || packet.hop == Hop::kServerToRelay;
    };
    fleet.tamper = std::not_fn(between_servers);
    fleet.run(2s);
    const Instant dropped_at = fleet.now();
    fleet.tamper = [&](Packet& packet) {
      if (packet.hop == Hop::kViewerToRelay) {
        rewrite<wire::Feedback>(packet.bytes, [&](wire::Feedback& feedback) {
          feedback.report.tenure = feedback.report.number / 100 + 1;
          feedback.report.handover = handover;
        });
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
  EXPECT_FALSE(counts_again_by({.at = 10s, .proof = 1}));
}

TEST_F(FalseHandover, ThatWasGenuineOnceEarnsNothing) {
  wire::Handover seen;
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop != Hop::kToViewer) return true;
    wire::dispatch<wire::WaitAck>(packet.bytes, [&](const wire::WaitAck& ack) {
      if (ack.handover.proof != 0) seen = ack.handover;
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
  wire::Handover offered;
  fleet.tamper = [&](Packet& packet) {
    bool is_key_piece = false;
    if (packet.hop == Hop::kToViewer) {
      wire::dispatch<wire::Piece>(packet.bytes,
                                  [&](const wire::Piece& piece) { is_key_piece = is_key(piece.frame.kind); });
      wire::dispatch<wire::Notice>(packet.bytes, [&](const wire::Notice& notice) {
        if (offered.proof == 0) offered = notice.handover;
      });
    } else if (packet.hop == Hop::kViewerToRelay && offered.proof != 0) {
      rewrite<wire::Feedback>(packet.bytes, [&](wire::Feedback& feedback) {
        ++feedback.report.tenure;
        feedback.report.handover = offered;
      });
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
TEST_F(Handover, CountsWhenTheNewTenureIsFirstHeardInAHello) {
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
    if (hello.report.handover.proof == 0) return true;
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
      return report.tenure != 0;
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
void expect_key_only_after_release(const ScreenModel& screen, bool is_old_page) {
  MiniFleet fleet(screen, {{RelayId{2}}, {RelayId{2}}});
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(4s);
  fleet.add_viewer(1);
  fleet.run(4s);
  bool is_parted = false;
  std::size_t key_bytes = 0;
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop == Hop::kToViewer) {
      wire::dispatch<wire::Piece>(packet.bytes, [&](const wire::Piece& piece) {
        if (is_parted && is_key(piece.frame.kind)) key_bytes += piece.data.size();
      });
      return !is_parted || packet.from != 1;
    }
    if (packet.hop != Hop::kViewerToRelay) return (packet.from <= 1) == (packet.to <= 1);
    rewrite<wire::Hello, wire::Feedback>(packet.bytes,
                                         [&](auto& each) { each.report.is_held &= !is_old_page; });
    return !is_parted ||
           std::ranges::find(fleet.dials, packet.connection, &MiniFleet::Dial::connection)->relay != 1;
  };
  fleet.run(6s);
  const auto keys = [&] { return fleet.viewer(0).status(fleet.now()).keys; };
  ASSERT_EQ(keys(), 1U);
  const Instant from = fleet.now();
  is_parted = true;
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay != 1; };
  // A page of 0.4.0 takes a key as soon as it is whole.
  const auto has_key = [&] { return keys() > 1 || (is_old_page && key_bytes >= screen.key_bytes); };
  while (!has_key() && fleet.now() < from + 4s) fleet.run(1ms);
  ASSERT_TRUE(has_key());
  const bool has_let_go = !fleet.events(EventKind::kDemoted, from).empty();
  EXPECT_TRUE(has_let_go);
  fleet.run(4s);
  EXPECT_EQ(keys(), 2U);
  EXPECT_TRUE(fleet.viewer(0).status(fleet.now()).member);
}

TEST(ViewerOfAnotherRun, IsSentItsKeyOnlyOnceARelayThatCannotHearItHasLetGo) {
  expect_key_only_after_release(steady_screen(4000), false);
}

TEST(ViewerOfAnotherRun, WaitsAsLongForAKeyOfAFewPieces) {
  for (const std::uint32_t change_bytes : {50, 500})
    expect_key_only_after_release(steady_screen(change_bytes), false);
}

TEST(ViewerOfAnotherRun, WaitsAsLongIfItsPageIsOfAnOlderRelease) {
  const KnownIssue issue("early-key", "has_let_go");
  expect_key_only_after_release(steady_screen(4000), true);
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
