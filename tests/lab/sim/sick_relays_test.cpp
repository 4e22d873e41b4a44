// A viewer does not go on waiting at a relay that is of no use to it.
#include "run.h"

namespace holdfast {
namespace {

Scenario load(const std::string& name) {
  return load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/" + name + ".json");
}

void expect_all_checks(const std::string& name) {
  const Scenario scenario = load(name);
  SimulatedRun(scenario, scenario.seeds.front()).expect_all_checks();
}

TEST(AJoiner, WhoseRelayKeepsFailingInAFullFleetIsRefused) {
  expect_all_checks("joiner_at_relays_that_blink");
}

TEST(AViewerOfACutOffRelay, LeavesItWhenTheSourceThatHadEndedIsBack) {
  expect_all_checks("cut_off_while_the_source_has_ended");
}

TEST(AViewerOfACutOffRelay, StaysAMemberThroughShortCutsInARow) {
  expect_all_checks("third_short_cut_in_a_row");
}

TEST(AViewerOfADrainingRelay, DialsTheSeatThatItIsOffered) {
  expect_all_checks("offered_seat_is_never_dialed");
}

TEST(AViewerOfADrainingRelay, DoesNotMoveToWhereNoKeyCanBeMade) {
  const Scenario scenario = load("drain_beside_a_split");
  const SimulatedRun run(scenario, scenario.seeds.front());
  run.expect_all_checks();
  EXPECT_LT(run.events(EventKind::kAdmitted).back().at, 24s) << "when the other side gets its leader";
}

TEST(AViewerOfADrainingRelay, IsBackInTimeFromAfarWhenThatRestarts) {
  expect_all_checks("far_viewer_when_a_drain_runs_out");
}

TEST(AViewerOfADrainingRelay, MovesAsSoonAsAnotherIsBack) {
  const Scenario scenario = load("full_relay_comes_back_in_a_drain");
  for (std::uint64_t later = 0; later < 3; ++later)
    SimulatedRun(scenario, scenario.seeds.front() + later).expect_all_checks();
}

TEST(AViewerThatIsFedElsewhere, StaysAMemberThoughItsCounterFailsAgainAndAgain) {
  const Scenario scenario = load("open/counter_fails_again_and_again");
  const SimulatedRun run(scenario, scenario.seeds.front());
  const KnownIssue issue("left-out", R"(membership.left_out \([12]\))", KnownIssue::kSometimes);
  run.expect_all_checks();
}

TEST(ARelayThatRunsOnlyForMoments, IsLeftOutOfNoDeclaration) {
  const Scenario scenario = load("open/relay_runs_only_for_moments");
  const SimulatedRun run(scenario, scenario.seeds.front());
  const auto without_it = std::ranges::count_if(run.events(EventKind::kCommonDeclared), [](const auto& each) {
    return each.at > 10s && each.event.count < 4;
  });
  ASSERT_LE(without_it, 4);
  ASSERT_EQ(run.report.violations(Check::kCommon) + run.report.violations(Check::kRecovery), 0);
  const KnownIssue issue("left-out", "without_it");
  EXPECT_EQ(without_it, 0);
}

}  // namespace
}  // namespace holdfast
