// dav1d as a WebAssembly module. web/src/decoder/dav1d.ts is its other side.
#include <dav1d/dav1d.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

namespace {

struct Decoder {
  Dav1dContext* context = nullptr;
  Dav1dData input{};
  Dav1dPicture picture{};
  std::vector<std::uint8_t> packed;
};

Decoder& decoder() {
  static Decoder only;
  return only;
}

}  // namespace

#define EXPORT(name) extern "C" __attribute__((export_name(#name)))

EXPORT(open) bool open_decoder() {
  Dav1dSettings settings;
  dav1d_default_settings(&settings);
  settings.n_threads = 1;
  settings.max_frame_delay = 1;
  return dav1d_open(&decoder().context, &settings) == 0;
}

// Where the next temporal unit is to be written.
EXPORT(input) std::uint8_t* input(std::size_t size) {
  return dav1d_data_create(&decoder().input, size);
}

EXPORT(decode) int decode() {
  auto& [context, input, picture, packed] = decoder();
  dav1d_picture_unref(&picture);
  const int error = dav1d_send_data(context, &input);
  return error != 0 ? error : dav1d_get_picture(context, &picture);
}

EXPORT(width) int width() {
  return decoder().picture.p.w;
}
EXPORT(height) int height() {
  return decoder().picture.p.h;
}

// Firefox and WebKit misread planes with room between them, which is how dav1d keeps its own.
EXPORT(pack) std::uint8_t* pack(std::size_t bytes) {
  auto& [context, input, picture, packed] = decoder();
  packed.resize(bytes);
  std::uint8_t* to = packed.data();
  for (int plane = 0; plane < 3; ++plane) {
    const int half = plane == 0 ? 0 : 1;
    const int columns = (picture.p.w + half) >> half, rows = (picture.p.h + half) >> half;
    const auto* from = static_cast<const std::uint8_t*>(picture.data[plane]);
    for (int row = 0; row < rows; ++row, to += columns)
      std::memcpy(to, from + row * picture.stride[half], columns);
  }
  return packed.data();
}
