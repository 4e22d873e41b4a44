#pragma once

#include <stdexcept>
#include <string>
#include <utility>

#include "core/base/bytes.h"

namespace holdfast::inline transport {

// Why a call cannot go on. It quotes nothing that the caller sent.
struct CallError : std::runtime_error {
  using runtime_error::runtime_error;
};

// Throws CallError at a read past its end.
class BigEndianReader {
 public:
  explicit BigEndianReader(ByteView bytes) : rest_(bytes) {}

  ByteView bytes(std::size_t count) {
    if (count > rest_.size()) throw CallError("one of its messages is cut short");
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }
  std::string text(std::size_t count) {
    const ByteView letters = bytes(count);
    return {letters.begin(), letters.end()};
  }
  std::uint32_t number(std::size_t size) {
    std::uint32_t value = 0;
    for (const std::uint8_t byte : bytes(size)) value = (value << 8) | byte;
    return value;
  }
  [[nodiscard]] ByteView rest() const { return rest_; }

 private:
  ByteView rest_;
};

inline void append_big_endian(Bytes& to, std::uint64_t value, std::size_t size) {
  while (size-- > 0) to.push_back(static_cast<std::uint8_t>(value >> (8 * size)));
}

inline void append_bytes(Bytes& to, ByteView more) {
  to.insert(to.end(), more.begin(), more.end());
}

}  // namespace holdfast::inline transport
