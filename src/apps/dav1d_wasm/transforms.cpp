// AV1's inverse transforms (section 7.13.3 of the specification), on four rows or columns at a time.
#include <algorithm>
#include <cassert>

#include "apps/dav1d_wasm/vectors.h"

extern "C" {
#include "config.h"
#include "src/itx.h"
#include "src/tables.h"
void __real_dav1d_itx_dsp_init_8bpc(Dav1dInvTxfmDSPContext* table, int depth);
}

namespace holdfast::inline apps {
namespace {

constexpr int kLanes = 4;
constexpr int kLongest = 64;
// No more of a row or a column is ever coded.
constexpr int kMostCoded = 32;

I32x4 iclip(I32x4 value, int least, int most) {
  return __builtin_elementwise_max(I32x4(least), __builtin_elementwise_min(value, I32x4(most)));
}

// dav1d's own transforms of one row, in which the build has made each value a vector.
#include "itx_1d_of_vectors.h"

using Transform = void (*)(I32x4* values, std::ptrdiff_t stride, int least, int most);

enum Kind { kDct, kAdst, kFlipped, kIdentity };

// By kind, and then by length from 4 to 64.
constexpr Transform kTransforms[][5]{
    {dav1d_inv_dct4_1d_c, dav1d_inv_dct8_1d_c, dav1d_inv_dct16_1d_c, dav1d_inv_dct32_1d_c,
     dav1d_inv_dct64_1d_c},
    {dav1d_inv_adst4_1d_c, dav1d_inv_adst8_1d_c, dav1d_inv_adst16_1d_c},
    {dav1d_inv_flipadst4_1d_c, dav1d_inv_flipadst8_1d_c, dav1d_inv_flipadst16_1d_c},
    {dav1d_inv_identity4_1d_c, dav1d_inv_identity8_1d_c, dav1d_inv_identity16_1d_c,
     dav1d_inv_identity32_1d_c}};

struct Kinds {
  Kind down, across;
};
// In the order of dav1d's TxfmType.
constexpr std::array<Kinds, N_TX_TYPES> kKinds{{{kDct, kDct},
                                                {kAdst, kDct},
                                                {kDct, kAdst},
                                                {kAdst, kAdst},
                                                {kFlipped, kDct},
                                                {kDct, kFlipped},
                                                {kFlipped, kFlipped},
                                                {kAdst, kFlipped},
                                                {kFlipped, kAdst},
                                                {kIdentity, kIdentity},
                                                {kDct, kIdentity},
                                                {kIdentity, kDct},
                                                {kAdst, kIdentity},
                                                {kIdentity, kAdst},
                                                {kFlipped, kIdentity},
                                                {kIdentity, kFlipped}}};
// The bits that are dropped between the two passes, in the order of dav1d's sizes.
constexpr std::array<int, N_RECT_TX_SIZES> kRowShifts{0, 1, 2, 2, 2, 0, 0, 1, 1, 1,
                                                      1, 1, 1, 1, 1, 2, 2, 2, 2};

void add_residual(std::uint8_t* to, I32x4 residual) {
  const v128_t pixels = wasm_u16x8_extend_low_u8x16(wasm_v128_load32_zero(to));
  const v128_t sums = wasm_i16x8_add_sat(pixels, wasm_i16x8_narrow_i32x4(bits(residual), bits(residual)));
  wasm_v128_store32_lane(to, wasm_u8x16_narrow_i16x8(sums, sums), 0);
}

// `coefficients` lie column by column, and are left as zeros.
[[gnu::noinline]] void add_block(std::uint8_t* to, std::ptrdiff_t stride, std::int16_t* coefficients,
                                 int size, int type) {
  const TxfmInfo& shape = dav1d_txfm_dimensions[size];
  const int width = 4 * shape.w, height = 4 * shape.h, shift = kRowShifts[size];
  const int coded_width = std::min(width, kMostCoded), coded_height = std::min(height, kMostCoded);
  const int gain = width == 2 * height || height == 2 * width ? 181 : 256;

  I32x4 row[kLongest], columns[kLongest / kLanes][kLongest];
  for (int y = 0; y < coded_height; y += kLanes) {
    I32x4 coded = 0;
    for (int x = 0; x < coded_width; ++x) {
      std::int16_t* four = coefficients + x * coded_height + y;
      const auto values = as<I32x4>(wasm_i32x4_load16x4(four));
      store<std::int64_t>(four, 0);
      coded |= values;
      row[x] = (values * gain + 128) >> 8;
    }
    const bool is_coded = any(coded);
    if (is_coded) kTransforms[kKinds[type].across][shape.lw](row, 1, INT16_MIN, INT16_MAX);
    for (int x = 0; x < width; x += kLanes) {
      std::array<I32x4, kLanes> square{};
      if (is_coded) {
#pragma unroll
        for (int at = 0; at < kLanes; ++at)
          square[at] = iclip((row[x + at] + (1 << shift >> 1)) >> shift, INT16_MIN, INT16_MAX);
        square = transposed(square);
      }
#pragma unroll
      for (int at = 0; at < kLanes; ++at) columns[x / kLanes][y + at] = square[at];
    }
  }
  for (int x = 0; x < width; x += kLanes) {
    I32x4* column = columns[x / kLanes];
    kTransforms[kKinds[type].down][shape.lh](column, 1, INT16_MIN, INT16_MAX);
    for (int y = 0; y < height; ++y) add_residual(to + y * stride + x, (column[y] + 8) >> 4);
  }
}

template <int kSize, int kType>
void add(std::uint8_t* to, std::ptrdiff_t stride, std::int16_t* coefficients, int /*last_coded*/) {
  add_block(to, stride, coefficients, kSize, kType);
}

}  // namespace

extern "C" void __wrap_dav1d_itx_dsp_init_8bpc(Dav1dInvTxfmDSPContext* table, int depth) {
  __real_dav1d_itx_dsp_init_8bpc(table, depth);
  [&]<int... kAt>(std::integer_sequence<int, kAt...>) {
    constexpr int kTypes = N_TX_TYPES;
    const itxfm_fn adders[]{add<kAt / kTypes, kAt % kTypes>...};
    for (const int at : {kAt...}) table->itxfm_add[at / kTypes][at % kTypes] = adders[at];
  }(std::make_integer_sequence<int, int{N_RECT_TX_SIZES} * N_TX_TYPES>{});
}

}  // namespace holdfast::inline apps
