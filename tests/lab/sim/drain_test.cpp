#include <fmt/format.h>

#include "run.h"

namespace holdfast {
namespace {

class RollingRestart : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(WithOwnCertificates, RollingRestart, testing::Bool());

TEST_P(RollingRestart, CostsNoKeyAndNoFreeze) {
  const SimulatedRun run(small_scenario(fmt::format(R"({{"own_certificates": {}, "events": [
      {{"at_s": 6, "kind": "drain", "who": {{"relay_ids": [0]}}}},
      {{"at_s": 9, "kind": "drain", "who": {{"relay_ids": [1]}}}},
      {{"at_s": 12, "kind": "drain", "who": {{"relay_ids": [2]}}}},
      {{"at_s": 15, "kind": "drain", "who": {{"relay_ids": [3]}}}}]}})",
                                                    GetParam())));
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.events(EventKind::kAttached).size(), 8);
  EXPECT_GE(run.events(EventKind::kHandedOver).size(), 10);
  EXPECT_EQ(run.report.key_bytes_to_members, 0);
}

TEST(ADrain, HandsOverAViewerWithAVeryLongRoundTrip) {
  const SimulatedRun run(
      small_scenario(R"({"duration_s": 34, "links": {"plain": {"covered": false, "rtt_ms": 800}},
    "cohorts": [{"name": "class", "link": "plain", "count": 4, "relays": [0, 0],
                 "joins": [{"from_s": 3, "to_s": 4, "count": 4}]}],
    "events": [{"at_s": 18, "kind": "drain", "who": {"relay_ids": [0]}}]})"));
  const auto is_late = [](const StampedEvent& each) { return each.at > 18s; };
  const auto seats_taken = std::ranges::count_if(run.events(EventKind::kAdmitted), is_late);
  EXPECT_EQ(seats_taken, 4) << "each takes one seat at another relay, and keeps it";
}

TEST(ADrain, ThatTimesOutWithNoSeatElsewhereIsJudgedAsAKill) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 40,
    "sites": [{"name": "near", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 3, "egress_mbps": 2000}],
    "cohorts": [{"name": "class", "link": "plain", "count": 6, "relays": [0, 1],
                 "joins": [{"from_s": 3, "to_s": 4, "count": 6}]}],
    "events": [{"at_s": 7, "kind": "drain", "who": {"relay_ids": [0]}}]})"));
  EXPECT_EQ(run.report.violations(Check::kMembership), 0) << run.failures();
  EXPECT_EQ(run.report.violations(Check::kSeats), 0) << run.failures();
  const auto is_late = [](const StampedEvent& each) { return each.at > 27s; };
  EXPECT_EQ(std::ranges::count_if(run.events(EventKind::kPromoted), is_late), 3);
}

TEST(ADrain, ThatTimesOutIsNoKillOnTheRelaysOwnWordThatTheyAreFull) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 30, "stream": {"max_mbps": 8},
    "sites": [{"name": "near", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 50, "egress_mbps": 52}],
    "cohorts": [{"name": "class", "link": "plain", "count": 20, "relays": [0, 1],
                 "joins": [{"from_s": 3, "to_s": 4, "count": 20}]}],
    "events": [{"at_s": 7, "kind": "drain", "who": {"relay_ids": [0]}}]})"));
  ASSERT_FALSE(run.events(EventKind::kRefused).empty());
  for (const LabNote& note : run.records.notes) {
    const auto* fault = std::get_if<FaultNote>(&note);
    EXPECT_FALSE(fault && fault->kind == FaultKind::kKill);
  }
}

TEST(ADrain, CountsNobodyByAKeyFromBeforeTheOldRelayWasKilled) {
  Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/found/key_on_probation.json");
  // The old relay is cut from its viewers during their probation, and just after it.
  for (const double cut_s : {8.3, 8.4}) {
    scenario.events[1].at_s = {cut_s, cut_s};
    const SimulatedRun run(scenario);
    EXPECT_EQ(run.report.violations(Check::kMembership), 0) << run.failures();
  }
}

TEST(ADrain, RefusesNoFarViewerWhileThereIsRoom) {
  const Scenario scenario =
      load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/open/far_viewer_is_refused_in_a_drain.json");
  const SimulatedRun run(scenario, scenario.seeds.front());
  run.expect_all_checks();
}

}  // namespace
}  // namespace holdfast
