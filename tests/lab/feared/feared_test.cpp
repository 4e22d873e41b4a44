#include <gmock/gmock.h>

#include <sstream>

#include "lab/check/check.h"
#include "lab/sim/simulation.h"

namespace holdfast {
namespace {

Scenario load(const std::string& name) {
  return load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/" + name + ".json");
}

Report run_and_expect_to_pass(const Scenario& scenario) {
  Report report = simulate_and_check(scenario, scenario.seeds.front());
  std::ostringstream text;
  print_report(report, text);
  EXPECT_TRUE(report.passed()) << text.str();
  return report;
}

// The first two events are one silent and one slow viewer, and the last two a succession of each kind.
TEST(Feared, ViewersWithABacklogCostTheOthersATenthMoreAtMost) {
  Scenario scenario = load("backlog");
  const std::vector<FaultSpec> events = std::exchange(scenario.events, {});
  const Report calm = run_and_expect_to_pass(scenario);
  for (const std::size_t count : {2, 4}) {
    scenario.events.assign(events.begin(), events.begin() + static_cast<std::ptrdiff_t>(count));
    const Report troubled = run_and_expect_to_pass(scenario);
    EXPECT_GT(troubled.links.at("laggard").delay_ms.max, 2000) << "nobody had a backlog";
    for (const auto& [link, figures] : calm.links) {
      if (link != "laggard") {
        EXPECT_LE(troubled.links.at(link).sent_bytes, figures.sent_bytes * 11 / 10) << link << ", " << count;
      }
    }
  }
}

TEST(Feared, FiveHundredJoinsInTenSecondsMakeSixKeyFramesAtMost) {
  const Scenario scenario = load("join-storm");
  const double storm_starts_s = scenario.cohorts.front().joins.back().from_s;
  const Report report = run_and_expect_to_pass(scenario);
  EXPECT_EQ(report.all.join_ms.samples, 600U);
  EXPECT_LE(
      std::ranges::count_if(report.key_frames_at_s, [&](double at_s) { return at_s >= storm_starts_s; }), 6);
  EXPECT_EQ(report.key_bytes_to_members, 0U);
}

TEST(Feared, NinetyThousandConfirmationsASecondBecomeFourHundredTrueReports) {
  const Report report = run_and_expect_to_pass(load("report-storm"));
  EXPECT_GE(report.confirmations_peak, 90'000U);
  EXPECT_LE(report.encoder_reports_peak, 400U);
  EXPECT_GT(report.common_age_ms.samples, 20U) << "nothing was declared common";
}

}  // namespace
}  // namespace holdfast
