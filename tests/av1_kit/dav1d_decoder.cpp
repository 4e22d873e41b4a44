#include "av1_kit/dav1d_decoder.h"

#include <dav1d/dav1d.h>

#include <algorithm>
#include <cmath>

#include "base/invariant.h"

namespace holdfast {

Dav1dDecoder::Dav1dDecoder() {
  Dav1dSettings settings{};
  dav1d_default_settings(&settings);
  settings.n_threads = 1;
  settings.max_frame_delay = 1;
  invariant(dav1d_open(&context_, &settings) == 0, "dav1d starts");
}

Dav1dDecoder::~Dav1dDecoder() {
  dav1d_close(&context_);
}

std::optional<Picture> Dav1dDecoder::decode(ByteView frame) {
  Dav1dData data{};
  std::ranges::copy(frame, dav1d_data_create(&data, frame.size()));
  const int sent = dav1d_send_data(context_, &data);
  dav1d_data_unref(&data);
  Dav1dPicture output{};
  if (sent != 0 || dav1d_get_picture(context_, &output) != 0) return std::nullopt;
  Picture picture({output.p.w, output.p.h});
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    picture.fill_plane(plane, static_cast<const std::uint8_t*>(output.data[plane]),
                       output.stride[std::min(plane, 1)]);
  }
  dav1d_picture_unref(&output);
  return picture;
}

Fidelity compare(const Picture& original, const Picture& decoded) {
  constexpr int kSide = 32;
  double total = 0;
  double pixels = 0;
  int worst = 0;
  for (int top = 0; top + kSide <= original.height(0); top += kSide) {
    for (int left = 0; left + kSide <= original.width(0); left += kSide) {
      int squares = 0;
      for (int y = top; y < top + kSide; ++y) {
        const std::uint8_t* one = original.row(0, y) + left;
        const std::uint8_t* other = decoded.row(0, y) + left;
        for (int x = 0; x < kSide; ++x) squares += (one[x] - other[x]) * (one[x] - other[x]);
      }
      total += squares;
      pixels += kSide * kSide;
      worst = std::max(worst, squares);
    }
  }
  const auto decibels = [](double mean) { return 10 * std::log10(255.0 * 255.0 / std::max(mean, 1e-3)); };
  return {decibels(total / pixels), decibels(static_cast<double>(worst) / (kSide * kSide))};
}

}  // namespace holdfast
