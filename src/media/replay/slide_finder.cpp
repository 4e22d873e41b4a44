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

using Cells = std::bitset<std::size_t{kColumns} * kRows>;

Cells differing_cells(const AVFrame& one, const AVFrame* other) {
  Cells cells;
  if (other == nullptr || other->width != one.width || other->height != one.height) return cells.set();
  for (int y = 0; y < one.height; ++y) {
    for (int x = 0; x < one.width; ++x) {
      const int at = (y * one.linesize[0]) + x;
      if (std::abs(one.data[0][at] - other->data[0][at]) > kUnnoticedLevels)
        cells.set((y * kRows / one.height * kColumns) + (x * kColumns / one.width));
    }
  }
  return cells;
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
  if (seen_ && at < seen_at_ + kLookSpacing) return std::nullopt;
  const Thumbnail before = std::exchange(seen_, shrink(picture));
  const ReplayTime before_at = std::exchange(seen_at_, at);
  const Cells moving = differing_cells(*seen_, before.get());
  // A camera's inset never rests.
  const bool rests = moving.count() <= moving.size() / 8;
  const bool is_new = (differing_cells(*seen_, slide_.get()) & ~moving).count() >= moving.size() / 10;
  if (!rests || !is_new || (slide_at_ && before_at < *slide_at_ + kLeastSlideSpacing)) return std::nullopt;
  slide_ = seen_;
  slide_at_ = before_at;
  return FoundSlide{before_at, jpeg_of(*seen_)};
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
