#pragma once

#include <cstdint>
#include <span>

// Arithmetic in GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1.
namespace holdfast::inline core::galois {

std::uint8_t inverse(std::uint8_t value);

// target += factor * source, byte by byte.
void add_scaled(std::span<std::uint8_t> target, std::uint8_t factor, const std::uint8_t* source);

}  // namespace holdfast::inline core::galois
