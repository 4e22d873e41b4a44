// A relay that no student can connect to, as when its certificate has expired.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// Relay 1 is full, and relay 2 has far more seats than the rest.
class UnreachableRelay : public testing::Test {
 protected:
  UnreachableRelay() {
    for (const std::uint32_t seats : {1, 100, 3, 3}) fleet.add_relay(0, {.max_viewers = seats});
    fleet.run(3s);
    fleet.add_viewer(1);
    fleet.run(3s);
    fleet.relay(2).set_reachable(false);
    fleet.run(2s);
  }

  MiniFleet fleet{steady_screen(4000)};
};

TEST_F(UnreachableRelay, IsNamedToNoJoinerUntilItIsWell) {
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay != 2; };
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(4s);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state, ViewerState::kLive);
  const auto is_in_vain = [&](const auto& dial) { return dial.viewer == joiner && dial.relay == 2; };
  EXPECT_EQ(std::ranges::count_if(fleet.dials, is_in_vain), 0);
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).fleet.free_seats, 5U);

  fleet.relay(2).set_reachable(true);
  fleet.run(2s);
  EXPECT_THAT(fleet.relay(1).status(fleet.now()).other_relays, testing::Contains("2"));
}

// It may be its own clock that is wrong.
TEST_F(UnreachableRelay, StillAdmitsWhoeverGetsThrough) {
  for (const std::size_t relay : {3, 4}) fleet.relay(relay).set_reachable(false);
  fleet.run(2s);
  const std::size_t joiner = fleet.add_viewer(2);
  fleet.run(4s);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state, ViewerState::kLive);
}

}  // namespace
}  // namespace holdfast
