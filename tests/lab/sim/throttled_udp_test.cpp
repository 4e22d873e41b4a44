#include <fmt/format.h>

#include "kits/known_kit/known_issue.h"
#include "run.h"

namespace holdfast {
namespace {

// From second 20 on. With no queue the throttle is a policer.
double least_fps_behind_throttle(double mbps, int queue_ms) {
  const SimulatedRun run(small_scenario(fmt::format(
      R"({{"duration_s": 35, "stream": {{"sound": true}},
          "links": {{"plain": {{"covered": false, "udp_mbps": {}, "udp_queue_ms": {}}}}}}})",
      mbps, queue_ms)));
  run.expect_all_checks();
  std::map<ViewerId, double> fps;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed))
    fps[event.viewer] += at > 20s ? 1.0 / 15 : 0;
  EXPECT_THAT(fps, testing::SizeIs(10));
  double least = 30;
  for (const auto& [viewer, rate] : fps) least = std::min(least, rate);
  return least;
}

class ThrottledUdp : public testing::TestWithParam<double> {};

TEST_P(ThrottledUdp, IsLeftForWebSocket) {
  EXPECT_GE(least_fps_behind_throttle(GetParam(), 0), 28);
}

TEST_P(ThrottledUdp, IsLeftThoughItQueues) {
  const double fps = least_fps_behind_throttle(GetParam(), 200);
  EXPECT_GE(fps, GetParam() < 1 ? 0.05 : 1);
  const KnownIssue issue("queueing-udp-throttle", "fps");
  EXPECT_GE(fps, 28);
}

INSTANTIATE_TEST_SUITE_P(Mbps, ThrottledUdp, testing::Values(0.5, 1));

}  // namespace
}  // namespace holdfast
