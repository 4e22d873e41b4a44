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

Report behind_uplink(double mbps) {
  Scenario scenario = load_case("shared-uplink", 90);
  scenario.cohorts.front().shared->mbps = {mbps, mbps};
  return simulate_and_check(scenario, 1, {.threads = 1});
}

TEST(ABuildingsUplink, IsSentLittleMoreThanAFreeLink) {
  const Report free = behind_uplink(20'000);
  const Report shared = behind_uplink(520);
  EXPECT_EQ(describe_failures(shared, false), "");
  EXPECT_LT(*shared.all.bytes_ratio, 1.05 * *free.all.bytes_ratio);
  EXPECT_GT(*shared.all.fps_min, 29);
}

// The link is back at 32 s. Every viewer then needs a replay, and a key to be a member again.
TEST(ABuildingThatReturns, HasItsReplaysBeforeItsKeys) {
  const SimulatedRun run(load_case("building-returns", 41));
  std::map<ViewerId, TrueTime> live_at;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at > 32s && at - capture_of(event.frame) * Duration{1s} / 30 < 1s) live_at.emplace(event.viewer, at);
  }
  EXPECT_EQ(live_at.size(), 200);
  EXPECT_GT(std::ranges::count_if(live_at, [](const auto& each) { return each.second < 37500ms; }), 100);
}

}  // namespace
}  // namespace holdfast
