#include "core/repair/galois.h"

#include <array>

#ifndef __wasm__
#include <isa-l/erasure_code.h>
#endif

namespace holdfast::inline core::galois {
namespace {

constexpr std::uint8_t multiply(unsigned left, unsigned right) {
  unsigned product = 0;
  for (; right != 0; right >>= 1) {
    if ((right & 1U) != 0) product ^= left;
    left = (left << 1) ^ ((left & 0x80U) != 0 ? 0x11dU : 0U);
  }
  return static_cast<std::uint8_t>(product);
}

// For each factor, its products with the 16 low nibbles and then the 16 high ones, as ISA-L lays them out.
constexpr auto kNibbleProducts = [] {
  std::array<std::array<std::uint8_t, 32>, 256> table{};
  for (unsigned factor = 0; factor < 256; ++factor) {
    for (unsigned nibble = 0; nibble < 16; ++nibble) {
      table[factor][nibble] = multiply(factor, nibble);
      table[factor][16 + nibble] = multiply(factor, nibble << 4);
    }
  }
  return table;
}();

constexpr auto kInverses = [] {
  constexpr unsigned kHalf = 0x8e;  // the inverse of the generator, 2
  std::array<std::uint8_t, 256> table{};
  std::uint8_t power = 1;
  std::uint8_t reciprocal = 1;
  for (int step = 0; step < 255; ++step) {
    table[power] = reciprocal;
    power = multiply(power, 2);
    reciprocal = multiply(reciprocal, kHalf);
  }
  return table;
}();

}  // namespace

std::uint8_t inverse(std::uint8_t value) {
  return kInverses[value];
}

void add_scaled(std::span<std::uint8_t> target, std::uint8_t factor, const std::uint8_t* source) {
  const auto& products = kNibbleProducts[factor];
#ifndef __wasm__
  // ISA-L does not build for WebAssembly, and its vector code needs 64 bytes. It writes only to the target.
  if (target.size() >= 64) {
    gf_vect_mad(static_cast<int>(target.size()), 1, 0, const_cast<std::uint8_t*>(products.data()),
                const_cast<std::uint8_t*>(source), target.data());
    return;
  }
#endif
  for (std::size_t at = 0; at < target.size(); ++at) {
    target[at] ^= products[source[at] & 15U] ^ products[16 + (source[at] >> 4)];
  }
}

}  // namespace holdfast::inline core::galois
