#include <gtest/gtest.h>

#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

bool is_between(const Packet& packet, std::size_t one, std::size_t other) {
  const bool is_of_servers = packet.hop == Hop::kToEncoder || packet.hop == Hop::kServerToRelay;
  return is_of_servers && std::minmax(packet.from, packet.to) == std::minmax(one, other);
}

// Has `edit` change the message between servers, if it is a `Message`.
template <typename Message>
bool rewrite_in_session(Packet& packet, const std::function<Bytes(Message)>& edit) {
  const Bytes original = packet.bytes;
  return wire::dispatch<Message>(ByteView(original).subspan(sizeof(SessionId)), [&](const Message& message) {
    packet.bytes.resize(sizeof(SessionId));
    std::ranges::copy(edit(message), std::back_inserter(packet.bytes));
  });
}

TEST(Uplink, FindsAFedRelayWhenTheEncoderAndItsSpareAreBehindOneBrokenLink) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 4; ++count) fleet.add_relay();
  fleet.run(5s);
  fleet.tamper = [](Packet& packet) { return !is_between(packet, 2, 0) && !is_between(packet, 2, 1); };
  fleet.run(3s);
  const RelayStatus cut = fleet.relay(2).status(fleet.now());
  EXPECT_TRUE(cut.attached);
  EXPECT_FALSE(cut.starved);

  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(1s);
  EXPECT_EQ(fleet.relay(2).status(fleet.now()).parent, kRoot);
}

// A parent with no room for another spare child gives no answer.
TEST(Uplink, AsksAnotherSpareParentWhenTheFirstDoesNotAnswer) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(3s);
  const std::size_t newcomer = fleet.add_relay();
  std::size_t full = 0;
  fleet.tamper = [&](Packet& packet) {
    if (full == 0 && packet.from == newcomer) full = packet.to;
    return full == 0 || !is_between(packet, newcomer, full);
  };
  fleet.run(1400ms);
  ASSERT_NE(full, 0U);
  EXPECT_TRUE(fleet.relay(newcomer).status(fleet.now()).has_spare_parent);
}

TEST(Uplink, ThatCannotReachTheEncoderLeavesARelayThatDrainsForAnother) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.add_viewer(2);
  fleet.run(5s);
  fleet.tamper = [](Packet& packet) { return !is_between(packet, 2, 0); };
  fleet.run(3s);
  const std::size_t stand_in = raw(fleet.relay(2).status(fleet.now()).parent);
  const std::uint32_t keys = fleet.viewer(0).status(fleet.now()).keys;
  fleet.relay(stand_in).drain(fleet.now());
  fleet.run(2s);
  EXPECT_TRUE(fleet.relay(stand_in).status(fleet.now()).drained);
  EXPECT_TRUE(fleet.relay(2).status(fleet.now()).attached);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).keys, keys);
}

TEST(Uplink, ThatIsReferredToItsOwnChildClosesNoRing) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t hub = fleet.add_relay();
  const std::size_t child = fleet.add_relay(hub);
  fleet.run(3s);
  const Instant from = fleet.now();
  int referrals = 0;
  bool is_told_to_move = false;
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop != Hop::kServerToRelay || packet.from != 0) return true;
    is_told_to_move = is_told_to_move || rewrite_in_session<wire::Beacon>(packet, [](const auto& /*beacon*/) {
                        return bytes_of(wire::Dismissal{.handover = true});
                      });
    referrals +=
        rewrite_in_session<wire::Grant>(
            packet,
            [&](const auto& grant) {
              return bytes_of(wire::Referral{grant.nonce, {.port = static_cast<std::uint16_t>(child)}});
            })
            ? 1
            : 0;
    return true;
  };
  fleet.run(400ms);
  ASSERT_GT(referrals, 0);
  for (const auto& [at, attached] : fleet.events(EventKind::kAttached, from))
    EXPECT_NE(raw(attached.relay), child);
}

TEST(Follower, LeavesTheViewersOfASmallRelayTheirPartOfItsLink) {
  MiniFleet fleet(steady_screen(22'000), std::vector(2, std::vector{RelayId{1}}));
  fleet.tamper = [](Packet& packet) {
    return packet.from != MiniFleet::kSecondEncoder && packet.to != MiniFleet::kSecondEncoder;
  };
  fleet.add_relay(0, {.egress_mbps = 43.1});
  for (int count = 0; count < 3; ++count) fleet.add_viewer(1);
  fleet.run(25s);
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(8s);
  EXPECT_TRUE(fleet.encoder(1).status(fleet.now()).ready);
  for (std::size_t viewer = 0; viewer < 3; ++viewer) {
    const ViewerStatus status = fleet.viewer(viewer).status(fleet.now());
    EXPECT_GT(status.frames_displayed, 850U);
    EXPECT_LT(status.longest_gap, 150ms);
  }
}

TEST(Follower, IsFedByARelayThatDrains) {
  MiniFleet fleet(steady_screen(4000), 2);
  fleet.add_relay();
  fleet.add_relay();
  fleet.run(5s);
  fleet.relay(1).drain(fleet.now());
  fleet.relay(2).drain(fleet.now());
  fleet.run(5s);
  EXPECT_TRUE(fleet.encoder(1).status(fleet.now()).ready);
}

TEST(Uplink, ThatGetsBeaconsAndNoFramesDoesNotHoldUpTheCommonFrameForItsGuests) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_viewer(fleet.add_relay(0, {.max_viewers = 1}));
  fleet.add_viewer(fleet.add_relay(0, {.max_viewers = 1}));
  fleet.run(5s);
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kServerToRelay || packet.to != 2; };
  fleet.run(2s);
  const Instant from = fleet.now();
  fleet.tamper = [](Packet& packet) {
    return packet.hop != Hop::kServerToRelay || packet.to != 2 ||
           packet.bytes[sizeof(SessionId)] != wire::Piece::kType;
  };
  for (int step = 0; step < 12; ++step) {
    fleet.run(500ms);
    ASSERT_LT(fleet.encoder().status(fleet.now()).common_age, 2s) << step;
  }
  EXPECT_TRUE(fleet.events(EventKind::kDemoted, from).empty());
}

bool empty_reports(Packet& packet) {
  if (packet.hop != Hop::kToEncoder) return true;
  rewrite_in_session<wire::Report>(packet, [](wire::Report report) {
    report.holdings = {.abstains = false};
    return bytes_of(report);
  });
  return true;
}

TEST(CommonFrame, MovesAgainAfterAStopOfAnyLength) {
  for (Duration stop = 6s; stop < 16s; stop += 2300ms) {
    MiniFleet fleet(steady_screen(4000));
    fleet.add_viewer(fleet.add_relay());
    fleet.run(5s);
    fleet.tamper = empty_reports;
    fleet.run(stop);
    ASSERT_FALSE(fleet.viewer(0).status(fleet.now()).member);
    fleet.tamper = [](Packet& /*packet*/) { return true; };
    fleet.run(4s);
    EXPECT_TRUE(fleet.viewer(0).status(fleet.now()).member) << stop.count();
    EXPECT_LT(fleet.encoder().status(fleet.now()).common_age, 2s) << stop.count();
  }
}

TEST(CommonFrame, HasItsTrueAgeAtARelayWhoseCacheHasDroppedIt) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t relay = fleet.add_relay();
  fleet.add_viewer(relay);
  fleet.run(5s);
  fleet.tamper = empty_reports;
  fleet.run(45s);
  fleet.add_viewer(relay);  // until its key comes, the cache keeps all since the last one
  fleet.run(5s);
  ASSERT_TRUE(fleet.encoder().status(fleet.now()).common_age > 45s) << "the frame has moved";
  EXPECT_GT(fleet.relay(relay).status(fleet.now()).common_age, 45s);
}

TEST(Uplink, TakesSoundOnlyFromAParentThatHasItsOwnEncodersStream) {
  MiniFleet fleet(steady_screen(4000), 2);
  fleet.add_viewer(fleet.add_relay());
  fleet.add_relay();
  fleet.run(5s);
  const auto passes_on_sound_from = [&](std::size_t encoder) {
    const Epoch epoch = fleet.encoder().status(fleet.now()).epoch;
    bool has_passed = false;
    fleet.tamper = [&](Packet& packet) {
      has_passed = has_passed || (packet.hop == Hop::kToViewer && packet.bytes[0] == wire::Sound::kType);
      if (packet.hop != Hop::kServerToRelay || packet.from != encoder || packet.to != 1) return true;
      Packet sound = packet;
      const bool is_beacon = rewrite_in_session<wire::Beacon>(sound, [&](const auto& /*beacon*/) {
        const SourceTime captured = fleet.relay(1).source_time(fleet.now()).second;
        return bytes_of(wire::Sound{wire::epoch_tag(epoch), {{captured, Bytes(20)}}});
      });
      if (is_beacon) fleet.send(sound);
      return true;
    };
    fleet.run(500ms);
    return has_passed;
  };
  EXPECT_FALSE(passes_on_sound_from(MiniFleet::kSecondEncoder));
  EXPECT_TRUE(passes_on_sound_from(0));
}

}  // namespace
}  // namespace holdfast
