#include "media/av1/dav1d_decoder.h"

#include <dav1d/dav1d.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "core/base/invariant.h"
#include "media/av1/fit_picture.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {
namespace {

// AV1's level 5, which every stream fits. A damaged header could otherwise ask for gigabytes.
constexpr unsigned kMaxPixels = 8912896;

bool is_picture(const Dav1dPictureParameters& form) {
  return form.layout == DAV1D_PIXEL_LAYOUT_I420 && form.bpc == 8 && form.w % 2 == 0 && form.h % 2 == 0;
}

std::uint8_t* row_of(const Dav1dPicture& picture, int plane, int y = 0) {
  return static_cast<std::uint8_t*>(picture.data[plane]) + (y * picture.stride[std::min(plane, 1)]);
}

}  // namespace

Dav1dDecoder::Dav1dDecoder() : shown_(std::make_unique<Dav1dPicture>()) {
  Dav1dSettings settings{};
  dav1d_default_settings(&settings);
  // With more, dav1d 1.0.0 now and then waits for ever for its own workers.
  settings.n_threads = 1;
  settings.max_frame_delay = 1;
  settings.frame_size_limit = kMaxPixels;
  settings.logger.callback = nullptr;
  invariant(dav1d_open(&context_, &settings) == 0, "dav1d starts");
}

Dav1dDecoder::~Dav1dDecoder() {
  dav1d_picture_unref(shown_.get());
  dav1d_close(&context_);
}

std::optional<Picture> Dav1dDecoder::decode(ByteView frame) {
  return std::optional<Picture>(show(frame));
}

std::optional<PictureView> Dav1dDecoder::show(ByteView frame) {
  if (!try_decode(frame)) {
    dav1d_flush(context_);
    return std::nullopt;
  }
  stream_size_ = {shown_->seq_hdr->max_width, shown_->seq_hdr->max_height};
  return PictureView{{shown_->p.w, shown_->p.h},
                     {row_of(*shown_, 0), row_of(*shown_, 1), row_of(*shown_, 2)},
                     {shown_->stride[0], shown_->stride[1], shown_->stride[1]}};
}

// dav1d has no call for this, but the picture that it gives out is the very buffer that its slot holds.
void Dav1dDecoder::load(std::uint8_t slot, const Picture& picture) {
  const EncodeRequest request{.kind = FrameKind::kSpine, .read_slot = slot, .refresh_slot = slot};
  // A frame cannot be scaled from one that is over twice as large.
  if (picture.size() < half_of(stream_size_))
    show(repeat_frame({half_of(stream_size_), stream_size_}, request));
  const std::optional<PictureView> fresh = show(repeat_frame({picture.size(), stream_size_}, request));
  if (!fresh || fresh->size != picture.size()) return;
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    for (int y = 0; y < picture.height(plane); ++y)
      std::copy_n(picture.row(plane, y), picture.width(plane), row_of(*shown_, plane, y));
  }
}

bool Dav1dDecoder::try_decode(ByteView frame) {
  dav1d_picture_unref(shown_.get());
  if (frame.empty()) return false;
  Dav1dData data{};
  std::ranges::copy(frame, dav1d_data_create(&data, frame.size()));
  const int sent = dav1d_send_data(context_, &data);
  dav1d_data_unref(&data);
  if (sent != 0) return false;
  Dav1dPicture next{};
  int result = 0;
  while ((result = dav1d_get_picture(context_, &next)) == 0) {
    dav1d_picture_unref(shown_.get());
    *shown_ = std::exchange(next, {});
  }
  return result == DAV1D_ERR(EAGAIN) && shown_->data[0] != nullptr && is_picture(shown_->p);
}

}  // namespace holdfast::inline media
