#include "core/relay/delivery/recovery.h"

#include <gtest/gtest.h>

#include "core/base/saturating.h"
#include "core/repair/layout.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// The lecture's content on a link of 20 Mbit/s, with a key in the cache that is one second old.
RecoveryCase viewer_at(Duration round_trip, std::optional<Duration> behind) {
  return {.round_trip = round_trip,
          .bytes_per_second = 20e6 / 8,
          .spine_period = 400ms,
          .spine_bytes = 22'000,
          .cached_key = {.age = 1s, .bytes = 720'000},
          .key_wait = 1600ms,
          .behind = behind,
          .may_use_anchor = false};
}

TEST(Recovery, ReplaysALongAbsenceOnAShortLinkAndNotOnALongOne) {
  EXPECT_EQ(choose_remedy(viewer_at(10ms, 10s)), Remedy::kReplay);
  EXPECT_EQ(choose_remedy(viewer_at(140ms, 10s)), Remedy::kCachedKey);
  EXPECT_EQ(choose_remedy(viewer_at(140ms, 3s)), Remedy::kReplay);
}

TEST(Recovery, GoesOnFromAKeyThatMustBeSentInAnyCase) {
  RecoveryCase known = viewer_at(100ms, 6s);
  EXPECT_EQ(choose_remedy(known), Remedy::kReplay);
  known.needs_key = true;
  EXPECT_EQ(choose_remedy(known), Remedy::kCachedKey);
}

TEST(Recovery, GivesAJoinerTheCachedKeyUnlessReplayFromItIsTooSlow) {
  RecoveryCase known = viewer_at(140ms, std::nullopt);
  known.cached_key.age = 3s;
  EXPECT_EQ(choose_remedy(known), Remedy::kCachedKey);
  known.spine_bytes = 250'000;
  known.key_wait = 400ms;
  EXPECT_EQ(choose_remedy(known), Remedy::kNextKey);
  known.cached_key.age = 600ms;
  EXPECT_EQ(choose_remedy(known), Remedy::kCachedKey);
}

TEST(Recovery, SendsNoKeyDownALinkThatIsTooThinForIt) {
  RecoveryCase known = viewer_at(10ms, 6s);
  known.bytes_per_second = 0.4e6 / 8;
  EXPECT_GE(replay_load(known), 1);
  EXPECT_EQ(choose_remedy(known), Remedy::kReplay);
}

TEST(Recovery, SendsKeysWhereRoundTripsAloneOutrunTheReplay) {
  EXPECT_EQ(choose_remedy(viewer_at(1500ms, 6s)), Remedy::kCachedKey);
}

TEST(Recovery, AsksForAnAnchorToSaveRoundTripsAndNotBytes) {
  RecoveryCase far = viewer_at(320ms, 1200ms);
  RecoveryCase thin = viewer_at(10ms, 1200ms);
  thin.bytes_per_second = 0.5e6 / 8;
  RecoveryCase near = viewer_at(40ms, 1200ms);
  far.may_use_anchor = thin.may_use_anchor = near.may_use_anchor = true;
  EXPECT_EQ(choose_remedy(far), Remedy::kAnchor);
  EXPECT_EQ(choose_remedy(thin), Remedy::kReplay);
  EXPECT_EQ(choose_remedy(near), Remedy::kReplay);
}

TEST(Key, GoesOnWhereItWasWhenTheViewerChangesItsConnection) {
  MiniFleet fleet(steady_screen(20'000));
  fleet.add_relay();
  fleet.run(8s);
  fleet.add_viewer(1);
  wire::Hello request;
  std::size_t pieces = 0;
  std::size_t needed = 0;
  bool has_changed = false;
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop == Hop::kToViewer) {
      wire::dispatch<wire::Piece>(packet.bytes, [&](const wire::Piece& piece) {
        if (!is_key(piece.frame.kind)) return;
        ++pieces;
        needed = Layout(piece.frame_bytes).pieces();
      });
    } else if (packet.hop == Hop::kViewerToRelay && !has_changed) {
      wire::dispatch<wire::Hello>(packet.bytes, [&](const wire::Hello& hello) { request = hello; });
      has_changed = 4 * pieces > 3 * needed &&
                    rewrite<wire::Feedback>(packet.bytes,
                                            [&](const auto& feedback) { request.report = feedback.report; });
      if (!has_changed) return true;
      request.sequence_base += 100'000;
      packet.bytes = bytes_of(request);
    }
    if (has_changed && packet.hop == Hop::kViewerToRelay) {
      rewrite<wire::Feedback>(packet.bytes, [](wire::Feedback& feedback) {
        feedback.arrivals.newest = minus_or_zero(feedback.arrivals.newest, 100'000);
      });
    }
    return true;
  };
  fleet.run(4s);
  ASSERT_TRUE(has_changed);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).keys, 1U);
  EXPECT_LT(pieces, needed * 3 / 2);
}

TEST(Key, EarnsMembershipThoughWordOfItComesOnlyAfterAnOutage) {
  MiniFleet fleet(steady_screen(20'000));
  fleet.add_relay();
  fleet.run(4s);
  fleet.add_viewer(1);
  const auto status = [&] { return fleet.viewer(0).status(fleet.now()); };
  Instant down_from = kNever;
  fleet.tamper = [&](Packet& packet) {
    if (status().keys > 0) down_from = std::min(down_from, fleet.now());
    return packet.hop != Hop::kViewerToRelay || down_from == kNever || fleet.now() > down_from + 2600ms;
  };
  fleet.run(12s);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST(Key, ForMembershipWaitsForAYoungWebSocketsWindowToOpen) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 2; ++count) fleet.add_relay();
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.carrier == Carrier::kWebSocket; };
  fleet.run(1s);
  fleet.add_viewer(1);
  fleet.run(4s);
  // It loses its members, and then the viewer's connection.
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kToEncoder; };
  fleet.run(2s);
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  for (const MiniFleet::Dial& dial : std::vector(fleet.dials)) fleet.close(0, dial.connection);
  const Instant closed_at = fleet.now();
  fleet.run(4s);
  ASSERT_TRUE(fleet.viewer(0).status(fleet.now()).member);
  const auto sent = fleet.events(EventKind::kSent, closed_at);
  const auto key = std::ranges::find_if(sent, [](const auto& each) { return is_key(each.event.frame_kind); });
  ASSERT_NE(key, sent.end());
  EXPECT_GE(key->at - fleet.events(EventKind::kAdmitted, closed_at).at(0).at, 20 * MiniFleet::kOneWay);
}

}  // namespace
}  // namespace holdfast
