#pragma once

#include <cstdint>

#include "core/base/bytes.h"

// AV1 puts the highest bit first.
namespace holdfast::inline media {

class BitWriter {
 public:
  void put(std::uint32_t value, int bits) {
    while (bits-- > 0) {
      if (count_ % 8 == 0) bytes_.push_back(0);
      bytes_.back() |= ((value >> bits) & 1) << (7 - (count_++ % 8));
    }
  }

  [[nodiscard]] const Bytes& bytes() const { return bytes_; }

 private:
  Bytes bytes_;
  std::size_t count_ = 0;
};

class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  // Past the end they are zero.
  std::uint32_t take(int bits) {
    std::uint32_t value = 0;
    for (; bits-- > 0; ++count_)
      value = value << 1 | (count_ / 8 < bytes_.size() ? (bytes_[count_ / 8] >> (7 - (count_ % 8))) & 1 : 0);
    return value;
  }

  [[nodiscard]] std::size_t count() const { return count_; }
  // From the next whole byte on.
  [[nodiscard]] ByteView rest() const { return bytes_.subspan(std::min(bytes_.size(), (count_ + 7) / 8)); }

 private:
  ByteView bytes_;
  std::size_t count_ = 0;
};

}  // namespace holdfast::inline media
