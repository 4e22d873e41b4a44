// Hundreds of one kind of fault in a run, on the worst links that are covered.
#include "kits/known_kit/known_issue.h"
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

class FullUplinks : public Repeated {};

TEST_P(FullUplinks, BreakNoPromise) {
  std::istringstream lines(failures_of(GetParam()));
  for (std::string line; std::getline(lines, line);) {
    if (std::string_view(GetParam()) == "cases/backup-upload" &&
        line.starts_with("  no_hiding.catch_up (1)")) {
      const KnownIssue issue("slow-catch-up", "no_hiding.catch_up");
      ADD_FAILURE() << line;
    } else {
      const KnownIssue issue("needless-key", "  recovery.key_sent ");
      ADD_FAILURE() << line;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, Repeated, testing::Values("dips", "stalls"));
INSTANTIATE_TEST_SUITE_P(Cases, Repeated, testing::Values("cases/tcp-only"));
INSTANTIATE_TEST_SUITE_P(Cases, FullUplinks, testing::Values("bloated-uplinks", "cases/backup-upload"));

}  // namespace
}  // namespace holdfast
