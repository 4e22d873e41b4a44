// A viewer does not go on waiting at a relay that is of no use to it.
#include "run.h"

namespace holdfast {
namespace {

Scenario load(const std::string& name) {
  return load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/" + name + ".json");
}

TEST(AJoiner, WhoseRelayKeepsFailingInAFullFleetIsRefused) {
  const Scenario scenario = load("joiner_at_relays_that_blink");
  SimulatedRun(scenario, scenario.seeds.front()).expect_all_checks();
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

}  // namespace
}  // namespace holdfast
