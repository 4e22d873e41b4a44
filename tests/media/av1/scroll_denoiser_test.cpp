#include "media/av1/scroll_denoiser.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/base/random.h"
#include "kits/av1_kit/coded_stream.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

constexpr PictureSize kSize{640, 360};
constexpr int kStep = 14;

struct Area {
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;

  [[nodiscard]] Area moved(int down) const { return {x, y + down, width, height}; }
  [[nodiscard]] Area widened() const { return {x - 1, y - 1, width + 2, height + 2}; }

  [[nodiscard]] Bytes shades(const Picture& picture) const {
    Bytes all;
    for (int row = y; row < y + height; ++row)
      all.insert(all.end(), picture.row(0, row) + x, picture.row(0, row) + x + width);
    return all;
  }

  [[nodiscard]] Picture lightened(Picture picture, int levels) const {
    for (int row = y; row < y + height; ++row) {
      for (std::uint8_t& luma : std::span(picture.row(0, row) + x, width))
        luma = static_cast<std::uint8_t>(std::min(255, luma + levels));
    }
    return picture;
  }
};

// A chequer of single pixels, which any even scroll maps onto itself.
Picture grid(int phase) {
  Picture picture = *noise(kSize, 1, 20);
  for (int y = 0; y < kSize.height; ++y) {
    for (int x = 0; x < kSize.width; ++x) picture.row(0, y)[x] += (x + y + phase) % 2 == 0 ? 60 : -60;
  }
  return picture;
}

// Light text on a dark ground, whose strokes are smudged anew in each picture.
class ScrollDenoiser : public testing::Test {
 protected:
  [[nodiscard]] SharedPicture clean(int step) const { return part_of(*page_, 0, step * kStep, kSize); }

  Picture smudged(int step) {
    Picture picture = *clean(step);
    for (std::uint8_t& luma : std::span(picture.row(0, 0), picture.row(1, 0)))
      luma += luma > 60 ? static_cast<std::uint8_t>(random_.below(41) - 20) : 0;
    return picture;
  }

  // Among the text of the second picture, with a pixel of plain ground all round it.
  Area gap(int width, int height) {
    while (true) {
      const Area area{20 + static_cast<int>(random_.below(400)), 20 + static_cast<int>(random_.below(280)),
                      width, height};
      const Bytes ground = area.widened().shades(after);
      const Bytes around = Area{area.x - 4, area.y - 4, width + 8, height + 8}.shades(after);
      if (std::ranges::max(ground) == std::ranges::min(ground) && std::ranges::max(around) > 150) return area;
    }
  }

  static Picture denoised(const Picture& first, const Picture& second) {
    return *denoise_scroll(first, second, {.down = kStep});
  }

 private:
  SharedPicture page_ = small_text({640, 720});
  Random random_{1};

 protected:
  Picture before = smudged(0);
  Picture after = smudged(1);
};

TEST_F(ScrollDenoiser, ViewersSeeSharperTextThanTheInputHad) {
  if (is_old_libaom()) GTEST_SKIP() << "it seldom follows a scroll";
  CodedStream stream(1000);
  double gain = 0;
  for (int step = 0; step <= 16; ++step) {
    const auto input = std::make_shared<Picture>(smudged(step));
    const Picture& shown = stream.add(input).shown;
    if (step > 8) gain += (compare(*clean(step), shown).whole - compare(*clean(step), *input).whole) / 8;
  }
  EXPECT_GT(gain, 0.5);
}

TEST_F(ScrollDenoiser, ACleanScrollIsUnchanged) {
  EXPECT_TRUE(denoised(*clean(0), *clean(1)) == *clean(1));
}

TEST_F(ScrollDenoiser, TextThatStaysInPlaceIsUnchanged) {
  const Picture still = grid(1);
  EXPECT_TRUE(denoised(still, still) == still);
}

TEST_F(ScrollDenoiser, OtherLettersWithTheSameShadesAreNotMixed) {
  const Picture other = grid(0);
  EXPECT_TRUE(denoised(grid(1), other) == other);
}

TEST_F(ScrollDenoiser, ADimFullStopOrCaretAmongTheTextComesWholeAtOnce) {
  for (int trial = 0; trial < 100; ++trial) {
    const Area mark = trial % 2 == 0 ? gap(1, 1) : gap(1, 6);
    const Picture typed = mark.lightened(after, 50);
    EXPECT_EQ(mark.shades(denoised(before, typed)), mark.shades(typed)) << mark.x << ", " << mark.y;
  }
}

TEST_F(ScrollDenoiser, AMarkOnTheGroundComesWholeAtOnceHoweverFaintItIs) {
  for (int trial = 0; trial < 100; ++trial) {
    const Area mark = gap(2, 2);
    const Picture typed = mark.lightened(after, 2 + trial / 2);
    EXPECT_EQ(mark.shades(denoised(before, typed)), mark.shades(typed)) << mark.x << ", " << mark.y;
  }
}

// The presenter's codec leaves just such changes.
TEST_F(ScrollDenoiser, AFaintMarkThatTouchesAStrokeComesWholeAtOnce) {
  const KnownIssue issue("faint-mark-in-a-scroll", "halved");
  int halved = 0;
  for (int x = 20; x < 300; ++x) {
    const Area mark{x, x, 1, 1};
    const Picture typed = mark.lightened(*clean(1), 30);
    halved += mark.shades(denoised(*clean(0), typed)) == mark.shades(typed) ? 0 : 1;
  }
  EXPECT_EQ(halved, 0);
}

TEST_F(ScrollDenoiser, AFaintMarkThatTouchesAStrokeShowsInEveryFrameAndIsWholeOnceThePageRests) {
  constexpr int kFaint = 30;
  constexpr int kLastStep = 3;
  for (int x = 20; x < 300; x += 3) {
    SharedPicture plain = clean(0);
    SharedPicture marked = plain;
    for (const int step : {1, 2, kLastStep, kLastStep}) {
      const Area mark = Area{x, x + (kLastStep * kStep), 1, 1}.moved(-step * kStep);
      const auto input = std::make_shared<Picture>(mark.lightened(*clean(step), kFaint));
      const bool is_at_rest = *plain == *clean(step);
      plain = clean(step);
      marked = take_step(marked, input).picture;
      const int whole = mark.shades(*input)[0] - mark.shades(*plain)[0];
      const int shown = mark.shades(*marked)[0] - mark.shades(*plain)[0];
      EXPECT_GE(2 * shown, whole) << "at " << x << " in step " << step;
      EXPECT_TRUE(!is_at_rest || *marked == *input) << "at " << x;
    }
  }
}

TEST_F(ScrollDenoiser, AMarkThatHasGoneLeavesNothingOnTheGroundHoweverFaintItWas) {
  for (int trial = 0; trial < 100; ++trial) {
    const Area mark = gap(2, 2);
    const Picture marked = mark.moved(kStep).lightened(before, 2 + trial);
    EXPECT_EQ(mark.shades(denoised(marked, after)), mark.shades(after)) << mark.x << ", " << mark.y;
  }
}

TEST_F(ScrollDenoiser, APointerOverTheTextLeavesNoTrail) {
  for (int left = 32; left < 400; left += 16) {
    const Area pointer{left + 2, 128, 12, 16};
    const Picture pointed = pointer.moved(kStep).lightened(before, 200);
    EXPECT_EQ(pointer.shades(denoised(pointed, after)), pointer.shades(after)) << left;
  }
}

TEST_F(ScrollDenoiser, AFaintHighlightComesAndGoesAtOnce) {
  const Area lines{32, 64, 320, 64};
  const Picture lit = lines.lightened(after, 8);
  EXPECT_EQ(lines.shades(denoised(before, lit)), lines.shades(lit));
  EXPECT_EQ(lines.shades(denoised(lines.moved(kStep).lightened(before, 8), after)), lines.shades(after));
}

}  // namespace
}  // namespace holdfast
