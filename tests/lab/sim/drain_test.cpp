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

}  // namespace
}  // namespace holdfast
