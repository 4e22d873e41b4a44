#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// The keys that a member has had, some time after a break between its relay and the encoder.
std::uint32_t keys_after_break(Duration length, Hop lost) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_viewer(fleet.add_relay());
  fleet.run(5s);
  fleet.tamper = [&](Packet& packet) { return packet.hop != lost; };
  fleet.run(length);
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(4s);
  EXPECT_TRUE(fleet.viewer(0).status(fleet.now()).member);
  return fleet.viewer(0).status(fleet.now()).keys;
}

TEST(Session, OutlastsTheLongestBreakThatMustCostNoKey) {
  EXPECT_EQ(keys_after_break(1499ms, Hop::kToEncoder), 1U);
  EXPECT_EQ(keys_after_break(1499ms, Hop::kServerToRelay), 1U);
}

TEST(Session, EndsInAnyBreakLongEnoughToBeLeftOutOfADeclaration) {
  EXPECT_EQ(keys_after_break(1700ms, Hop::kToEncoder), 2U);
  EXPECT_EQ(keys_after_break(1700ms, Hop::kServerToRelay), 2U);
}

// A member's relay is cut from its parent one way. Its viewer's confirmations are lost meanwhile, so any
// frame of that time which is declared common has left the relay out.
void expect_key_if_left_out(Duration length, bool is_below_hub, bool is_upward, Duration phase) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t other = fleet.add_relay();
  const std::size_t relay = fleet.add_relay(is_below_hub ? other : 0);
  fleet.answers = [&](const MiniFleet::Dial& dial) { return (dial.viewer == 0) == (dial.relay == relay); };
  fleet.add_viewer(relay);
  fleet.add_viewer(other);
  fleet.run(5s + phase);
  const Instant began_at = fleet.now();
  fleet.tamper = [&](Packet& packet) {
    const bool is_between_servers = packet.hop == Hop::kToEncoder || packet.hop == Hop::kServerToRelay;
    return !is_between_servers || (is_upward ? packet.from : packet.to) != relay;
  };
  fleet.run(length);
  const FrameId first_unreported = fleet.events(EventKind::kMade, began_at + 20ms).front().event.frame;
  const bool was_left_out =
      std::ranges::any_of(fleet.events(EventKind::kCommonDeclared, began_at),
                          [&](const auto& each) { return each.event.frame >= first_unreported; });
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(5s);
  const auto viewer = fleet.viewer(0).status(fleet.now());
  EXPECT_TRUE(viewer.member);
  EXPECT_TRUE(!was_left_out || viewer.keys == 2);
}

TEST(Session, CostsAKeyWheneverADeclarationHasLeftItsRelayOut) {
  for (Duration length = 1500ms; length <= 1750ms; length += 25ms) {
    for (const int kind : {0, 1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << length / 1ms << " ms, of kind " << kind);
      for (const Duration phase : {0ms, 130ms, 270ms})
        expect_key_if_left_out(length, kind >= 2, kind % 2 == 0, phase);
    }
  }
}

TEST(Session, IsNotTrustedWhileItsBeaconsPassAndItsFramesDoNot) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t relay = fleet.add_relay();
  fleet.run(5s);
  EXPECT_TRUE(fleet.relay(relay).status(fleet.now()).attached);
  fleet.tamper = [](Packet& packet) {
    return packet.hop != Hop::kServerToRelay || packet.bytes.size() < 600;
  };
  fleet.run(3s);
  EXPECT_FALSE(fleet.relay(relay).status(fleet.now()).attached);
}

}  // namespace
}  // namespace holdfast
