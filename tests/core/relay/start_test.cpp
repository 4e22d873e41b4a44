// A relay that has just started finds the fleet's one stream.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

TEST(ANewRelay, ThatCannotReachTheEncoderIsFedByAnother) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay();
  fleet.run(3s);
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kToEncoder || packet.from != 2; };
  const std::size_t relay = fleet.add_relay();
  fleet.relay(relay).set_listed_relays({MiniFleet::address_of(1)});
  fleet.add_viewer(relay);
  fleet.run(3s);
  EXPECT_TRUE(fleet.relay(relay).status(fleet.now()).attached);
  fleet.run(3s);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).state, ViewerState::kLive);
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(2s);
  EXPECT_EQ(fleet.relay(relay).status(fleet.now()).parent, kRoot);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).keys, 1U);
}

TEST(ANewRelay, AsksNoOtherWhileAFarEncodersAnswerIsOnItsWay) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay();
  fleet.run(3s);
  fleet.tamper = [&](Packet& packet) {
    const bool is_far = packet.hop == Hop::kToEncoder && packet.from == 2;
    if (is_far) fleet.send(packet, 250ms);
    return !is_far;
  };
  const Instant started_at = fleet.now();
  fleet.relay(fleet.add_relay()).set_listed_relays({MiniFleet::address_of(1)});
  fleet.run(1s);
  EXPECT_EQ(fleet.events(EventKind::kAttached, started_at).at(0).event.relay, kRoot);
}

}  // namespace
}  // namespace holdfast
