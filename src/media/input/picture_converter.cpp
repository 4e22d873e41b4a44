#include "media/input/picture_converter.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <utility>

namespace holdfast::inline media {
namespace {

// A lossless key of a larger picture could pass kMaxFrameBytes.
constexpr double kMaxPixels = 2560 * 1600;
constexpr double kShrunkPixels = 2560 * 1440;
constexpr double kMaxSide = 4096;
constexpr int kMinSide = 16;
constexpr int kBandRows = 16;
constexpr int kTallestStandardDefinition = 576;

bool is_packed_rgb(AVPixelFormat format) {
  const std::uint64_t flags = av_pix_fmt_desc_get(format)->flags;
  return (flags & AV_PIX_FMT_FLAG_RGB) != 0 &&
         (flags & (AV_PIX_FMT_FLAG_PLANAR | AV_PIX_FMT_FLAG_BAYER)) == 0;
}

int shown_width(const AVFrame& frame) {
  const AVRational aspect = frame.sample_aspect_ratio;
  if (aspect.num <= 0 || aspect.den <= 0) return frame.width;
  return static_cast<int>(std::lround(frame.width * std::clamp(av_q2d(aspect), 0.25, 4.0)));
}

int matrix_of(const AVFrame& frame) {
  if (frame.colorspace != AVCOL_SPC_UNSPECIFIED) return frame.colorspace;
  return std::min(frame.width, frame.height) > kTallestStandardDefinition ? SWS_CS_ITU709 : SWS_CS_ITU601;
}

bool has_streamed_form(const AVFrame& frame) {
  return frame.format == AV_PIX_FMT_YUV420P && frame.color_range != AVCOL_RANGE_JPEG &&
         matrix_of(frame) == SWS_CS_ITU709;
}

PictureView view_of(const AVFrame& frame, PictureSize size) {
  return {size,
          {frame.data[0], frame.data[1], frame.data[2]},
          {frame.linesize[0], frame.linesize[1], frame.linesize[2]}};
}

}  // namespace

PictureSize streamed_size(PictureSize shown) {
  const double area = static_cast<double>(shown.width) * shown.height;
  const double shrink = std::min(area > kMaxPixels ? std::sqrt(kShrunkPixels / area) : 1,
                                 kMaxSide / std::max(shown.width, shown.height));
  const auto side = [shrink](int pixels) {
    return std::max(kMinSide, static_cast<int>(std::lround(pixels * shrink)) & ~1);
  };
  return {side(shown.width), side(shown.height)};
}

void PictureConverter::configure(const AVFrame& frame) {
  to_ = streamed_size({shown_width(frame), frame.height});
  // An odd row or column is cropped, since scaling it away would blur all the text.
  from_ = {std::max(1, frame.width & ~1), std::max(1, frame.height & ~1)};
  in_bands_ = from_ == to_ && is_packed_rgb(static_cast<AVPixelFormat>(frame.format));
  last_frame_.reset();

  scaled_ = allocate_frame(AV_PIX_FMT_YUV420P, to_.width, in_bands_ ? kBandRows : to_.height);
  const int full_range = frame.color_range == AVCOL_RANGE_JPEG ? 1 : 0;
  scaler_.reset(sws_alloc_context());
  const std::initializer_list<std::pair<const char*, int>> options = {
      {"srcw", from_.width},
      {"srch", in_bands_ ? kBandRows : from_.height},
      {"src_format", frame.format},
      {"src_range", full_range},
      {"dstw", to_.width},
      {"dsth", scaled_->height},
      {"dst_format", AV_PIX_FMT_YUV420P},
      {"sws_flags", (from_ == to_ ? SWS_AREA : SWS_BICUBIC) | SWS_ACCURATE_RND}};
  for (const auto& [name, value] : options) av_opt_set_int(scaler_.get(), name, value, 0);
  if (sws_init_context(scaler_.get(), nullptr, nullptr) < 0) return scaler_.reset();
  constexpr int kUnity = 1 << 16;
  sws_setColorspaceDetails(scaler_.get(), sws_getCoefficients(matrix_of(frame)), full_range,
                           sws_getCoefficients(SWS_CS_ITU709), 0, 0, kUnity, kUnity);
}

bool PictureConverter::band_changed(const AVFrame& frame, int top) const {
  if (!last_frame_) return true;
  const auto bytes = static_cast<std::size_t>(
      av_image_get_linesize(static_cast<AVPixelFormat>(frame.format), from_.width, 0));
  for (std::ptrdiff_t y = top; y < top + kBandRows; ++y) {
    if (std::memcmp(frame.data[0] + (y * frame.linesize[0]),
                    last_frame_->data[0] + (y * last_frame_->linesize[0]), bytes) != 0) {
      return true;
    }
  }
  return false;
}

PictureView PictureConverter::scale(const AVFrame& frame, int top, int rows) {
  const std::array<const std::uint8_t*, 4> from = {frame.data[0] + (std::ptrdiff_t{top} * frame.linesize[0]),
                                                   frame.data[1], frame.data[2], frame.data[3]};
  sws_scale(scaler_.get(), from.data(), frame.linesize, 0, rows, scaled_->data, scaled_->linesize);
  return view_of(*scaled_, {to_.width, scaled_->height});
}

SharedPicture PictureConverter::convert(const AVFrame& frame) {
  const auto layout = std::tuple{frame.width,  shown_width(frame), frame.height,
                                 frame.format, frame.colorspace,   frame.color_range};
  if (std::exchange(layout_, layout) != layout) configure(frame);
  if (!scaler_) return nullptr;
  if (!in_bands_) {
    return holder_.take(from_ == to_ && has_streamed_form(frame) ? view_of(frame, to_)
                                                                 : scale(frame, 0, from_.height));
  }

  std::shared_ptr<Picture> changed;
  for (int band = 0; band < to_.height; band += kBandRows) {
    const int top = std::min(band, to_.height - kBandRows);
    if (!band_changed(frame, top)) continue;
    if (!changed)
      changed = last_frame_ ? std::make_shared<Picture>(*last_picture_) : std::make_shared<Picture>(to_);
    paste_within_range(scale(frame, top, kBandRows), 0, top, *changed);
  }
  last_frame_.reset(av_frame_clone(&frame));
  if (changed) last_picture_ = std::move(changed);
  return last_picture_;
}

}  // namespace holdfast::inline media
