#include "media/input/still_holder.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "kits/av1_kit/pictures.h"

namespace holdfast {
namespace {

class HeldScreen : public testing::Test {
 protected:
  HeldScreen() {
    for (int step = 0; step < 12; ++step) held = holder.take(screen.view());
  }

  static constexpr PictureSize kSize{200, 90};
  Picture screen = *noise(kSize, 1, 3);
  StillHolder holder;
  SharedPicture held;
};

TEST_F(HeldScreen, StaysTheVerySamePictureUnderACodecsNoise) {
  for (std::uint64_t seed = 2; seed < 20; ++seed) EXPECT_EQ(holder.take(noise(kSize, seed, 3)->view()), held);
}

TEST_F(HeldScreen, ShowsOneDimPixelAtOnceInAnyPlaneEvenInTheLastCorner) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    screen.row(plane, screen.height(plane) - 1)[screen.width(plane) - 1] += 7;
    EXPECT_TRUE(*holder.take(screen.view()) == screen) << plane;
  }
}

TEST_F(HeldScreen, ShowsAFaintHighlightAndFollowsASlowFade) {
  for (const int step : {2, 1, 1, -2}) {
    for (int y = 32; y < 64; ++y) {
      for (std::uint8_t& luma : std::span(screen.row(0, y), 160)) luma += step;
    }
    EXPECT_TRUE(*holder.take(screen.view()) == screen) << step;
  }
}

TEST_F(HeldScreen, TakesWhatTheCodecMendsSoonAfterAChange) {
  screen.row(0, 5)[5] += 50;
  for (int step = 0; step < 12; ++step) {
    if (step == 6) screen.row(0, 5)[5] += 4;
    held = holder.take(screen.view());
  }
  EXPECT_TRUE(*held == screen);
}

TEST_F(HeldScreen, UsesOldPicturesAgainAndChangesNoneThatIsStillInUse) {
  std::array<std::pair<SharedPicture, SharedPicture>, 5> in_use;
  Random random(1);
  for (int step = 0; step < 200; ++step) {
    screen.row(0, static_cast<int>(random.below(kSize.height)))[step] = 220;
    in_use[random.below(in_use.size())] = {holder.take(screen.view()), std::make_shared<Picture>(screen)};
    for (const auto& [taken, meant] : in_use) ASSERT_TRUE(!taken || *taken == *meant) << step;
  }
}

}  // namespace
}  // namespace holdfast
