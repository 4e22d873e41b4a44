#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace holdfast::inline core {

// A UDP endpoint. IPv4 is held in its IPv6-mapped form.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;

  friend auto operator<=>(const Address&, const Address&) = default;
};

}  // namespace holdfast::inline core
