#include "media/input/motion_watch.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>

namespace holdfast::inline media {
namespace {

constexpr int kBlockSide = 8;
// In a block's sum. One more letter of text is more, and a codec's error is less.
constexpr int kLeastChange = 16 * kBlockSide * kBlockSide;

std::vector<int> block_sums(const Picture& picture) {
  const auto across = static_cast<std::size_t>(picture.size().width / kBlockSide);
  std::vector<int> sums;
  for (int y = 0; y < picture.size().height; ++y) {
    if (y % kBlockSide == 0) sums.resize(sums.size() + across);
    const std::uint8_t* row = picture.row(0, y);
    for (std::size_t block = sums.size() - across; block < sums.size(); ++block, row += kBlockSide)
      sums[block] += std::accumulate(row, row + kBlockSide, 0);
  }
  return sums;
}

}  // namespace

bool MotionWatch::has_moved(const Picture& picture) {
  const std::vector<int> sums = block_sums(picture);
  if (first_.empty()) first_ = sums;
  return !std::ranges::equal(sums, first_,
                             [](int one, int other) { return std::abs(one - other) < kLeastChange; });
}

}  // namespace holdfast::inline media
