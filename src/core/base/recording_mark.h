#pragma once

#include <cstdint>

namespace holdfast::inline core {

// What tells one recording from another, though a copy be cut short. A part that is not known is zero.
struct RecordingMark {
  std::uint64_t stated_size = 0;  // by its header, in a unit of its format
  std::uint32_t first_checksum = 0;
  // Of a picture that has just been played.
  std::uint64_t stamp = 0;
  std::uint32_t checksum = 0;

  static void fields(auto& io, auto& self) {
    io.number(self.stated_size);
    io.number(self.first_checksum);
    io.number(self.stamp);
    io.number(self.checksum);
  }
};

}  // namespace holdfast::inline core
