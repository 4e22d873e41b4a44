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
