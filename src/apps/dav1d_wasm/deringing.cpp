// AV1's constrained directional enhancement filter, CDEF (section 7.15 of the specification).
#include <algorithm>
#include <bit>
#include <utility>

#include "apps/dav1d_wasm/vectors.h"

extern "C" {
#include "config.h"
#include "src/cdef.h"
#include "src/tables.h"
void __real_dav1d_cdef_dsp_init_8bpc(Dav1dCdefDSPContext* table);
}

namespace holdfast::inline apps {
namespace {

Dav1dCdefDSPContext plain;

// The sums along each of a block's parallel lines.
struct Lines {
  I16x8 low = 0, high = 0;

  template <int kFirst>
  void add(I16x8 row) {
    constexpr int k = 8 - kFirst;
    low += __builtin_shufflevector(I16x8(0), row, k, k + 1, k + 2, k + 3, k + 4, k + 5, k + 6, k + 7);
    high += __builtin_shufflevector(row, I16x8(0), k, k + 1, k + 2, k + 3, k + 4, k + 5, k + 6, k + 7);
  }
};

// Each line's weight is 840 over its length.
using Weights = std::array<I32x4, 4>;
constexpr Weights kStraight{I32x4(105), I32x4(105)};
constexpr Weights kSteep{I32x4{420, 210, 140, 105}, I32x4(105), I32x4{140, 210, 420, 0}};
constexpr Weights kDiagonal{I32x4{840, 420, 280, 210}, I32x4{168, 140, 120, 105}, I32x4{120, 140, 168, 210},
                            I32x4{280, 420, 840, 0}};

// How well the block is explained by lines that move `kRun` pixels sideways in two rows.
template <int kRun>
[[gnu::always_inline]] inline int fit(const std::array<I16x8, 8>& rows) {
  constexpr int kPace = kRun < 0 ? -kRun : kRun;
  constexpr Weights kWeights = std::array{kStraight, kSteep, kDiagonal}[kPace];
  Lines lines;
  [&]<int... kRow>(std::integer_sequence<int, kRow...>) {
    (lines.add<(kRun < 0 ? 7 - kRow : kRow) * kPace / 2>(rows[kRow]), ...);
  }(std::make_integer_sequence<int, 8>{});
  const auto squares = [](I16x8 sums, I32x4 first, I32x4 second) {
    return as<I32x4>(wasm_i32x4_extmul_low_i16x8(bits(sums), bits(sums))) * first +
           as<I32x4>(wasm_i32x4_extmul_high_i16x8(bits(sums), bits(sums))) * second;
  };
  return __builtin_reduce_add(squares(lines.low, kWeights[0], kWeights[1]) +
                              squares(lines.high, kWeights[2], kWeights[3]));
}

int find_direction(const std::uint8_t* block, std::ptrdiff_t stride, unsigned* variance) {
  std::array<I16x8, 8> rows;
  I16x8 differences = 0;
#pragma unroll
  for (int row = 0; row < 8; ++row) {
    rows[row] = load_widened(block + row * stride) - 128;
    differences |= rows[row] ^ rows[0].s00000000;
  }
  // Every direction fits a plain block alike, and the first wins.
  *variance = 0;
  if (!any(differences)) return 0;

  const std::array columns = transposed(rows);
  const std::array fits{fit<2>(rows),  fit<1>(columns), fit<0>(columns), fit<-1>(columns),
                        fit<-2>(rows), fit<-1>(rows),   fit<0>(rows),    fit<1>(rows)};
  const auto best = std::ranges::max_element(fits) - fits.begin();
  *variance = (fits[best] - fits[best ^ 4]) >> 10;
  return best;
}

// A block with its border. dav1d's table of directions assumes this stride.
constexpr int kBorder = 2;
constexpr int kStride = 12;

// As many rows as fill a vector.
template <int kSize>
U8x16 gather(const std::uint8_t* from) {
  if (kSize == 8) return as<U8x16>(wasm_v128_load64_lane(from + kStride, wasm_v128_load64_zero(from), 1));
  const auto row = [&](int index) { return load<std::int32_t>(from + index * kStride); };
  return as<U8x16>(I32x4{row(0), row(1), row(2), row(3)});
}

// How hard neighbours pull each pixel up and down. Kept apart, neither sum passes 228.
struct Pull {
  U8x16 up = 0, down = 0;
  Pull operator+(Pull other) const { return {up + other.up, down + other.down}; }
};

template <int kSize>
struct Neighbourhood {
  const std::uint8_t* centre;
  int damping;
  U8x16 own = gather<kSize>(centre);
  U8x16 least = own, most = own;

  // Of the two neighbours that lie this far each way.
  [[gnu::always_inline]] Pull pull(int offset, int strength) {
    const int shift = std::max(0, damping + 1 - std::bit_width(static_cast<unsigned>(strength)));
    const auto one = [&](U8x16 other) {
      least = lesser(least, other);
      most = greater(most, other);
      const U8x16 limit = excess(U8x16(static_cast<std::uint8_t>(strength)),
                                 as<U8x16>(wasm_u8x16_shr(bits(distance(other, own)), shift)));
      return Pull{lesser(excess(other, own), limit), lesser(excess(own, other), limit)};
    };
    return one(gather<kSize>(centre + offset)) + one(gather<kSize>(centre - offset));
  }

  [[gnu::always_inline]] U8x16 filtered(int primary, int secondary, int direction) {
    // The table starts two directions early.
    const auto* offsets = &dav1d_cdef_directions[direction + 2];
    Pull sum;
    if (primary != 0) {
      const Pull near = pull(offsets[0][0], primary), far = pull(offsets[0][1], primary);
      sum = (near + far) + (near + far) + near + (primary % 2 == 0 ? near : far);
    }
    if (secondary != 0) {
      const Pull near = pull(offsets[-2][0], secondary) + pull(offsets[2][0], secondary);
      sum = sum + near + near + pull(offsets[-2][1], secondary) + pull(offsets[2][1], secondary);
    }
    const U8x16 raised = capped_sum(own, (excess(sum.up, sum.down) + 8) >> 4);
    return greater(least, lesser(most, excess(raised, (excess(sum.down, sum.up) + 8) >> 4)));
  }
};

template <int kSize>
void filter_block(std::uint8_t* block, std::ptrdiff_t stride, const std::uint8_t (*left)[kBorder],
                  const std::uint8_t* above, const std::uint8_t* below, int primary, int secondary,
                  int direction, int damping, CdefEdgeFlags edges) {
  if (edges != (CDEF_HAVE_LEFT | CDEF_HAVE_RIGHT | CDEF_HAVE_TOP | CDEF_HAVE_BOTTOM))
    return plain.fb[kSize == 8 ? 0 : 2](block, stride, left, above, below, primary, secondary, direction,
                                        damping, edges);

  std::array<std::uint8_t, kStride * kStride + sizeof(U8x16)> padded;
  const v128_t corner = wasm_v128_load8_splat(block);
  v128_t differences = wasm_i64x2_splat(0);
#pragma unroll
  for (int row = -kBorder; row < kSize + kBorder; ++row) {
    const std::uint8_t* from = row < 0       ? above + (row + kBorder) * stride
                               : row < kSize ? block + row * stride
                                             : below + (row - kSize) * stride;
    v128_t pixels = wasm_v128_load(from - kBorder);
    // The block to the left has been filtered already.
    if (row >= 0 && row < kSize) pixels = wasm_v128_load16_lane(left[row], pixels, 0);
    store(&padded[(row + kBorder) * kStride], pixels);
    differences |= pixels ^ corner;
  }
  // Nothing pulls at a block in plain surroundings, such as the colours of black text.
  constexpr U8x16 kColumns{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  if (!any(differences & bits(kColumns < kSize + 2 * kBorder))) return;

  constexpr int kRowsInVector = sizeof(U8x16) / kSize;
  for (int row = 0; row < kSize; row += kRowsInVector) {
    const U8x16 pixels = Neighbourhood<kSize>{&padded[(row + kBorder) * kStride + kBorder], damping}.filtered(
        primary, secondary, direction);
    using Word = std::conditional_t<kSize == 8, std::int64_t, std::int32_t>;
    using Words = Word __attribute__((ext_vector_type(kRowsInVector)));
#pragma unroll
    for (int part = 0; part < kRowsInVector; ++part)
      store<Word>(block + (row + part) * stride, as<Words>(pixels)[part]);
  }
}

}  // namespace

extern "C" void __wrap_dav1d_cdef_dsp_init_8bpc(Dav1dCdefDSPContext* table) {
  __real_dav1d_cdef_dsp_init_8bpc(table);
  plain = *table;
  table->dir = find_direction;
  table->fb[0] = filter_block<8>;
  table->fb[2] = filter_block<4>;
}

}  // namespace holdfast::inline apps
