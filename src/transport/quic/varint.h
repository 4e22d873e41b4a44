#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "core/base/bytes.h"

// QUIC's integers of 1, 2, 4 or 8 bytes (RFC 9000, section 16).
namespace holdfast::inline transport::quic {

inline constexpr std::uint64_t kMaxVarint = (std::uint64_t{1} << 62) - 1;

// Takes one off the front of `bytes`, or leaves them alone if they end too soon.
inline std::optional<std::uint64_t> take_varint(ByteView& bytes) {
  if (bytes.empty()) return std::nullopt;
  const std::size_t size = std::size_t{1} << (bytes[0] >> 6);
  if (bytes.size() < size) return std::nullopt;
  std::uint64_t value = bytes[0] & 0x3f;
  for (const std::uint8_t byte : bytes.subspan(1, size - 1)) value = (value << 8) | byte;
  bytes = bytes.subspan(size);
  return value;
}

// `value` must be at most kMaxVarint.
inline void append_varint(Bytes& bytes, std::uint64_t value) {
  const std::size_t size = std::bit_ceil((static_cast<std::size_t>(std::bit_width(value)) + 2 + 7) / 8);
  value |= static_cast<std::uint64_t>(std::countr_zero(size)) << (size * 8 - 2);
  for (std::size_t left = size; left-- > 0;) bytes.push_back(static_cast<std::uint8_t>(value >> (left * 8)));
}

}  // namespace holdfast::inline transport::quic
