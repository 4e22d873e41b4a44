// Hundreds of one kind of fault in a run, on the worst links that are covered.
#include "run.h"

namespace holdfast {
namespace {

std::string failures_of(const std::string& name) {
  const Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/" + name + ".json");
  return SimulatedRun(scenario, scenario.seeds.front()).failures();
}

TEST(OldKey, DoesNotStandInBeforeTheSpineFromItHasCome) {
  EXPECT_EQ(failures_of("../tests/lab/sim/found/old_key_with_no_spine"), "");
}

TEST(OldKey, StandsInSoonerForAJoinerWhoseFirstRelayWasLost) {
  EXPECT_EQ(failures_of("../tests/lab/played/open/key-wait"), "");
}

TEST(OldKey, StandsInAtOnceWhileRestartedVotersHoldUpTheNext) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 16,
      "cohorts": [{"name": "class", "link": "plain", "count": 4, "relays": [0, 3], "zipf": 0,
                   "joins": [{"from_s": 8, "to_s": 8, "count": 4}]}],
      "events": [{"at_s": 6, "kind": "kill", "who": {"role": "standby"}, "for_s": null},
                 {"at_s": 7, "kind": "kill", "who": {"relay_ids": [0, 1, 2, 3]}, "for_s": 0.4}]})"));
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(*run.report.all.join_ms.max, 1000);
}

class Repeated : public testing::TestWithParam<const char*> {};

TEST_P(Repeated, BreaksNoPromise) {
  EXPECT_EQ(failures_of(GetParam()), "");
}

TEST(FullUplinks, CauseNoKeyWhenTheyClearAfterSomeSeconds) {
  EXPECT_EQ(failures_of("bloated-uplinks"), "");
}

INSTANTIATE_TEST_SUITE_P(Faults, Repeated, testing::Values("dips", "stalls"));
INSTANTIATE_TEST_SUITE_P(Cases, Repeated, testing::Values("cases/tcp-only", "cases/backup-upload"));

}  // namespace
}  // namespace holdfast
