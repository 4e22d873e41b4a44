#include <gtest/gtest.h>

#include <utility>

#include "core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// The parameter moves the change of size across a spine step, and across the making of a join key.
class ScreenResize : public testing::TestWithParam<int> {};

TEST_P(ScreenResize, CostsNoMemberItsMembershipAndLetsAJoinerIn) {
  MiniFleet fleet(steady_screen(20'000));
  fleet.add_viewer(fleet.add_relay());
  fleet.add_viewer(fleet.add_relay(1));
  fleet.run(8s);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(GetParam() * 1ms);
  fleet.resize_screen();
  fleet.run(7s);

  for (const auto& [at, event] : fleet.events(EventKind::kDemoted)) EXPECT_EQ(raw(event.viewer), joiner);
  for (std::size_t viewer = 0; viewer <= joiner; ++viewer) {
    const ViewerStatus status = fleet.viewer(viewer).status(fleet.now());
    EXPECT_EQ(status.state, ViewerState::kLive);
    EXPECT_TRUE(status.member);
    EXPECT_EQ(status.checksum_failures, 0U);
  }
  int shared_keys = 0;
  Instant last_key_at = kLongAgo;
  for (const auto& [at, event] : fleet.events(EventKind::kMade)) {
    if (!is_key(event.frame_kind)) continue;
    EXPECT_GE(at - std::exchange(last_key_at, at), 2s);
    if (event.frame_kind == FrameKind::kSharedKey) ++shared_keys;
  }
  EXPECT_EQ(shared_keys, 2);
  EXPECT_LT(fleet.encoder().status(fleet.now()).common_age, 1s);
}

INSTANTIATE_TEST_SUITE_P(MillisecondsAfterAJoin, ScreenResize,
                         testing::Values(0, 30, 100, 200, 400, 700, 2600));

}  // namespace
}  // namespace holdfast
