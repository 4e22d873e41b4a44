#pragma once

#include <cstddef>
#include <cstdint>

namespace holdfast::inline core {

constexpr std::uint32_t minus_or_zero(std::size_t count, std::size_t less) {
  return count > less ? static_cast<std::uint32_t>(count - less) : 0;
}

}  // namespace holdfast::inline core
