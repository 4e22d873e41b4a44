// Links that are nearly full, or too thin.
#include "run.h"

namespace holdfast {
namespace {

Scenario load_case(const std::string& name, double seconds) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/" + name + ".json");
  scenario.duration_s = seconds;
  return scenario;
}

// Forty relays take about 90 Mbit/s.
class ThinEncoderLink : public testing::TestWithParam<int> {};

TEST_P(ThinEncoderLink, CarriesEveryFrameAndEveryJoin) {
  Scenario scenario = load_case("thin-encoder-link", 40);
  scenario.encoder_link.mbps = {1.0 * GetParam(), 1.0 * GetParam()};
  const SimulatedRun run(scenario);
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.freezes, 0);
  EXPECT_GT(*run.report.all.fps_min, 29.5);
}

INSTANTIATE_TEST_SUITE_P(Mbps, ThinEncoderLink, testing::Values(50, 170));

}  // namespace
}  // namespace holdfast
