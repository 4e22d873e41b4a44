// Refusals that a viewer makes for itself are counted too.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

std::uint32_t refusals_after_a_redirect(bool is_other_reachable) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay(0, {.max_viewers = 1});
  fleet.add_relay();
  fleet.run(3s);
  fleet.answers = [&](const MiniFleet::Dial& dial) { return dial.relay == 1 || is_other_reachable; };
  fleet.add_viewer(1);
  fleet.run(3s);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(15s);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state == ViewerState::kLive, is_other_reachable);
  EXPECT_TRUE(fleet.events(EventKind::kTurnedAway).empty());
  return fleet.relay(1).status(fleet.now()).own.refusals;
}

TEST(RefusalCount, IncludesAViewerThatCannotReachTheSeatThatItIsOffered) {
  EXPECT_EQ(refusals_after_a_redirect(true), 0U);
  EXPECT_GT(refusals_after_a_redirect(false), 0U);
}

TEST(RefusalCount, IncludesAJoinerForWhomNoKeyCanBeMade) {
  MiniFleet fleet(steady_screen(4000), 2);
  for (int count = 0; count < 2; ++count) fleet.add_relay();
  fleet.add_viewer(1);
  fleet.run(30s);
  fleet.tamper = [](const Packet& packet) {
    return packet.from != 2 && packet.from != MiniFleet::kSecondEncoder;
  };
  fleet.run(10s);
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).own.refusals, 0U);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(10s);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).refusal, RefusalReason::kNoKey);
  EXPECT_GT(fleet.relay(1).status(fleet.now()).own.refusals, 0U);
}

}  // namespace
}  // namespace holdfast
