#include "media/av1/page_parts.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <numeric>
#include <span>
#include <vector>

namespace holdfast::inline media {
namespace {

constexpr int kSide = 32;
// The presenter's codec stirs a still block by less.
constexpr int kNoise = 24;

// The rows of one block in one plane. Those at the right and the bottom may be cut short.
class Block {
 public:
  Block(PictureSize size, std::size_t number, int plane = 0) : plane_(plane) {
    const int halve = plane == 0 ? 0 : 1;
    const int left = static_cast<int>(number) % across(size.width) * kSide;
    const int top = static_cast<int>(number) / across(size.width) * kSide;
    left_ = left >> halve;
    top_ = top >> halve;
    width_ = static_cast<std::size_t>(std::min(kSide, size.width - left) >> halve);
    rows_ = std::min(kSide, size.height - top) >> halve;
  }

  static std::size_t count(PictureSize size) {
    return static_cast<std::size_t>(across(size.width)) * static_cast<std::size_t>(across(size.height));
  }

  [[nodiscard]] int rows() const { return rows_; }
  [[nodiscard]] auto row(auto& picture, int y) const {
    return std::span(picture.row(plane_, top_ + y) + left_, width_);
  }

 private:
  static int across(int side) { return (side + kSide - 1) / kSide; }

  int plane_;
  int left_;
  int top_;
  std::size_t width_;
  int rows_;
};

bool differs(const Picture& one, const Picture& other, std::size_t number) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const Block block(one.size(), number, plane);
    for (int y = 0; y < block.rows(); ++y) {
      const ByteView first = block.row(one, y);
      const ByteView second = block.row(other, y);
      int most = 0;
      for (std::size_t x = 0; x < first.size(); ++x) most = std::max(most, std::abs(first[x] - second[x]));
      if (most > kNoise) return true;
    }
  }
  return false;
}

double detail(const Picture& picture, const Block& block) {
  int sum = 1;
  for (int y = 0; y < block.rows(); y += 2) {
    const ByteView row = block.row(picture, y);
    for (std::size_t x = 1; x < row.size(); ++x) sum += std::abs(row[x] - row[x - 1]);
  }
  return sum;
}

// The median shade, which under text is that of the paper.
std::uint8_t ground(const Picture& picture, const Block& block) {
  std::array<int, 256> counts{};
  int half = 0;
  for (int y = 0; y < block.rows(); y += 2) {
    for (const std::uint8_t shade : block.row(picture, y)) ++counts[shade];
    half += static_cast<int>(block.row(picture, y).size());
  }
  half /= 2;
  const auto* const median = std::ranges::find_if(counts, [&](int count) { return (half -= count) < 0; });
  return static_cast<std::uint8_t>(median - counts.begin());
}

}  // namespace

std::size_t end_of_share(const Picture& before, const Picture& picture, std::size_t from, std::size_t to,
                         double share) {
  std::vector<double> sums;
  for (std::size_t number = from; number < std::min(to, Block::count(picture.size())); ++number)
    sums.push_back(differs(before, picture, number) ? detail(picture, {picture.size(), number}) : 0);
  std::partial_sum(sums.begin(), sums.end(), sums.begin());
  if (sums.empty()) return from;
  return from + static_cast<std::size_t>(std::ranges::lower_bound(sums, share * sums.back()) - sums.begin());
}

SharedPicture blank_from(const Picture& before, const SharedPicture& picture, std::size_t drawn) {
  if (drawn == kWholePage) return picture;
  auto part = std::make_shared<Picture>(*picture);
  for (std::size_t number = drawn; number < Block::count(picture->size()); ++number) {
    if (!differs(before, *picture, number)) continue;
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      const Block block(picture->size(), number, plane);
      const std::uint8_t shade = ground(*picture, block);
      for (int y = 0; y < block.rows(); ++y) std::ranges::fill(block.row(*part, y), shade);
    }
  }
  return part;
}

}  // namespace holdfast::inline media
