// AV1's loop filter (section 7.14 of the specification), on 16 pixels of an edge at a time.
#include <algorithm>

#include "apps/dav1d_wasm/vectors.h"

extern "C" {
#include "config.h"
#include "src/loopfilter.h"
}

namespace holdfast::inline apps {
namespace {

using U16x16 = std::uint16_t __attribute__((ext_vector_type(16)));

// Eight pixels on each side of the edge. Each lane is one place along it.
using Across = std::array<U8x16, 16>;
constexpr int kEdge = 8;

// A limit for each lane, and masks of the lanes that may have each width of filter.
struct Strength {
  U8x16 step, slope, variance;
  U8x16 narrow, wide, widest;
};

U8x16 at_most(U8x16 value, U8x16 limit) {
  return as<U8x16>(excess(value, limit) == 0);
}
U8x16 choose(U8x16 mask, U8x16 yes, U8x16 no) {
  return as<U8x16>(wasm_v128_bitselect(bits(yes), bits(no), bits(mask)));
}

// How far the pixels that are `depth` from the edge differ from those at `other`, on the worse side.
U8x16 change(const Across& pixels, int depth, int other) {
  return greater(distance(pixels[kEdge - 1 - depth], pixels[kEdge - 1 - other]),
                 distance(pixels[kEdge + depth], pixels[kEdge + other]));
}

[[gnu::always_inline]] inline void nudge(Across& pixels, U8x16 mask, U8x16 is_calm) {
  const auto centred = [&](int at) { return bits(pixels[kEdge + at] ^ 128); };
  const auto put = [&](int at, v128_t value) { pixels[kEdge + at] = as<U8x16>(value) ^ 128; };
  const v128_t step = wasm_i8x16_sub_sat(centred(0), centred(-1));
  v128_t amount = wasm_v128_andnot(wasm_i8x16_sub_sat(centred(-2), centred(1)), bits(is_calm));
  for (int times = 0; times < 3; ++times) amount = wasm_i8x16_add_sat(amount, step);
  amount &= bits(mask);
  const auto eighth = [&](std::int8_t rounding) {
    return wasm_i8x16_shr(wasm_i8x16_add_sat(amount, wasm_i8x16_splat(rounding)), 3);
  };
  const v128_t outer = wasm_i8x16_shr(wasm_i8x16_add(eighth(4), wasm_i8x16_splat(1)), 1) & bits(is_calm);
  put(-2, wasm_i8x16_add_sat(centred(-2), outer));
  put(-1, wasm_i8x16_add_sat(centred(-1), eighth(3)));
  put(0, wasm_i8x16_sub_sat(centred(0), eighth(4)));
  put(1, wasm_i8x16_sub_sat(centred(1), outer));
}

// A moving average over `kReach` pixels each way, in which those within `kDoubled` count twice.
template <int kReach, int kDoubled>
[[gnu::always_inline]] inline void smooth(Across& pixels, U8x16 mask) {
  if (!any(mask)) return;
  constexpr int kWeight = 2 * (kReach + kDoubled + 1);
  const Across before = pixels;
  const auto pixel = [&](int at) {
    return __builtin_convertvector(before[kEdge + std::clamp(at, -kReach - 1, kReach)], U16x16);
  };
  U16x16 sum = kWeight / 2;
#pragma unroll
  for (int tap = -kReach; tap <= kReach; ++tap) sum += pixel(tap - kReach);
#pragma unroll
  for (int tap = -kDoubled; tap <= kDoubled; ++tap) sum += pixel(tap - kReach);
#pragma unroll
  for (int at = -kReach; at < kReach; ++at) {
    pixels[kEdge + at] = choose(mask, __builtin_convertvector(sum / kWeight, U8x16), before[kEdge + at]);
    sum += pixel(at + kReach + 1) - pixel(at - kReach) + pixel(at + kDoubled + 1) - pixel(at - kDoubled);
  }
}

// False if it changed nothing. No lane gets more than one of the filters.
template <bool kIsLuma>
[[gnu::always_inline]] inline bool filter(Across& pixels, const Strength& strength) {
  const U8x16 near = change(pixels, 1, 0);
  U8x16 far = change(pixels, 2, 1);
  U8x16 roughness = greater(near, change(pixels, 2, 0));
  if (kIsLuma) {
    far = greater(far, change(pixels, 3, 2));
    roughness = greater(roughness, change(pixels, 3, 0));
  }
  const U8x16 inner_step = distance(pixels[kEdge - 1], pixels[kEdge]);
  const U8x16 step =
      capped_sum(capped_sum(inner_step, inner_step), distance(pixels[kEdge - 2], pixels[kEdge + 1]) >> 1);
  const U8x16 mask = strength.narrow & at_most(step, strength.step) &
                     at_most(greater(near, far & strength.wide), strength.slope);
  if (!any(mask)) return false;

  const U8x16 is_flat = mask & strength.wide & at_most(roughness, 1);
  if (any(mask & ~is_flat)) nudge(pixels, mask & ~is_flat, at_most(near, strength.variance));
  if (kIsLuma) {
    const U8x16 outer = greater(change(pixels, 4, 0), greater(change(pixels, 5, 0), change(pixels, 6, 0)));
    const U8x16 is_widest = is_flat & strength.widest & at_most(outer, 1);
    smooth<3, 0>(pixels, is_flat & ~is_widest);
    smooth<6, 1>(pixels, is_widest);
  } else {
    smooth<2, 1>(pixels, is_flat);
  }
  return true;
}

// Each of four bits fills four lanes.
U8x16 lanes_of(std::uint32_t four_bits) {
  return as<U8x16>((I32x4(static_cast<std::int32_t>(four_bits)) & I32x4{1, 2, 4, 8}) != 0);
}

// `widths` has a bit for each four pixels of the edge, by width of filter. Pixels that need no filter are
// written back as they were, which is safe with one thread.
template <bool kIsLuma, bool kIsUpright>
void filter_edge(std::uint8_t* edge, std::ptrdiff_t stride, const std::uint32_t* widths,
                 const std::uint8_t (*levels)[4], std::ptrdiff_t level_stride, const Av1FilterLUT* limits,
                 int /*length*/) {
  const std::uint32_t widest = kIsLuma ? widths[2] : 0;
  const std::uint32_t wide = widths[1] | widest;
  const std::uint32_t all = widths[0] | wide;
  const std::ptrdiff_t along = kIsUpright ? level_stride : 1;
  const std::ptrdiff_t back = kIsUpright ? 1 : level_stride;
  for (int unit = 0; unit < 32 && all >> unit != 0; unit += 4) {
    if ((all >> unit & 15) == 0) continue;
    std::uint8_t* corner = kIsUpright ? edge + 4 * unit * stride - kEdge : edge + 4 * unit - kEdge * stride;
    Across pixels;
    U8x16 differences = 0;
#pragma unroll
    for (int row = 0; row < 16; ++row) {
      pixels[row] = load<U8x16>(corner + row * stride);
      differences |= pixels[row] ^ (kIsUpright ? pixels[0].s0000000000000000 : pixels[0]);
    }
    // Most edges of a screen lie in its plain background.
    if (!any(differences)) continue;

    I32x4 level = 0, step = 0, slope = 0;
#pragma unroll
    for (int part = 0; part < 4; ++part) {
      if ((all >> (unit + part) & 1) == 0) continue;
      const auto* own = levels + (unit + part) * along;
      level[part] = own[0][0] != 0 ? own[0][0] : own[-back][0];
      step[part] = limits->e[level[part]];
      slope[part] = limits->i[level[part]];
    }
    const auto spread = [](I32x4 parts) { return as<U8x16>(parts).s000044448888cccc; };
    const Strength strength{spread(step),          spread(slope),          spread(level >> 4),
                            as<U8x16>(level != 0), lanes_of(wide >> unit), lanes_of(widest >> unit)};
    if (kIsUpright) pixels = transposed(pixels);
    if (!filter<kIsLuma>(pixels, strength)) continue;
    if (kIsUpright) pixels = transposed(pixels);
    constexpr int kReach = kIsUpright ? kEdge : kIsLuma ? 6 : 2;
#pragma unroll
    for (int row = kEdge - kReach; row < kEdge + kReach; ++row) store(corner + row * stride, pixels[row]);
  }
}

}  // namespace

extern "C" void __wrap_dav1d_loop_filter_dsp_init_8bpc(Dav1dLoopFilterDSPContext* table) {
  *table = {{{filter_edge<true, true>, filter_edge<true, false>},
             {filter_edge<false, true>, filter_edge<false, false>}}};
}

}  // namespace holdfast::inline apps
