#include <set>

#include "run.h"

namespace holdfast {
namespace {

// A scenario of scenarios/crowd with a quarter of its class, on relays that are as full.
Scenario quarter_of(const std::string& name) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/crowd/" + name + ".json");
  for (SiteSpec& site : scenario.sites) site.egress_mbps = (site.egress_mbps - 8) / 4 + 8;
  for (CohortSpec& cohort : scenario.cohorts) {
    cohort.count = 0;
    for (WaveSpec& wave : cohort.joins) cohort.count += wave.count /= 4;
  }
  return scenario;
}

std::ptrdiff_t count_from(const SimulatedRun& run, EventKind kind, TrueTime from) {
  return std::ranges::count_if(run.events(kind), [&](const StampedEvent& each) { return each.at >= from; });
}

TEST(AFullFleet, OutwaitsItsRelaysHiccupsAndHuntsForNoSpares) {
  const SimulatedRun run(quarter_of("hiccup"));
  run.expect_all_checks();
  EXPECT_LT(count_from(run, EventKind::kAdmitted, 15s), 4 * 0.02 * 179);
  EXPECT_LT(count_from(run, EventKind::kOpened, 12s), 10);
}

TEST(AFullFleet, FeedsALostRelaysViewersFirstAndCountsThemAgainInTime) {
  const SimulatedRun run(quarter_of("relay-turn"));
  EXPECT_LT(run.report.all.failover_ms.max.value(), 400);
  const KnownIssue issue("late-rejoin", "kLeftOut", KnownIssue::kSometimes);
  EXPECT_EQ(run.report.violations(Rule::kLeftOut), 0);
}

// A third of the class needs keys, which fill the six links that are left for 3.7 s of the 4.7 that they
// have.
TEST(AFullFleet, ThatLosesASiteEndsAllItsLinesOfKeysInTime) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/crowd/site-lost.json");
  scenario.duration_s = 23;
  EXPECT_EQ(describe_failures(simulate_and_check(scenario, 501, {.threads = 1}), false), "");
}

// Its viewers are offline from 15 s to 18 s.
TEST(AFullFleet, ThatBlinksShakesFewHandsSendsLittleIntoDeadLinksAndIsSoonLive) {
  const SimulatedRun run(quarter_of("blink"));
  run.expect_all_checks();
  EXPECT_LT(count_from(run, EventKind::kOpened, 15s), 179);
  EXPECT_LT(count_from(run, EventKind::kSent, 16500ms) - count_from(run, EventKind::kSent, 17s), 179 * 40);
  std::set<ViewerId> live;
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at > 18s && at < 19s && at - capture_of(event.frame) * Duration{1s} / 30 < 1s)
      live.insert(event.viewer);
  }
  EXPECT_GT(live.size(), 179 * 3 / 4);
  TrueTime stale_at{};
  for (const auto& [at, event] : run.events(EventKind::kDisplayed)) {
    if (at - capture_of(event.frame) * Duration{1s} / 30 > 1s) stale_at = std::max(stale_at, at);
  }
  EXPECT_LT(stale_at, 20s);
}

TEST(ACrowd, ThinsNoJoinerWhoseKeyMeetsABurstOfLoss) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/crowd/blink.json");
  scenario.events.clear();
  scenario.duration_s = 12;
  std::erase_if(scenario.cohorts, [](const CohortSpec& cohort) { return cohort.name != "campus_weak"; });
  scenario.cohorts.front().count = scenario.cohorts.front().joins.front().count = 250;
  EXPECT_GT(SimulatedRun(scenario).report.all.fps_min.value(), 27);
}

// With a fifth to spare, as in the file.
Scenario building_of(std::uint32_t students, const std::string& name) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/crowd/" + name + ".json");
  scenario.duration_s = std::min(scenario.duration_s, 37.0);
  CohortSpec& building = scenario.cohorts.front();
  building.count = building.joins.front().count = building.shared->size = students;
  building.shared->mbps = {2.76 * students, 2.76 * students};
  return scenario;
}

TEST(ABuilding, ThatLosesItsRelayIsNotFrozenByItsKeys) {
  for (const std::uint32_t students : {40, 150}) {
    const SimulatedRun run(building_of(students, "building-relay"));
    run.expect_all_checks();
    EXPECT_EQ(run.report.all.freezes, 0U) << students;
  }
}

TEST(ABuilding, GoesBackByTurnsToARelayThatStoodStill) {
  const SimulatedRun run(building_of(150, "building-hiccup"), 511);
  run.expect_all_checks();
  EXPECT_LT(run.report.all.freezes, 4U);
  const KnownIssue issue("crowded-building", "freezes", KnownIssue::kSometimes);
  EXPECT_EQ(run.report.all.freezes, 0U);
}

SimulationFigures run_on_hosts(const std::string& hosts) {
  const Scenario scenario = small_scenario(R"({"duration_s": 12, "hosts": )" + hosts + R"(,
      "cohorts": [{"name": "class", "link": "plain", "count": 8, "relays": [0, 0],
                   "joins": [{"from_s": 1, "to_s": 2, "count": 8}]}]})");
  return simulate(World(scenario, 1), *make_memory_store());
}

TEST(AHostsCard, QueuesWhatASqueezeHoldsBackAndDrainsAfterIt) {
  const SimulationFigures figures =
      run_on_hosts(R"({"queue_ms": 30000, "squeezes": [{"from_s": 5, "to_s": 7, "encoder_mbps": 1}]})");
  const std::vector<CardSecond>& seconds = figures.encoder_cards.at(0);
  EXPECT_LT(seconds.at(4).longest_queue, 50ms);
  EXPECT_GT(seconds.at(5).longest_queue, 500ms);
  EXPECT_LT(seconds.at(10).longest_queue, 50ms);
}

TEST(AHost, ThatStallsSendsNothingMeanwhile) {
  const SimulationFigures figures = run_on_hosts(R"({"queue_ms": 50, "stalls": {"every_s": 1, "ms": 3000}})");
  for (const std::vector<CardSecond>& seconds : figures.relay_cards)
    EXPECT_GE(std::ranges::count(seconds, 0U, &CardSecond::offered_bytes), 3);
}

// Its hosts stall for up to 120 ms. Their cards are squeezed from 20 to 25 s.
TEST(ACampusWhoseNetworkQueues, KeepsItsLeadersThroughStallsAndSeatsEveryoneAfterwards) {
  const SimulatedRun run(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/collapse.json"), 101);
  EXPECT_EQ(count_from(run, EventKind::kLed, 5s), count_from(run, EventKind::kLed, 20s));
  EXPECT_EQ(count_from(run, EventKind::kLed, 30s), 0);
  EXPECT_EQ(count_from(run, EventKind::kRefused, 30s), 0);
  EXPECT_GE(count_from(run, EventKind::kDisplayed, 30s), 240 * 12 * 28);
}

double growth_in_collapse(std::uint64_t seed) {
  const Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/collapse.json");
  const SimulationFigures figures = simulate(World(scenario, seed), *make_memory_store());
  const auto busiest = [&](std::size_t from_s, std::size_t to_s) {
    std::uint64_t most = 0;
    for (const std::vector<CardSecond>& seconds : figures.relay_cards) {
      for (std::size_t second = from_s; second < to_s; ++second)
        most = std::max(most, seconds.at(second).offered_bytes);
    }
    return static_cast<double>(most);
  };
  return busiest(20, 42) / busiest(12, 20);
}

// On the second seed the two queues together outlast the sessions' leases. The first is near the limit.
TEST(ACampusWhoseNetworkQueues, SendsLittleMoreThanWhenCalm) {
  const double growth = std::max(growth_in_collapse(1), growth_in_collapse(2));
  const KnownIssue issue("collapse", "growth");
  EXPECT_LT(growth, 1.3);
}

}  // namespace
}  // namespace holdfast
