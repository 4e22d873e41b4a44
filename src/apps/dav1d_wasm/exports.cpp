// dav1d as a WebAssembly module. web/src/decoder/dav1d.ts is its other side.
#include <dav1d/dav1d.h>

#include <cstddef>
#include <cstdint>

namespace {

struct Decoder {
  Dav1dContext* context = nullptr;
  Dav1dData input{};
  Dav1dPicture picture{};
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
  auto& [context, input, picture] = decoder();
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
EXPORT(plane) void* plane(int index) {
  return decoder().picture.data[index];
}
EXPORT(stride) std::ptrdiff_t stride(int index) {
  return decoder().picture.stride[index == 0 ? 0 : 1];
}
