#include <gmock/gmock.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

class JustAfterAJoinKey : public testing::Test {
 protected:
  JustAfterAJoinKey() {
    fleet.run(30s);
    const Instant from = fleet.now();
    fleet.add_viewer(1);
    while (fleet.events(EventKind::kKeyAccepted, from).empty() && fleet.now() < from + 3s) fleet.run(20ms);
    keyed_at = fleet.now();
  }

  ViewerStatus watcher_status() { return fleet.viewer(watcher).status(fleet.now()); }

  MiniFleet fleet{steady_screen(4000)};
  std::size_t watcher = fleet.add_viewer(fleet.add_relay());
  Instant keyed_at;
};

TEST_F(JustAfterAJoinKey, ANewSizeFreezesNobodyAndGetsTheNextKey) {
  fleet.resize_screen();
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(4s);
  EXPECT_EQ(watcher_status().state, ViewerState::kLive);
  EXPECT_LT(watcher_status().longest_gap, 500ms);
  EXPECT_EQ(fleet.viewer(joiner).status(fleet.now()).state, ViewerState::kLive);
  const auto keys = fleet.events(EventKind::kKeyAccepted, keyed_at + 1ms);
  ASSERT_FALSE(keys.empty());
  EXPECT_EQ(keys.front().event.frame_kind, FrameKind::kSharedKey);
  EXPECT_LT(keys.front().at - keyed_at, 2500ms);
}

// Each place in the tree of references has its turn.
TEST_F(JustAfterAJoinKey, AFrameWithWrongPixelsFreezesNobodyAndNeedsNoKey) {
  for (int count = 0; count < 24; ++count) {
    fleet.spoil_next_frames(1);
    fleet.run(500ms + (count * 33ms));
  }
  EXPECT_EQ(watcher_status().state, ViewerState::kLive);
  EXPECT_LT(watcher_status().longest_gap, 250ms);
  EXPECT_EQ(fleet.encoder().status(fleet.now()).wrong_pictures, 24);
  EXPECT_LT(fleet.encoder().status(fleet.now()).common_age, 1s);
  EXPECT_TRUE(fleet.events(EventKind::kKeyAccepted, keyed_at + 1ms).empty());
}

TEST_F(JustAfterAJoinKey, TwoWrongFramesInARowGetAKey) {
  fleet.spoil_next_frames(2);
  fleet.run(4s);
  EXPECT_EQ(watcher_status().state, ViewerState::kLive);
  EXPECT_EQ(fleet.events(EventKind::kKeyAccepted, keyed_at + 1ms).size(), 1);
}

}  // namespace
}  // namespace holdfast
