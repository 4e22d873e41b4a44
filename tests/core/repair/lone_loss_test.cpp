#include <gtest/gtest.h>

#include "core/repair/overflow_limit.h"

namespace holdfast {
namespace {

TEST(OneLostPacket, ThatMeetsARareQueueSetsNoLimit) {
  OverflowLimit overflow;
  overflow.add(3ms, 2, 0);
  for (int answer = 0; answer < 200; ++answer) overflow.add(100us, 4, 0);
  overflow.add(3ms, 2, 1);
  EXPECT_GT(overflow.bytes_per_second(), 20e6 / 8);
}

}  // namespace
}  // namespace holdfast
