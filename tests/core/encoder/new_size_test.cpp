#include <gmock/gmock.h>

#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

TEST(NewSize, FreezesNobodyJustAfterAJoinKey) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t watcher = fleet.add_viewer(fleet.add_relay());
  fleet.run(30s);
  const Instant from = fleet.now();
  fleet.add_viewer(1);
  while (fleet.events(EventKind::kKeyAccepted, from).empty() && fleet.now() < from + 3s) fleet.run(20ms);
  fleet.resize_screen();
  fleet.run(4s);
  EXPECT_EQ(fleet.viewer(watcher).status(fleet.now()).state, ViewerState::kLive);
  const KnownIssue issue("new-size-waits-for-a-key", "longest_gap");
  EXPECT_LT(fleet.viewer(watcher).status(fleet.now()).longest_gap, 500ms);
}

}  // namespace
}  // namespace holdfast
