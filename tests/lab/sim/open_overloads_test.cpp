// Overloads that still reach those who watch.
#include <ranges>

#include "run.h"

namespace holdfast {
namespace {

// Its 32 viewers take about 65 Mbit/s once the screen moves, at 20 s.
TEST(ALinkThatWasAlwaysSlow, SeatsNoMoreOnAStillScreenThanItCanServe) {
  Scenario scenario = small_scenario(R"({"duration_s": 28,
    "stream": {"phases": [{"kind": "still", "frames": 600}, {"kind": "steady", "frames": 600}]},
    "cohorts": [{"name": "class", "link": "plain", "count": 32, "relays": [0, 0],
                 "joins": [{"from_s": 3, "to_s": 18, "count": 32}]}],
    "events": [{"at_s": 1, "kind": "degrade", "who": {"relay_ids": [0]}, "for_s": 27, "loss_pct": 0}]})");
  scenario.events.front().kind = Disruption::kRate;
  scenario.events.front().mbps = 40;
  scenario.sites.resize(1);
  scenario.sites.front().relays = {0, 0};
  const SimulatedRun run(scenario);
  EXPECT_EQ(describe_failures(run.report, true), "");
  std::map<ViewerId, double> shown;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed))
    shown[event.viewer] += at >= 22s && at < 27s ? 1 : 0;
  ASSERT_GE(shown.size(), 4U);
  const double least_fps = std::ranges::min(std::views::values(shown)) / 5;
  EXPECT_GE(least_fps, 5);
  const KnownIssue issue("slow-relay-link", "least_fps");
  EXPECT_GE(least_fps, 28);
}

TEST(OverloadBehindThinUplinks, StaysAtItsSiteOnAnotherSeedToo) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/thin-uplinks.json");
  scenario.duration_s = 36;
  const SimulatedRun run(scenario, 702);
  for (const Check check : {Check::kReferences, Check::kChecksums, Check::kCommon, Check::kKeyFrames})
    EXPECT_EQ(run.report.violations(check), 0U);
  const auto misses = run.report.violations(Check::kRecovery) + run.report.violations(Check::kMembership);
  EXPECT_LT(misses, 100U);
  const KnownIssue issue("overload-spreads", "misses", KnownIssue::kSometimes);
  EXPECT_EQ(misses, 0U);
}

}  // namespace
}  // namespace holdfast
