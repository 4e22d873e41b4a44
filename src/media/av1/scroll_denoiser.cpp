#include "media/av1/scroll_denoiser.h"

#include <algorithm>
#include <array>
#include <cstdlib>

namespace holdfast::inline media {
namespace {

constexpr int kSide = 16;
constexpr int kPixels = kSide * kSide;
// Smudges gather round strokes, so a plainer block is left alone.
constexpr int kStrokeContrast = 96;
// A pixel that is this far from every shade near it in the other picture belongs to a mark.
constexpr int kMarkContrast = 48;
// A smudge averages out, and a highlight does not.
constexpr int kShadeChange = 4;

using Shades = std::array<std::uint8_t, kPixels>;

std::uint8_t darker(std::uint8_t one, std::uint8_t other) {
  return one < other ? one : other;
}

std::uint8_t lighter(std::uint8_t one, std::uint8_t other) {
  return one < other ? other : one;
}

// The range of shades within one pixel of each of a block's pixels.
struct Surroundings {
  Surroundings(const Picture& picture, int left, int top) {
    std::array<std::uint8_t, kPixels + (2 * kSide)> row_darkest{};
    std::array<std::uint8_t, kPixels + (2 * kSide)> row_lightest{};
    for (int y = 0; y < kSide + 2; ++y) {
      const std::uint8_t* row = picture.row(0, top + y - 1) + left;
      for (int x = 0; x < kSide; ++x) {
        row_darkest[(y * kSide) + x] = darker(darker(row[x - 1], row[x]), row[x + 1]);
        row_lightest[(y * kSide) + x] = lighter(lighter(row[x - 1], row[x]), row[x + 1]);
      }
    }
    for (int at = 0; at < kPixels; ++at) {
      darkest[at] = darker(darker(row_darkest[at], row_darkest[at + kSide]), row_darkest[at + (2 * kSide)]);
      lightest[at] =
          lighter(lighter(row_lightest[at], row_lightest[at + kSide]), row_lightest[at + (2 * kSide)]);
    }
  }

  [[nodiscard]] Shades clamp(Shades shades) const {
    for (int at = 0; at < kPixels; ++at) shades[at] = darker(lighter(shades[at], darkest[at]), lightest[at]);
    return shades;
  }

  Shades darkest{};
  Shades lightest{};
};

Shades shades_at(const Picture& picture, int left, int top) {
  Shades shades{};
  for (int y = 0; y < kSide; ++y) std::copy_n(picture.row(0, top + y) + left, kSide, &shades[y * kSide]);
  return shades;
}

int contrast(const Shades& shades) {
  std::uint8_t darkest = 255;
  std::uint8_t lightest = 0;
  for (const std::uint8_t shade : shades) {
    darkest = darker(darkest, shade);
    lightest = lighter(lightest, shade);
  }
  return lightest - darkest;
}

int difference(const Shades& one, const Shades& other) {
  int sum = 0;
  for (int at = 0; at < kPixels; ++at) sum += std::abs(one[at] - other[at]);
  return sum;
}

int largest_difference(const Shades& one, const Shades& other) {
  std::uint8_t most = 0;
  for (int at = 0; at < kPixels; ++at)
    most = lighter(most, static_cast<std::uint8_t>(lighter(one[at], other[at]) - darker(one[at], other[at])));
  return most;
}

int total(const Shades& shades) {
  return difference(shades, {});
}

bool has_border(const Picture& picture, int left, int top) {
  return left > 0 && top > 0 && left + kSide < picture.width(0) && top + kSide < picture.height(0);
}

void denoise_block(const Picture& before, const Picture& after, int left, int top, Shift scroll,
                   Picture& into) {
  const int old_left = left + scroll.right;
  const int old_top = top + scroll.down;
  if (!has_border(after, left, top) || !has_border(before, old_left, old_top)) return;
  Shades now = shades_at(after, left, top);
  const int strokes = contrast(now);
  if (strokes < kStrokeContrast) return;
  const Shades then = shades_at(before, old_left, old_top);
  const int noise = difference(now, then);
  const bool has_scrolled = noise < difference(now, shades_at(before, left, top));
  if (noise == 0 || !has_scrolled || std::abs(total(now) - total(then)) > kShadeChange * kPixels) return;
  // In dense text another letter may have no shade that is new to the place, but it has ink for ground.
  if (2 * largest_difference(now, then) >= strokes) return;
  // No pixel leaves the range of its own neighbours, so not even a faint mark lingers on a plain ground.
  const Shades kept = Surroundings(after, left, top).clamp(then);
  const Shades foreseen = Surroundings(before, old_left, old_top).clamp(now);
  if (std::max(largest_difference(then, kept), largest_difference(now, foreseen)) >= kMarkContrast) return;

  // A shade that is new to its place is shown whole, so not even a faint mark comes late on a plain ground.
  for (int at = 0; at < kPixels; ++at) {
    const auto mean = static_cast<std::uint8_t>((now[at] + kept[at] + 1) / 2);
    now[at] = now[at] == foreseen[at] ? mean : now[at];
  }
  for (int y = 0; y < kSide; ++y) std::copy_n(&now[y * kSide], kSide, into.row(0, top + y) + left);
}

}  // namespace

SharedPicture denoise_scroll(const Picture& before, const Picture& after, Shift scroll) {
  auto denoised = std::make_shared<Picture>(after);
  for (int top = 0; top < after.height(0); top += kSide) {
    for (int left = 0; left < after.width(0); left += kSide)
      denoise_block(before, after, left, top, scroll, *denoised);
  }
  return denoised;
}

Step take_step(const SharedPicture& before, const SharedPicture& input) {
  if (!before || before->size() != input->size()) return {input};
  const Change change = guess_change(*before, *input);
  const bool is_scrolling_text = change.scroll != Shift{} && !change.is_photo;
  return {is_scrolling_text ? denoise_scroll(*before, *input, change.scroll) : input, change.bytes,
          change.motion};
}

}  // namespace holdfast::inline media
