#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

TEST(AJoiner, IsSentTheStepAfterItsKeyAsSoonAsItConfirmsTheKey) {
  MiniFleet fleet(steady_screen(8000));
  fleet.add_relay();
  fleet.run(10s);
  // The first causes a key, which has aged when the second comes.
  fleet.add_viewer(1);
  fleet.run(1500ms);
  const Instant asked_at = fleet.now();
  fleet.add_viewer(1);
  fleet.run(1s);

  const ViewerId joiner = fleet.events(EventKind::kAdmitted, asked_at).at(0).event.viewer;
  auto spine = fleet.events(EventKind::kConfirmed, asked_at);
  std::erase_if(spine, [&](const MiniFleet::Stamped& each) {
    return each.event.viewer != joiner || each.event.frame_kind == FrameKind::kInner;
  });
  ASSERT_GE(spine.size(), 2U);
  ASSERT_EQ(spine[0].event.frame_kind, FrameKind::kJoinKey);
  EXPECT_LT(spine[1].at - spine[0].at, 2 * MiniFleet::kOneWay + 20ms);
}

}  // namespace
}  // namespace holdfast
