#include "core/repair/path.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

TEST(Path, ShowsLossThatComesInBurstsThoughParityIsNotSizedForIt) {
  Path path(10ms);
  for (int frame = 0; frame < 600; ++frame)
    path.add_outcomes(frame % 10 == 0 ? 1 : 7, frame % 10 == 0 ? 6 : 0);
  EXPECT_LT(path.loss(), 0.05);
  EXPECT_NEAR(path.whole_loss(), 6.0 / 70, 0.01);
}

TEST(Path, TakesOneOutageForLittleLoss) {
  Path path(10ms);
  for (int frame = 0; frame < 200; ++frame) path.add_outcomes(7, 0);
  path.add_outcomes(1, 500);
  EXPECT_LT(path.whole_loss(), 0.03);
}

}  // namespace
}  // namespace holdfast
