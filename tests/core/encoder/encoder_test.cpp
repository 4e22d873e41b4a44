#include <gtest/gtest.h>

#include "core/encoder/leadership/key_limiter.h"
#include "core/wire/server_messages.h"
#include "core/wire/viewer_messages.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

TEST(Encoder, WithNoMembersPinsItsNewestSpineFrameAndMakesNoFurtherKey) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay();
  fleet.run(20s);
  EXPECT_LT(fleet.encoder().status(fleet.now()).common_age, 400ms);
  EXPECT_EQ(fleet.encoder().status(fleet.now()).keys, 1U);
}

TEST(Encoder, DeclaresNothingCommonWhileItsOnlyMembersReportsAreLost) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_viewer(fleet.add_relay());
  fleet.run(5s);
  fleet.tamper = [](const Packet& packet) {
    return packet.hop != Hop::kToEncoder || packet.bytes[sizeof(SessionId)] != wire::Report::kType;
  };
  const Instant cut_at = fleet.now();
  fleet.run(3s);
  EXPECT_TRUE(fleet.events(EventKind::kCommonDeclared, cut_at + 50ms).empty());
}

TEST(Encoder, AfterItsMachineWasSuspendedIsWatchedAtFullRateAtOnce) {
  for (const Duration span : {500ms, 3000ms, 60'000ms}) {
    MiniFleet fleet(steady_screen(4000));
    fleet.add_viewer(fleet.add_relay(fleet.add_relay()));
    fleet.run(12s);
    fleet.suspend_encoder(span);
    fleet.run(span + 1s);
    const std::uint64_t before = fleet.viewer(0).status(fleet.now()).frames_displayed;
    fleet.run(3s);
    EXPECT_GE(fleet.viewer(0).status(fleet.now()).frames_displayed - before, 85U) << span.count();
  }
}

TEST(Encoder, HasItsFirstKeyReadyWhenTheLimiterOpens) {
  MiniFleet fleet(steady_screen(24'000));
  const Instant began = fleet.now();
  fleet.run(3s);
  EXPECT_EQ(fleet.events(EventKind::kMade).front().at - began, KeyLimiter::kSpacing);
}

TEST(Encoder, ThatLeadsAgainAfterASuspensionTakesUpTheClockOfItsSuccessor) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 3; ++count) fleet.add_viewer(fleet.add_relay());
  fleet.run(8s);
  fleet.suspend_encoder(30s);
  fleet.run(29900ms);
  SourceTime told{};
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop == Hop::kToViewer)
      rewrite<wire::Notice>(packet.bytes, [&](wire::Notice& each) { told = each.source_now; });
    return packet.hop > Hop::kServerToRelay ||
           (packet.from != MiniFleet::kSecondEncoder && packet.to != MiniFleet::kSecondEncoder);
  };
  fleet.run(6s);
  EXPECT_GT(told, 43s);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).state, ViewerState::kLive);
}

TEST(Encoder, ThatWakesFromAPauseClaimsToLeadOnlyOnceARelayHasSaidSo) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 3; ++count) fleet.add_viewer(fleet.add_relay());
  fleet.run(8s);
  const auto leads = [&](std::size_t index) { return fleet.encoder(index).status(fleet.now()).leads; };
  fleet.sleep(1s);
  EXPECT_FALSE(leads(0));
  fleet.run(500ms);
  ASSERT_TRUE(leads(0));

  fleet.pause_encoder(3s);
  fleet.run(2990ms);
  ASSERT_TRUE(leads(1));
  for (int step = 0; step < 200; ++step, fleet.run(10ms)) ASSERT_FALSE(leads(0)) << step;
}

// As its relay passes them on, when the viewer takes a new seat for each.
TEST(Encoder, TakesFewNewTermsForAViewerThatAsksWithoutEnd) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_viewer(fleet.add_relay());
  fleet.run(6s);
  std::uint32_t term = 100'000;
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop != Hop::kToEncoder) return true;
    Bytes message(packet.bytes.begin() + sizeof(SessionId), packet.bytes.end());
    rewrite<wire::Receipt>(message, [&](wire::Receipt& each) { each.requests.least_term = Term{term += 4}; });
    packet.bytes.resize(sizeof(SessionId));
    packet.bytes.insert(packet.bytes.end(), message.begin(), message.end());
    return true;
  };
  const Instant from = fleet.now();
  const std::uint64_t shown = fleet.viewer(0).status(from).frames_displayed;
  fleet.run(30s);
  EXPECT_GE(fleet.events(EventKind::kLed, from).size(), 1U);
  EXPECT_LE(fleet.events(EventKind::kLed, from).size(), 5U);
  EXPECT_GT(fleet.viewer(0).status(fleet.now()).frames_displayed - shown, 890U);
}

// Of a joiner, so long after it asks, when each join key takes 4 s to make.
ViewerState state_with_slow_keys(Duration after) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_viewer(fleet.add_relay());
  fleet.run(30s);
  fleet.slow_join_keys(4s);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(after);
  return fleet.viewer(joiner).status(fleet.now()).state;
}

TEST(Encoder, SendsAJoinKeyThatWasSlowToMake) {
  EXPECT_EQ(state_with_slow_keys(7s), ViewerState::kLive);
}

TEST(Encoder, AnswersAJoinerInTimeHoweverSlowItsKeysAre) {
  const KnownIssue issue("slow-join-key", "state_with_slow_keys");
  EXPECT_NE(state_with_slow_keys(3s), ViewerState::kJoining);
}

TEST(Encoder, SendsNoJoinKeyAheadOfTheKeyOfANewSize) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t watcher = fleet.add_viewer(fleet.add_relay());
  fleet.run(30s);
  const Instant from = fleet.now();
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(250ms);
  fleet.resize_screen();
  fleet.run(4s);
  const auto keys = fleet.events(EventKind::kKeyAccepted, from);
  ASSERT_FALSE(keys.empty());
  EXPECT_EQ(keys.front().event.frame_kind, FrameKind::kSharedKey);
  EXPECT_LT(fleet.viewer(watcher).status(fleet.now()).longest_gap, 500ms);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state, ViewerState::kLive);
}

TEST(Encoder, AsAStandbyFetchesFromAnotherRelayWhenItsOwnWillNotFeedIt) {
  for (std::size_t unwilling = 1; unwilling <= 3; ++unwilling) {
    MiniFleet fleet(steady_screen(4000), 2);
    for (int count = 0; count < 3; ++count) fleet.add_relay();
    fleet.run(8s);
    fleet.tamper = [&](const Packet& packet) {
      return packet.from != unwilling || packet.to != MiniFleet::kSecondEncoder ||
             packet.bytes[sizeof(SessionId)] != wire::Piece::kType;
    };
    fleet.run(3s);
    EXPECT_TRUE(fleet.encoder(1).status(fleet.now()).ready) << unwilling;
  }
}

TEST(Encoder, AsAStandbyIsReadyOnlyWhileItHearsMostRelaysAndMostVoters) {
  const auto status_without = [](const std::set<std::size_t>& cut) {
    MiniFleet fleet(steady_screen(4000),
                    {{RelayId{1}, RelayId{2}, RelayId{3}}, {RelayId{1}, RelayId{2}, RelayId{3}}});
    for (int count = 0; count < 7; ++count) fleet.add_relay();
    fleet.run(8s);
    fleet.tamper = [&](const Packet& packet) {
      return !cut.contains(packet.from) || packet.to != MiniFleet::kSecondEncoder;
    };
    fleet.run(4s);
    return fleet.encoder(1).status(fleet.now());
  };
  EXPECT_TRUE(status_without({1, 4, 5}).ready);
  const EncoderStatus unelected = status_without({4, 5, 6, 7});
  EXPECT_FALSE(unelected.ready);
  EXPECT_TRUE(unelected.lacks_relays && !unelected.lacks_voters);
  const EncoderStatus fenced = status_without({1, 2});
  EXPECT_FALSE(fenced.ready);
  EXPECT_TRUE(fenced.lacks_voters && !fenced.lacks_relays);
}

TEST(Encoder, ThatTakesOverSendsNothingThatItsSenderMadeBeforeTheLastPictureShown) {
  ScreenModel screen = steady_screen(4000);
  screen.has_sound = true;
  MiniFleet fleet(screen, 2);
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.delay_sender(0, 0s);
  fleet.delay_sender(1, 700ms);
  fleet.add_viewer(1);
  fleet.run(8s);
  ASSERT_TRUE(fleet.encoder(0).status(fleet.now()).leads);
  const Instant lost_at = fleet.now();
  fleet.pause_encoder(1min);
  fleet.run(2s);
  for (const EventKind kind : {EventKind::kCaptured, EventKind::kSounded}) {
    const auto sent = fleet.events(kind, lost_at + 1ms);
    ASSERT_FALSE(sent.empty());
    const Instant made = sent.front().at - Duration{sent.front().event.count} - 700ms;
    EXPECT_LT(std::chrono::abs(made - lost_at), 100ms);
  }
}

TEST(Encoder, GivesTheAgeOfACommonFrameThatItsCacheHasDropped) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 2; ++count) fleet.add_relay();
  fleet.run(8s);
  fleet.tamper = [](const Packet& packet) { return packet.hop != Hop::kToEncoder; };
  fleet.run(50s);
  EXPECT_GT(fleet.encoder().status(fleet.now()).common_age, 45s);
}

TEST(Encoder, SkipsCapturesToStayUnderItsCap) {
  MiniFleet fleet(steady_screen(40'000));
  fleet.run(22s);
  const EncoderStatus status = fleet.encoder().status(fleet.now());
  EXPECT_GT(status.skipped_captures, 0U);
  EXPECT_NEAR(static_cast<double>(status.frame_bytes) * 8e-6 / 20, EncoderConfig{}.max_mbps, 0.5);
}

}  // namespace
}  // namespace holdfast
