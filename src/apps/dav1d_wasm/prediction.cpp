// AV1's prediction of a block from an earlier picture (section 7.11.3 of the specification).
#include "apps/dav1d_wasm/vectors.h"

extern "C" {
#include "config.h"
#include "src/mc.h"
#include "src/tables.h"
void __real_dav1d_mc_dsp_init_8bpc(Dav1dMCDSPContext* table);
}

namespace holdfast::inline apps {
namespace {

constexpr int kTaps = 8;
constexpr int kTapsBefore = 3;
constexpr int kLanes = 8;
constexpr int kTallest = 128;

Dav1dMCDSPContext plain;

template <typename Row>
void copy(std::uint8_t* to, std::ptrdiff_t to_stride, const std::uint8_t* from, std::ptrdiff_t from_stride,
          int height) {
  for (; height > 0; --height, to += to_stride, from += from_stride) store(to, load<Row>(from));
}

template <int kWidth>
using Row = std::uint8_t __attribute__((vector_size(kWidth)));

// A call of memcpy for each row would take longer than the copying.
auto copier(int width) {
  constexpr std::array kByWidth{copy<Row<2>>,  copy<Row<4>>,  copy<Row<8>>,  copy<Row<16>>,
                                copy<Row<32>>, copy<Row<64>>, copy<Row<128>>};
  return kByWidth[__builtin_ctz(width) - 1];
}

// dav1d's taps add up to 64, so a sum of pixels fits 16 bits.
class Interpolator {
 public:
  Interpolator(int kind, int sixteenths) {
    for (int tap = 0; tap < kTaps; ++tap) taps_[tap] = dav1d_mc_subpel_filters[kind][sixteenths - 1][tap];
  }

  [[nodiscard]] I16x8 of_pixels(const std::uint8_t* centre, std::ptrdiff_t step) const {
    I16x8 sum = 0;
#pragma unroll
    for (int tap = 0; tap < kTaps; ++tap)
      sum += taps_[tap] * load_widened(centre + (tap - kTapsBefore) * step);
    return sum;
  }

  // Of rows that were interpolated already, and have four bits more than a pixel.
  [[nodiscard]] I16x8 of_rows(const I16x8* rows) const {
    I32x4 low = 512, high = 512;
#pragma unroll
    for (int tap = 0; tap < kTaps; tap += 2) {
      const v128_t pair = bits(interleave_low(taps_[tap], taps_[tap + 1]));
      low += as<I32x4>(wasm_i32x4_dot_i16x8(pair, bits(interleave_low(rows[tap], rows[tap + 1]))));
      high += as<I32x4>(wasm_i32x4_dot_i16x8(pair, bits(interleave_high(rows[tap], rows[tap + 1]))));
    }
    return as<I16x8>(wasm_i16x8_narrow_i32x4(bits(low >> 10), bits(high >> 10)));
  }

 private:
  std::array<I16x8, kTaps> taps_;
};

void store_pixels(std::uint8_t* to, I16x8 values) {
  wasm_v128_store64_lane(to, wasm_u8x16_narrow_i16x8(bits(values), bits(values)), 0);
}

template <Filter2d kFilter, Dav1dFilterMode kKind>
void predict(std::uint8_t* to, std::ptrdiff_t to_stride, const std::uint8_t* from, std::ptrdiff_t from_stride,
             int width, int height, int right, int down) {
  if (right == 0 && down == 0) return copier(width)(to, to_stride, from, from_stride, height);
  // Small blocks have taps of their own, and few pixels.
  if (width < kLanes || height < kLanes)
    return plain.mc[kFilter](to, to_stride, from, from_stride, width, height, right, down);

  if (right == 0 || down == 0) {
    const Interpolator only(kKind, right + down);
    const std::ptrdiff_t step = down == 0 ? 1 : from_stride;
    // Across, the specification rounds twice.
    const I16x8 rounding = down == 0 ? 34 : 32;
    for (; height > 0; --height, to += to_stride, from += from_stride)
      for (int x = 0; x < width; x += kLanes)
        store_pixels(to + x, (only.of_pixels(from + x, step) + rounding) >> 6);
    return;
  }
  const Interpolator across(kKind, right), downward(kKind, down);
  std::array<I16x8, kTallest + kTaps> rows;
  for (int x = 0; x < width; x += kLanes) {
    for (int y = 0; y < height + kTaps - 1; ++y)
      rows[y] = (across.of_pixels(from + (y - kTapsBefore) * from_stride + x, 1) + 2) >> 2;
    for (int y = 0; y < height; ++y) store_pixels(to + y * to_stride + x, downward.of_rows(&rows[y]));
  }
}

}  // namespace

// The encoder uses the same kind of filter both ways, and one picture for each block.
extern "C" void __wrap_dav1d_mc_dsp_init_8bpc(Dav1dMCDSPContext* table) {
  __real_dav1d_mc_dsp_init_8bpc(table);
  plain = *table;
  table->mc[FILTER_2D_8TAP_REGULAR] = predict<FILTER_2D_8TAP_REGULAR, DAV1D_FILTER_8TAP_REGULAR>;
  table->mc[FILTER_2D_8TAP_SMOOTH] = predict<FILTER_2D_8TAP_SMOOTH, DAV1D_FILTER_8TAP_SMOOTH>;
  table->mc[FILTER_2D_8TAP_SHARP] = predict<FILTER_2D_8TAP_SHARP, DAV1D_FILTER_8TAP_SHARP>;
}

}  // namespace holdfast::inline apps
