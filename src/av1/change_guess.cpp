#include "av1/change_guess.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace holdfast {
namespace {

constexpr int kSide = 32;
constexpr int kPixels = kSide * kSide / 2;  // every other row is read
constexpr std::size_t kMaxSearchedBlocks = 96;
// About as far as libaom's real-time search follows a scroll.
constexpr int kScrollReach = 128;
constexpr int kDriftReach = 4;
// A mean difference this small is quantized away.
constexpr int kNoise = 2 * kPixels;
// Fitted to browser recordings at the usual quantizer.
constexpr double kBytesPerMovedBlock = 1;
constexpr double kBytesPerDifference = 5.0 / kPixels;

struct Block {
  int x = 0;
  int y = 0;
};

int difference(const Picture& one, Block here, const Picture& other, Block there) {
  const std::uint8_t* first = one.row(0, here.y) + here.x;
  const std::uint8_t* second = other.row(0, there.y) + there.x;
  const std::ptrdiff_t step = std::ptrdiff_t{2} * one.width(0);
  int sum = 0;
  for (int row = 0; row < kSide; row += 2, first += step, second += step) {
    for (int x = 0; x < kSide; ++x) sum += std::abs(first[x] - second[x]);
  }
  return sum;
}

// What is left of a block after the best prediction: by a scroll, a slight drift, or its own neighbours.
int residue(const Picture& before, const Picture& after, Block block) {
  int least = kPixels * 255;
  const auto consider = [&](const Picture& from, int right, int down) {
    const Block there{block.x + right, block.y + down};
    if (least > kNoise && there.x >= 0 && there.y >= 0 && there.x + kSide <= from.width(0) &&
        there.y + kSide <= from.height(0)) {
      least = std::min(least, difference(after, block, from, there));
    }
  };
  consider(after, block.x == 0 ? 2 : -2, block.y == 0 ? 2 : -2);
  for (int down = -kDriftReach; down <= kDriftReach; ++down) {
    for (int right = -kDriftReach; right <= kDriftReach; ++right) consider(before, right, down);
  }
  for (int shift = -kScrollReach; shift <= kScrollReach; ++shift) {
    consider(before, 0, shift);
    consider(before, shift, 0);
  }
  return least;
}

}  // namespace

std::uint32_t guess_change_bytes(const Picture& before, const Picture& after) {
  if (&before == &after) return 0;
  std::vector<Block> changed;
  for (int y = 0; y + kSide <= after.height(0); y += kSide) {
    for (int x = 0; x + kSide <= after.width(0); x += kSide) {
      if (difference(after, {x, y}, before, {x, y}) > kNoise) changed.push_back({x, y});
    }
  }
  if (changed.empty()) return 0;

  const std::size_t samples = std::min(changed.size(), kMaxSearchedBlocks);
  double bytes = 0;
  for (std::size_t sample = 0; sample < samples; ++sample) {
    const int left = residue(before, after, changed[sample * changed.size() / samples]);
    bytes += kBytesPerMovedBlock + (kBytesPerDifference * std::max(0, left - kNoise));
  }
  return static_cast<std::uint32_t>(bytes * static_cast<double>(changed.size()) /
                                    static_cast<double>(samples));
}

}  // namespace holdfast
