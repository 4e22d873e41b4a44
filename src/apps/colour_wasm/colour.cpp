// Turns I420 into RGBA for a canvas. web/src/page/colourer.ts is its other side.
#include <wasm_simd128.h>

#include <cstdint>

namespace {

constexpr int kLanes = 8;

// `level` less `zero`, times `factor`, in 32nds.
v128_t scaled(v128_t level, std::int16_t zero, double factor) {
  const v128_t widened = wasm_i16x8_shl(wasm_i16x8_sub(level, wasm_i16x8_splat(zero)), 7);
  return wasm_i16x8_q15mulr_sat(widened, wasm_i16x8_splat(static_cast<std::int16_t>(factor * 8192)));
}

// BT.709 in the limited range, as the encoder writes it.
void store_colours(std::uint8_t* to, v128_t y, v128_t u, v128_t v) {
  constexpr double kChroma = 255.0 / 224;
  const v128_t grey = wasm_i16x8_add(scaled(y, 16, 255.0 / 219), wasm_i16x8_splat(16));
  const auto channel = [&](v128_t tint) { return wasm_i16x8_shr(wasm_i16x8_add(grey, tint), 5); };
  const v128_t red = channel(scaled(v, 128, 1.5748 * kChroma));
  const v128_t green =
      channel(wasm_i16x8_add(scaled(u, 128, -0.1873 * kChroma), scaled(v, 128, -0.4681 * kChroma)));
  const v128_t blue = channel(scaled(u, 128, 1.8556 * kChroma));
  const v128_t red_blue = wasm_u8x16_narrow_i16x8(red, blue);
  const v128_t green_alpha = wasm_u8x16_narrow_i16x8(green, wasm_i16x8_splat(255));
  const v128_t first =
      wasm_i8x16_shuffle(red_blue, green_alpha, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
  const v128_t second =
      wasm_i8x16_shuffle(red_blue, green_alpha, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  wasm_v128_store(to, wasm_i16x8_shuffle(first, second, 0, 8, 1, 9, 2, 10, 3, 11));
  wasm_v128_store(to + 16, wasm_i16x8_shuffle(first, second, 4, 12, 5, 13, 6, 14, 7, 15));
}

v128_t doubled(const std::uint8_t* four) {
  const v128_t levels = wasm_u16x8_load8x8(four);
  return wasm_i16x8_shuffle(levels, levels, 0, 0, 1, 1, 2, 2, 3, 3);
}

v128_t averaged(const std::uint8_t* upper, const std::uint8_t* lower) {
  const v128_t sums = wasm_i16x8_add(wasm_u16x8_extadd_pairwise_u8x16(wasm_v128_load(upper)),
                                     wasm_u16x8_extadd_pairwise_u8x16(wasm_v128_load(lower)));
  return wasm_u16x8_shr(wasm_i16x8_add(sums, wasm_i16x8_splat(2)), 2);
}

}  // namespace

// Halving brings luma to the size of the colours, which lose nothing by it. A row's last store runs up to 28
// bytes past its end.
extern "C" __attribute__((export_name("colour"))) void colour(std::uint8_t* to, const std::uint8_t* y,
                                                              const std::uint8_t* u, const std::uint8_t* v,
                                                              int width, int height, bool halves) {
  const int columns = halves ? width / 2 : width;
  for (int row = 0; row < (halves ? height / 2 : height); ++row, to += 4 * columns) {
    const std::uint8_t* luma = y + (halves ? 2 * row : row) * width;
    const int chroma = (halves ? row : row / 2) * ((width + 1) / 2);
    for (int x = 0; x < columns; x += kLanes) {
      if (halves) {
        store_colours(to + 4 * x, averaged(luma + 2 * x, luma + width + 2 * x),
                      wasm_u16x8_load8x8(u + chroma + x), wasm_u16x8_load8x8(v + chroma + x));
      } else {
        store_colours(to + 4 * x, wasm_u16x8_load8x8(luma + x), doubled(u + chroma + x / 2),
                      doubled(v + chroma + x / 2));
      }
    }
  }
}
