// A relay that has just started finds the fleet's one stream.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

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

// Only it has heard that the encoder's name means a new host.
TEST(ANewRelay, InTheMiddleOfAMoveTakesNoSecondStream) {
  const ScreenModel screen = steady_screen(4000);
  MiniFleet fleet(screen);
  fleet.add_viewer(fleet.add_relay());
  fleet.run(3s);
  fleet.add_encoder_on_new_host(screen);
  fleet.add_viewer(fleet.add_relay(MiniFleet::kSecondEncoder));
  fleet.run(10s);
  const auto feeds_members = [&](std::size_t index) {
    return fleet.encoder(index).status(fleet.now()).fleet.members > 0;
  };
  const KnownIssue issue("second-stream-in-a-move", "feeds_members");
  EXPECT_NE(feeds_members(0), feeds_members(1));
}

}  // namespace
}  // namespace holdfast
