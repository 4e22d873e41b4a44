#include "av1/dav1d_decoder.h"

#include <dav1d/dav1d.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/invariant.h"

namespace holdfast {
namespace {

// AV1's level 5, which every stream fits. A damaged header could otherwise ask for gigabytes.
constexpr unsigned kMaxPixels = 8912896;

std::optional<Picture> copy_of(const Dav1dPicture& output) {
  const Dav1dPictureParameters& form = output.p;
  if (form.layout != DAV1D_PIXEL_LAYOUT_I420 || form.bpc != 8 || form.w % 2 != 0 || form.h % 2 != 0) {
    return std::nullopt;
  }
  Picture picture({form.w, form.h});
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    picture.fill_plane(plane, static_cast<const std::uint8_t*>(output.data[plane]),
                       output.stride[std::min(plane, 1)]);
  }
  return picture;
}

}  // namespace

Dav1dDecoder::Dav1dDecoder() {
  Dav1dSettings settings{};
  dav1d_default_settings(&settings);
  settings.n_threads = 1;
  settings.max_frame_delay = 1;
  settings.frame_size_limit = kMaxPixels;
  settings.logger.callback = nullptr;
  invariant(dav1d_open(&context_, &settings) == 0, "dav1d starts");
}

Dav1dDecoder::~Dav1dDecoder() {
  dav1d_close(&context_);
}

std::optional<Picture> Dav1dDecoder::decode(ByteView frame) {
  std::optional<Picture> picture = try_decode(frame);
  if (!picture) dav1d_flush(context_);
  return picture;
}

std::optional<Picture> Dav1dDecoder::try_decode(ByteView frame) {
  if (frame.empty()) return std::nullopt;
  Dav1dData data{};
  std::ranges::copy(frame, dav1d_data_create(&data, frame.size()));
  const int sent = dav1d_send_data(context_, &data);
  dav1d_data_unref(&data);
  if (sent != 0) return std::nullopt;
  Dav1dPicture last{};
  Dav1dPicture next{};
  int result = 0;
  while ((result = dav1d_get_picture(context_, &next)) == 0) {
    dav1d_picture_unref(&last);
    last = std::exchange(next, {});
  }
  const bool is_whole = result == DAV1D_ERR(EAGAIN) && last.data[0] != nullptr;
  std::optional<Picture> picture = is_whole ? copy_of(last) : std::nullopt;
  dav1d_picture_unref(&last);
  return picture;
}

}  // namespace holdfast
