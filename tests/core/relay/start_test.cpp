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
  const std::size_t relay = fleet.add_relay(0, {.listed = {{RelayId{1}, "", "1"}}});
  fleet.run(10s);
  const KnownIssue issue("dark-start", "attached");
  EXPECT_TRUE(fleet.relay(relay).status(fleet.now()).attached);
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
