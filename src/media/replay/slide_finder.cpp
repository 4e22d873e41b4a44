#include "media/replay/slide_finder.h"

#include <algorithm>
#include <bitset>

namespace holdfast::inline media {
namespace {

constexpr ReplayTime kLookSpacing{1000};
constexpr ReplayTime kLeastSlideSpacing{2000};
constexpr int kThumbnailSide = 320;
constexpr int kColumns = 32;
constexpr int kRows = 18;
constexpr int kUnnoticedLevels = 24;
constexpr std::size_t kLooksKept = 6;
// Of the thumbnail. A pointer that leaves one place for another changes fewer.
constexpr int kLeastTitlePixels = 170;

using Cells = std::bitset<std::size_t{kColumns} * kRows>;

// Calls `visit` with the cell of each pixel that differs. Both have one size.
void compare(const AVFrame& one, const AVFrame& other, const auto& visit) {
  for (int y = 0; y < one.height; ++y) {
    for (int x = 0; x < one.width; ++x) {
      const int at = (y * one.linesize[0]) + x;
      if (std::abs(one.data[0][at] - other.data[0][at]) > kUnnoticedLevels)
        visit((y * kRows / one.height * kColumns) + (x * kColumns / one.width));
    }
  }
}

Cells differing_cells(const AVFrame& one, const AVFrame* other) {
  Cells cells;
  if (other == nullptr || other->width != one.width || other->height != one.height) return cells.set();
  compare(one, *other, [&](int cell) { cells.set(cell); });
  return cells;
}

// Those that are not of one shade.
Cells written_cells(const AVFrame& picture) {
  AVFrame left = picture;
  AVFrame right = picture;
  --left.width;
  ++right.data[0];
  Cells cells;
  compare(left, right, [&](int cell) { cells.set(cell); });
  return cells;
}

Cells with_neighbours(Cells cells) {
  cells |= cells << 1 | cells >> 1;
  return cells | cells << kColumns | cells >> kColumns;
}

std::string jpeg_of(const AVFrame& thumbnail) {
  PacketCoder coder("mjpeg", {{"qmin", "5"}, {"qmax", "5"}}, [&](AVCodecContext& context) {
    context.width = thumbnail.width;
    context.height = thumbnail.height;
    context.pix_fmt = AV_PIX_FMT_YUV420P;
    context.color_range = AVCOL_RANGE_JPEG;
    context.time_base = {1, 1};
  });
  const Packets packets = coder.code(&thumbnail);
  return {packets.at(0)->data, packets[0]->data + packets[0]->size};
}

}  // namespace

std::optional<FoundSlide> SlideFinder::look(const Picture& picture, ReplayTime at) {
  if (!seen_.empty() && at < seen_at_ + kLookSpacing) return std::nullopt;
  const Thumbnail before = seen_.empty() ? nullptr : seen_.front();
  const Thumbnail seen = seen_.emplace_front(shrink(picture));
  if (seen_.size() > kLooksKept) seen_.pop_back();
  const ReplayTime before_at = std::exchange(seen_at_, at);
  const Cells moving = differing_cells(*seen, before.get());
  // A camera's inset never rests.
  const bool rests = moving.count() <= moving.size() / 8;
  if (!rests || (slide_at_ && before_at < *slide_at_ + kLeastSlideSpacing)) return std::nullopt;
  const std::size_t changed = (differing_cells(*seen, slide_.get()) & ~moving).count();
  if (changed < moving.size() / 10 && (changed == 0 || !has_new_title())) return std::nullopt;
  slide_ = seen;
  slide_at_ = before_at;
  return FoundSlide{before_at, jpeg_of(*seen)};
}

// In the look before the last, writing changed where nothing has moved before or since.
bool SlideFinder::has_new_title() const {
  if (seen_.size() < kLooksKept || differing_cells(*seen_[1], seen_[2].get()).all()) return false;
  Cells restless;
  for (std::size_t look = 0; look + 1 < seen_.size(); ++look) {
    if (look != 1) restless |= differing_cells(*seen_[look], seen_[look + 1].get());
  }
  const Cells counted = written_cells(*seen_[2]) & ~with_neighbours(restless);
  int pixels = 0;
  compare(*seen_[1], *seen_[2], [&](int cell) { pixels += counted[cell] ? 1 : 0; });
  return pixels >= kLeastTitlePixels;
}

SlideFinder::Thumbnail SlideFinder::shrink(const Picture& picture) {
  const auto [width, height] = picture.size();
  const auto fitted = [longer = std::max(width, height)](int side) {
    return std::max(side * kThumbnailSide / longer / 2 * 2, 2);
  };
  Owned<AVFrame> small = allocate_frame(AV_PIX_FMT_YUV420P, fitted(width), fitted(height));
  scaler_.reset(sws_getCachedContext(scaler_.release(), width, height, AV_PIX_FMT_YUV420P, small->width,
                                     small->height, AV_PIX_FMT_YUVJ420P, SWS_AREA, nullptr, nullptr,
                                     nullptr));
  const std::array<const std::uint8_t*, 4> planes{picture.row(0, 0), picture.row(1, 0), picture.row(2, 0)};
  const std::array<int, 4> strides{picture.width(0), picture.width(1), picture.width(2)};
  sws_scale(scaler_.get(), planes.data(), strides.data(), 0, height, small->data, small->linesize);
  return small;
}

}  // namespace holdfast::inline media
