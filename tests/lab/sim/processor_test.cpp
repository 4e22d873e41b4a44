// The model of servers' CPUs and of sites' uplinks.
#include "lab/sim/processor.h"

#include "run.h"

namespace holdfast {
namespace {

TEST(AProcessor, TakesLongerByTheShareThatItLacks) {
  sim::Processor processor(0.5);
  processor.slow_down({.until = 1s, .share = 0.1});
  processor.wake(2ms);
  EXPECT_EQ(processor.ready_at(2ms), 10ms);
  for (int count = 0; count < 10; ++count) processor.shake_hands();
  while (processor.has_input()) processor.take_input(2ms, {});
  const Duration takes = from_seconds(10 * sim::Processor::kHandshake * 1e-6 / 0.5 / 0.1);
  EXPECT_LE(std::chrono::abs(processor.ready_at(2ms) - 10ms - takes), TimeSlices::kPeriod);
  EXPECT_EQ(processor.busy(50ms), 48ms);
  EXPECT_EQ(processor.ready_at(1002ms), 1002ms);
}

TEST(AProcessor, WithNoShareWorksOnlyOnceThatIsOver) {
  sim::Processor processor(std::nullopt);
  EXPECT_FALSE(processor.is_modelled(0s));
  processor.slow_down({.until = 1s});
  EXPECT_EQ(processor.ready_at(0s), 1s);
  EXPECT_FALSE(processor.is_modelled(1s));
  processor.slow_down({.until = kForever});
  EXPECT_EQ(processor.ready_at(0s), kForever);
}

TEST(ARelayWithLittleCpu, MeasuresItAndRefusesTheRest) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 14,
    "sites": [{"name": "near", "relays": [0, 0], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 100, "egress_mbps": 2000, "cores": 0.04}],
    "cohorts": [{"name": "class", "link": "plain", "count": 60, "relays": [0, 0], "joins": [{"from_s": 2, "to_s": 11, "count": 60}]}],
    "checks": {"refusals": "required"}})"));
  EXPECT_THAT(run.report.viewers.admitted, testing::AllOf(testing::Ge(16), testing::Le(45)));
  EXPECT_EQ(run.events(EventKind::kTurnedAway).at(0).event.count, raw(RefusalReason::kCpu));
}

// Each relay's stream would fit alone.
TEST(ASitesUplink, IsSharedByItsRelaysOnAnyNumberOfThreads) {
  Scenario scenario = small_scenario(R"({"duration_s": 12})");
  const auto displayed = [&](double mbps, unsigned threads) {
    for (SiteSpec& site : scenario.sites) site.uplink = {mbps, 4000};
    return SimulatedRun(scenario, 1, {.threads = threads}).events(EventKind::kDisplayed).size();
  };
  const std::size_t when_thin = displayed(2.5, 1);
  EXPECT_LT(when_thin, displayed(100, 1) * 9 / 10);
  EXPECT_EQ(when_thin, displayed(2.5, 3));
}

}  // namespace
}  // namespace holdfast
