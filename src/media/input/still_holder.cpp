#include "media/input/still_holder.h"

#include <cstdlib>
#include <span>

namespace holdfast::inline media {
namespace {

constexpr int kSide = Picture::kBandRows;
constexpr std::uint8_t kBlack = 16;
constexpr std::uint8_t kWhite = 235;
// In one pixel, and in a block's mean.
constexpr int kNoise = 6;
constexpr int kDrift = 1;
// In pictures. A block is followed for a little while after a change, and taken once more when the
// presenter's codec has had time to mend it.
constexpr int kMoving = 2;
constexpr int kSettled = 10;

std::uint8_t lesser(std::uint8_t one, std::uint8_t other) {
  return one < other ? one : other;
}

std::uint8_t greater(std::uint8_t one, std::uint8_t other) {
  return one < other ? other : one;
}

struct Difference {
  int most = 0;
  bool has_drifted = false;
};

// Adds one plane of a row of blocks. It goes by columns, which the compiler does many at a time.
template <int kBlock, std::uint8_t kDarkest, std::uint8_t kLightest>
void compare(const PictureView& held, const PictureView& input, int plane, std::span<Difference> blocks) {
  constexpr std::uint8_t kZero = 128;
  const std::size_t width = held.row(plane, 0).size();
  Bytes columns(2 * blocks.size() * kBlock);
  std::uint8_t* __restrict most = columns.data();
  std::uint8_t* __restrict sum = most + (kBlock * blocks.size());  // it wraps only beyond the noise
  std::fill_n(sum, kBlock * blocks.size(), kZero);
  for (int y = 0; y < held.rows(plane); ++y) {
    const std::uint8_t* before = held.row(plane, y).data();
    const std::uint8_t* after = input.row(plane, y).data();
    for (std::size_t x = 0; x < width; ++x) {
      const std::uint8_t now = lesser(greater(after[x], kDarkest), kLightest);
      const std::uint8_t then = before[x];
      most[x] = greater(most[x], greater(now, then) - lesser(now, then));
      sum[x] += now - then;
    }
  }
  for (Difference& block : blocks) {
    std::uint8_t largest = 0;
    std::uint16_t total = 0;
#pragma GCC unroll 0
    for (int x = 0; x < kBlock; ++x) {
      largest = greater(largest, *most++);
      total += *sum++;
    }
    block.most = std::max<int>(block.most, largest);
    block.has_drifted |= std::abs(total - (kZero * kBlock)) > kDrift * kBlock * kBlock;
  }
}

}  // namespace

void paste_within_range(const PictureView& from, int left, int top, Picture& into) {
  into.paste(from, left, top);
  for (int y = top; y < top + from.size.height; ++y) {
    for (std::uint8_t& luma : std::span(into.row(0, y) + left, from.size.width))
      luma = lesser(greater(luma, kBlack), kWhite);
  }
}

std::vector<Area> StillHolder::find_fresh(const PictureView& input) {
  const auto [width, height] = input.size;
  std::vector<Difference> blocks((width + kSide - 1) / kSide);
  std::vector<Area> fresh;
  rests_.resize(blocks.size() * ((height + kSide - 1) / kSide));
  auto rest = rests_.begin();
  for (int top = 0; top < height; top += kSide) {
    const Area band = held_->band(top);
    std::ranges::fill(blocks, Difference{});
    compare<kSide, kBlack, kWhite>(held_->part(band), input.part(band), 0, blocks);
    for (const int plane : {1, 2})
      compare<kSide / 2, 0, 255>(held_->part(band), input.part(band), plane, blocks);
    for (int left = 0; left < width; left += kSide, ++rest) {
      const Difference& block = blocks[left / kSide];
      *rest = block.most > kNoise || block.has_drifted ? 0 : std::min<int>(*rest, kSettled) + 1;
      if (block.most == 0 || (*rest > kMoving && *rest != kSettled)) continue;
      if (fresh.empty() || fresh.back().top != top || fresh.back().right() != left)
        fresh.push_back({left, top, {0, band.size.height}});
      fresh.back().size.width += std::min(kSide, width - left);
    }
  }
  return fresh;
}

std::shared_ptr<Picture> StillHolder::copy_held(std::span<const Area> holes) {
  std::unique_ptr<Picture> copy = returned_->exchange(nullptr);
  if (!copy || copy->size() != held_->size())
    copy = std::make_unique<Picture>(held_->size(), Picture::Unfilled{});
  copy->catch_up_with(*held_, holes);
  return {copy.release(),
          [returned = returned_](Picture* done) { returned->exchange(std::unique_ptr<Picture>(done)); }};
}

SharedPicture StillHolder::take(const PictureView& input) {
  // No luma is as dark as a new picture's, so all of the first input is fresh.
  if (!held_ || held_->size() != input.size) held_ = std::make_shared<Picture>(input.size);
  const std::vector<Area> fresh = find_fresh(input);
  if (fresh.empty()) return held_;
  const std::shared_ptr<Picture> next = copy_held(fresh);
  for (const Area& run : fresh) {
    paste_within_range(input.part(run), run.left, run.top, *next);
    next->stamp(run.top);
  }
  return held_ = next;
}

}  // namespace holdfast::inline media
