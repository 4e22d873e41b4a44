// dav1d has vector code for each processor, but none for WebAssembly. The files beside this one supply it for
// the steps that take most of a lecture's decoding. The linker's --wrap lets each fill in dav1d's table of
// functions.
#pragma once

#include <wasm_simd128.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace holdfast::inline apps {

using U8x16 = std::uint8_t __attribute__((ext_vector_type(16)));
using I16x8 = std::int16_t __attribute__((ext_vector_type(8)));
using I32x4 = std::int32_t __attribute__((ext_vector_type(4)));

template <typename Value>
Value load(const void* from) {
  Value value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <typename Value>
void store(void* to, Value value) {
  std::memcpy(to, &value, sizeof value);
}

// The intrinsics know only one type.
template <typename Vector>
v128_t bits(Vector vector) {
  return __builtin_bit_cast(v128_t, vector);
}

template <typename To, typename From>
To as(From vector) {
  return __builtin_bit_cast(To, vector);
}

template <typename Vector>
bool any(Vector vector) {
  return wasm_v128_any_true(bits(vector));
}

inline I16x8 load_widened(const std::uint8_t* from) {
  return as<I16x8>(wasm_u16x8_load8x8(from));
}
inline U8x16 lesser(U8x16 a, U8x16 b) {
  return __builtin_elementwise_min(a, b);
}
inline U8x16 greater(U8x16 a, U8x16 b) {
  return __builtin_elementwise_max(a, b);
}
inline U8x16 capped_sum(U8x16 a, U8x16 b) {
  return as<U8x16>(wasm_u8x16_add_sat(bits(a), bits(b)));
}
// By how much `a` is over `b`, or zero.
inline U8x16 excess(U8x16 a, U8x16 b) {
  return as<U8x16>(wasm_u8x16_sub_sat(bits(a), bits(b)));
}
inline U8x16 distance(U8x16 a, U8x16 b) {
  return excess(a, b) | excess(b, a);
}

template <typename Vector>
Vector interleave_low(Vector a, Vector b) {
  if constexpr (sizeof a[0] == 1)
    return __builtin_shufflevector(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
  else if constexpr (sizeof a[0] == 2)
    return __builtin_shufflevector(a, b, 0, 8, 1, 9, 2, 10, 3, 11);
  else
    return __builtin_shufflevector(a, b, 0, 4, 1, 5);
}

template <typename Vector>
Vector interleave_high(Vector a, Vector b) {
  if constexpr (sizeof a[0] == 1)
    return __builtin_shufflevector(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  else if constexpr (sizeof a[0] == 2)
    return __builtin_shufflevector(a, b, 4, 12, 5, 13, 6, 14, 7, 15);
  else
    return __builtin_shufflevector(a, b, 2, 6, 3, 7);
}

// Of a square with as many rows as a vector has lanes.
template <typename Vector, std::size_t kSize>
[[gnu::always_inline]] inline std::array<Vector, kSize> transposed(std::array<Vector, kSize> rows) {
#pragma unroll
  for (std::size_t done = 1; done < kSize; done *= 2) {
    const std::array before = rows;
#pragma unroll
    for (std::size_t row = 0; row < kSize / 2; ++row) {
      rows[2 * row] = interleave_low(before[row], before[row + kSize / 2]);
      rows[2 * row + 1] = interleave_high(before[row], before[row + kSize / 2]);
    }
  }
  return rows;
}

}  // namespace holdfast::inline apps
