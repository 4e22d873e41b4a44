// One student's freeze reaches the fleet's count, whether that student stays or turns to another relay.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

std::uint32_t counted_after(Duration outage, bool can_leave) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(3s);
  fleet.answers = [&](const MiniFleet::Dial& dial) { return dial.relay == 2 || can_leave; };
  const std::size_t viewer = fleet.add_viewer(2);
  fleet.run(10s);
  // A spare that took over at once would leave no freeze.
  const Instant cut_at = fleet.now();
  fleet.tamper = [&](const Packet& packet) {
    return packet.hop != Hop::kToViewer || fleet.now() > cut_at + (packet.from == 2 ? outage : 600ms);
  };
  fleet.run(10s);
  EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).freezes, 1U);
  std::uint32_t counted = 0;
  for (const std::size_t relay : {1, 2, 3}) counted += fleet.relay(relay).status(fleet.now()).own.freezes;
  return counted;
}

TEST(FreezeCount, HasALoneFreezeOfAStudentWhoHasASpare) {
  for (const Duration outage : {600ms, 1500ms, 4000ms})
    EXPECT_EQ(counted_after(outage, true), 1U) << to_seconds(outage);
}

TEST(FreezeCount, HasALoneFreezeOfAStudentWhoHasOneRelay) {
  for (const Duration outage : {600ms, 1500ms, 4000ms})
    EXPECT_EQ(counted_after(outage, false), 1U) << to_seconds(outage);
}

}  // namespace
}  // namespace holdfast
