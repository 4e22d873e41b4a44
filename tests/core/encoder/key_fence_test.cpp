#include <gtest/gtest.h>

#include "core/fleet/envelope.h"
#include "core/fleet/key_vote.h"
#include "core/wire/server_messages.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

std::vector<RelayId> first_relays(std::uint32_t count) {
  std::vector<RelayId> relays;
  for (std::uint32_t id = 1; id <= count; ++id) relays.push_back(RelayId{id});
  return relays;
}

bool is_between_servers(const Packet& packet) {
  return packet.hop <= Hop::kServerToRelay;
}

Duration least_key_spacing(const MiniFleet& fleet) {
  std::set<FrameId> seen;
  Instant last = kLongAgo;
  Duration least = 1h;
  for (const auto& [at, event] : fleet.events(EventKind::kKeyAccepted)) {
    if (seen.insert(event.frame).second) least = std::min(least, at - std::exchange(last, at));
  }
  return least;
}

// Relays 4 and 5 were added, and only the standby has read the new file. Then the fleet splits.
TEST(KeyFence, KeepsKeysApartWhenTheEncodersNameOtherVoters) {
  for (const bool encoders_meet : {true, false}) {
    MiniFleet fleet(steady_screen(4000), {first_relays(3), first_relays(5)});
    for (int count = 0; count < 5; ++count) fleet.add_relay();
    fleet.tamper = [&](const Packet& packet) {
      return encoders_meet || packet.from + packet.to != MiniFleet::kSecondEncoder;
    };
    fleet.run(8s);
    fleet.tamper = [](const Packet& packet) {
      return !is_between_servers(packet) || (packet.from <= 2) == (packet.to <= 2);
    };
    fleet.run(4s);
    fleet.add_viewer(1);
    const std::size_t cut_off = fleet.add_viewer(4);
    fleet.run(4s);

    EXPECT_GT(least_key_spacing(fleet), 2s);
    EXPECT_TRUE(fleet.encoder(1).status(fleet.now()).voters_differ);
    EXPECT_EQ(fleet.viewer(cut_off).status(fleet.now()).refusal, RefusalReason::kNoKey);
  }
}

TEST(KeyFence, IsTheReasonThatAWatcherIsGivenThoughTheOtherRelaysAreFull) {
  const std::vector absent{RelayId{7}, RelayId{8}, RelayId{9}};
  // Either relay may have the last word.
  for (Duration silence = 2100ms; silence < 3s; silence += 200ms) {
    MiniFleet fleet(steady_screen(4000), {absent, absent});
    for (int count = 0; count < 2; ++count) fleet.add_viewer(fleet.add_relay(0, {.max_viewers = 1}));
    fleet.run(8s);
    fleet.suspend_encoder(1h, 1);
    fleet.run(25s);
    fleet.viewer(0).on_decoder_lost(fleet.now());
    fleet.tamper = [&, until = fleet.now() + silence](const Packet& packet) {
      return packet.hop != Hop::kToViewer || packet.from != 2 || packet.viewer != 0 || fleet.now() > until;
    };
    fleet.run(4500ms);
    EXPECT_EQ(fleet.viewer(0).status(fleet.now()).refusal, RefusalReason::kNoKey);
  }
}

TEST(KeyFence, LetsARestartedEncoderDoWithoutItsOwnVoteOnlyIfItHasTheOthersAndTheVoters) {
  for (const bool encoders_meet : {true, false}) {
    const ScreenModel screen = steady_screen(4000);
    MiniFleet fleet(screen, 2);
    for (int count = 0; count < 2; ++count) fleet.add_relay();
    fleet.end_source(1);
    fleet.run(30s);
    fleet.tamper = [&](const Packet& packet) {
      return encoders_meet || packet.from + packet.to != MiniFleet::kSecondEncoder;
    };
    fleet.restart_encoder(
        screen, 0, {.peer = MiniFleet::address_of(MiniFleet::kSecondEncoder), .voters = first_relays(2)});
    const Instant from = fleet.now();
    fleet.add_viewer(1);
    fleet.run(3s);
    const Duration took = fleet.events(EventKind::kKeyAccepted, from).at(0).at - from;
    EXPECT_GE(took, kKeySpacing);
    EXPECT_EQ(took < kKeySpacing + kConsentLife, encoders_meet);
  }
}

// It asks while its own vote sits out, and only the standby consents. So the key needs its own vote after
// all.
TEST(KeyFence, BindsAnOwnVoteThatCameFreeAfterTheOthersWereAsked) {
  const ScreenModel screen = steady_screen(4000);
  MiniFleet fleet(screen, 2);
  for (int count = 0; count < 2; ++count) fleet.add_relay();
  fleet.end_source(1);
  fleet.run(30s);
  Instant bound_until = kLongAgo;
  fleet.tamper = [&](const Packet& packet) {
    if (!is_between_servers(packet)) return true;
    bool is_voters_consent = false;
    wire::dispatch<wire::KeyConsent>(ByteView(packet.bytes).subspan(sizeof(SessionId)),
                                     [&](const wire::KeyConsent& consent) {
                                       if (packet.from == 0)
                                         bound_until = std::max(bound_until, fleet.now() + consent.wait);
                                       is_voters_consent = packet.from == 1 || packet.from == 2;
                                     });
    return !is_voters_consent;
  };
  fleet.restart_encoder(
      screen, 0, {.peer = MiniFleet::address_of(MiniFleet::kSecondEncoder), .voters = first_relays(2)});
  const Instant from = fleet.now();
  fleet.add_viewer(1);
  fleet.run(2500ms);
  const Instant key_at = fleet.events(EventKind::kKeyAccepted, from).at(0).at;
  fleet.end_source(1, false);
  fleet.end_source(0);
  fleet.run(1800ms);
  ASSERT_TRUE(fleet.encoder(1).status(fleet.now()).leads);
  EXPECT_GT(bound_until, key_at + 2s);
}

// The voters have only just started, and the encoders cannot hear each other.
TEST(KeyFence, TellsTheRelaysWhenTheNextKeyCanCome) {
  MiniFleet fleet(steady_screen(4000), 2);
  Instant forecast = kNever;
  fleet.tamper = [&](const Packet& packet) {
    if (!is_between_servers(packet)) return true;
    wire::dispatch<wire::Beacon>(Envelope::open(packet.bytes)->message, [&](const wire::Beacon& beacon) {
      const wire::StreamStatus& news = beacon.stream_status;
      if (packet.from == 0 && news.run != holdfast::Run{})
        forecast = fleet.now() + (news.next_key_at - news.source_now);
    });
    return packet.from + packet.to != MiniFleet::kSecondEncoder;
  };
  fleet.run(10s);
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(1500ms);
  const Instant first = forecast;
  fleet.run(1500ms);
  const auto keys = fleet.events(EventKind::kKeyAccepted);
  ASSERT_FALSE(keys.empty());
  EXPECT_LT(std::chrono::abs(keys.front().at - first), 200ms);
  EXPECT_LT(std::chrono::abs(keys.front().at + kKeySpacing - forecast), 200ms);
}

// Were its voter bound in vain, the winner's next key would wait for that after the heal.
TEST(KeyFence, TheSideOfASplitThatCanGetNoMajorityBindsNoVote) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 2; ++count) fleet.add_viewer(fleet.add_relay());
  fleet.add_viewer(1);
  fleet.run(10s);
  fleet.tamper = [](const Packet& packet) {
    return !is_between_servers(packet) || (packet.from <= 1) == (packet.to <= 1);
  };
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.viewer != 3 || dial.relay == 2; };
  const Instant split = fleet.now();
  while (!fleet.encoder(1).status(fleet.now()).leads && fleet.now() < split + 5s) fleet.run(20ms);
  fleet.add_viewer(2);
  fleet.run(1500ms);
  ASSERT_TRUE(fleet.encoder(1).status(fleet.now()).leads);
  const Instant healed = fleet.now();
  fleet.tamper = [](const Packet& /*packet*/) { return true; };
  fleet.run(500ms);
  fleet.add_viewer(1);
  fleet.run(3s);
  const auto keys = fleet.events(EventKind::kKeyAccepted, healed);
  ASSERT_FALSE(keys.empty());
  EXPECT_LT(keys.front().at - healed, 1200ms);
}

TEST(KeyFence, AReplayedVoteRequestBindsNoVote) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(10s);
  // With voter 1 down, the leader needs the standby's vote.
  fleet.tamper = [](const Packet& packet) {
    return !is_between_servers(packet) || (packet.from != 1 && packet.to != 1);
  };
  Bytes old(sizeof(SessionId));
  std::ranges::copy(bytes_of(wire::VoteRequest{.life = 77, .stamp = 5s, .wants_vote = true}),
                    std::back_inserter(old));
  std::size_t joiner = 0;
  for (int step = 0; step < 40; ++step) {
    fleet.send({.hop = Hop::kToEncoder, .from = 0, .to = MiniFleet::kSecondEncoder, .bytes = old});
    if (step == 20) joiner = fleet.add_viewer(3);
    fleet.run(100ms);
  }
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state, ViewerState::kLive);
}

// The leader's key reaches nobody until the other encoder has made one of its own.
TEST(KeyFence, AKeyWhoseVotesHaveLapsedIsNeverSent) {
  MiniFleet fleet(steady_screen(4000), {first_relays(3), first_relays(3)});
  for (int count = 0; count < 4; ++count) fleet.add_relay();
  fleet.run(30s);  // so that no cached key will do
  fleet.add_viewer(4);
  const std::uint64_t keys = fleet.encoder(0).status(fleet.now()).keys;
  bool holds_key_back = true;
  bool is_split = false;
  fleet.tamper = [&](const Packet& packet) {
    bool is_key_piece = false;
    if (packet.from == 0 && is_between_servers(packet)) {
      wire::dispatch<wire::Piece>(ByteView(packet.bytes).subspan(sizeof(SessionId)),
                                  [&](const wire::Piece& piece) { is_key_piece = is_key(piece.frame.kind); });
    }
    const auto is_with_leader = [](std::size_t server) { return server == 0 || server == 4; };
    const bool is_cut =
        is_split && is_between_servers(packet) && is_with_leader(packet.from) != is_with_leader(packet.to);
    return !is_cut && !(is_key_piece && holds_key_back);
  };
  while (fleet.encoder(0).status(fleet.now()).keys == keys) fleet.run(5ms);
  is_split = true;
  fleet.add_viewer(1);
  const Instant split_at = fleet.now();
  while (fleet.events(EventKind::kKeyAccepted, split_at).empty() && fleet.now() < split_at + 5s)
    fleet.run(20ms);
  ASSERT_EQ(fleet.encoder(1).status(fleet.now()).keys, 1U);
  holds_key_back = false;
  fleet.run(2s);

  EXPECT_GT(least_key_spacing(fleet), 2s);
}

TEST(KeyFence, RefusesJoinersUntilTheOperatorDeclaresTheOtherEncoderDead) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(8s);
  EXPECT_FALSE(fleet.encoder(1).declare_peer_dead(fleet.now())) << "it is heard";
  fleet.tamper = [](const Packet& packet) {
    return !is_between_servers(packet) || (packet.from > 2 && packet.to > 2);
  };
  fleet.run(6s);
  EXPECT_TRUE(fleet.encoder(1).status(fleet.now()).keys_blocked);

  const std::size_t joiner = fleet.add_viewer(3);
  fleet.run(2500ms);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state, ViewerState::kRefused);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).refusal, RefusalReason::kNoKey);

  EXPECT_TRUE(fleet.encoder(1).declare_peer_dead(fleet.now()));
  fleet.run(7s);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state, ViewerState::kLive);
  EXPECT_FALSE(fleet.encoder(1).status(fleet.now()).keys_blocked);

  fleet.tamper = [](const Packet& /*packet*/) { return true; };
  fleet.run(2s);
  EXPECT_FALSE(fleet.encoder(1).status(fleet.now()).peer_declared_dead);
}

void start_three_relays(MiniFleet& fleet) {
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(8s);
}

TEST(KeyFence, BelievesNoDeathOfAnEncoderThatARelayStillHears) {
  MiniFleet fleet(steady_screen(4000), 2);
  start_three_relays(fleet);
  const auto cut_encoders_apart = [](const Packet& packet) {
    return !is_between_servers(packet) || packet.from + packet.to != MiniFleet::kSecondEncoder;
  };
  fleet.tamper = cut_encoders_apart;
  fleet.run(6s);
  EXPECT_FALSE(fleet.encoder(1).declare_peer_dead(fleet.now()));

  fleet.tamper = [](const Packet& packet) {
    return !is_between_servers(packet) || (packet.from <= 2) == (packet.to <= 2);
  };
  fleet.run(6s);
  ASSERT_TRUE(fleet.encoder(1).declare_peer_dead(fleet.now()));
  fleet.tamper = cut_encoders_apart;
  fleet.run(3s);
  EXPECT_FALSE(fleet.encoder(1).status(fleet.now()).peer_declared_dead);
}

TEST(KeyFence, KeepsKeysApartAfterAnEncoderThatIsCutOffWasDeclaredDead) {
  const KnownIssue issue("keys-after-a-false-death", "least_key_spacing");
  MiniFleet fleet(steady_screen(4000), 2);
  start_three_relays(fleet);
  fleet.tamper = [](const Packet& packet) {
    return !is_between_servers(packet) || (packet.from <= 2) == (packet.to <= 2);
  };
  fleet.run(25s);
  ASSERT_TRUE(fleet.encoder(1).declare_peer_dead(fleet.now()));
  fleet.add_viewer(1);
  fleet.add_viewer(3);
  fleet.run(5s);
  EXPECT_GE(least_key_spacing(fleet), 2s);
}

TEST(KeyFence, DoesNotTakeItsOwnPauseForTheLossOfItsVoters) {
  MiniFleet fleet(steady_screen(4000), 2);
  start_three_relays(fleet);
  fleet.sleep(1100ms);
  fleet.run(5ms);
  EXPECT_FALSE(fleet.encoder(0).status(fleet.now()).keys_blocked);
}

}  // namespace
}  // namespace holdfast
