#include <gmock/gmock.h>

#include "service/console/relay_checks.h"

namespace holdfast {
namespace {

using testing::ContainsRegex;

std::string finding(std::optional<BatchOffload> offload) {
  Checkup checkup("relay");
  check_card(checkup, "eth7", offload);
  return checkup.lines();
}

TEST(Card, IsAskedWhetherItSplitsBatches) {
  EXPECT_EQ(batch_offload_of("lo"), BatchOffload::kOn);
  EXPECT_EQ(batch_offload_of("no-such-card"), std::nullopt);
  EXPECT_EQ(batch_offload_of(""), std::nullopt);
}

TEST(Card, ThatDoesNotIsNamedWithTheCure) {
  EXPECT_THAT(finding(BatchOffload::kOn), ContainsRegex("ok.*eth7 splits"));
  EXPECT_THAT(finding(BatchOffload::kOff), ContainsRegex("warn.*ethtool -K eth7 tx-udp-segmentation on"));
  EXPECT_THAT(finding(BatchOffload::kImpossible), ContainsRegex("warn.*eth7 does not.*would seat more"));
  EXPECT_THAT(finding(std::nullopt), ContainsRegex("skip"));
}

}  // namespace
}  // namespace holdfast
