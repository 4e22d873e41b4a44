// Hundreds of one kind of fault in a run, on the worst links that are covered.
#include "run.h"

namespace holdfast {
namespace {

class Repeated : public testing::TestWithParam<const char*> {};

TEST_P(Repeated, BreaksNoPromise) {
  const Scenario scenario =
      load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/" + std::string(GetParam()) + ".json");
  EXPECT_EQ(SimulatedRun(scenario, scenario.seeds.front()).failures(), "");
}

INSTANTIATE_TEST_SUITE_P(Faults, Repeated, testing::Values("dips", "stalls", "bloated-uplinks"));
INSTANTIATE_TEST_SUITE_P(Cases, Repeated, testing::Values("cases/tcp-only", "cases/backup-upload"));

}  // namespace
}  // namespace holdfast
