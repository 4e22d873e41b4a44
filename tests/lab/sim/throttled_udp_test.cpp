#include <fmt/format.h>

#include "run.h"

namespace holdfast {
namespace {

class ThrottledUdp : public testing::TestWithParam<double> {};

TEST_P(ThrottledUdp, IsLeftForWebSocket) {
  const SimulatedRun run(small_scenario(fmt::format(
      R"({{"duration_s": 35, "stream": {{"sound": true}}, "links": {{"plain": {{"covered": false, "udp_mbps": {}}}}}}})",
      GetParam())));
  run.expect_all_checks();
  std::map<ViewerId, double> fps;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed))
    fps[event.viewer] += at > 20s ? 1.0 / 15 : 0;
  EXPECT_THAT(fps,
              testing::AllOf(testing::SizeIs(10), testing::Each(testing::Pair(testing::_, testing::Ge(28)))));
}

INSTANTIATE_TEST_SUITE_P(Mbps, ThrottledUdp, testing::Values(0.5, 1));

}  // namespace
}  // namespace holdfast
