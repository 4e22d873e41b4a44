#pragma once

#include <cstdint>

namespace holdfast::inline core {

// What tells one recording from another. A mark that cannot be had is zero.
struct RecordingMarks {
  std::uint32_t whole = 0;      // of its length and size
  std::uint32_t beginning = 0;  // of a file's first bytes, which stay the same while it grows

  friend bool operator==(const RecordingMarks&, const RecordingMarks&) = default;

  [[nodiscard]] bool match(const RecordingMarks& other) const {
    return (whole != 0 && whole == other.whole) || (beginning != 0 && beginning == other.beginning);
  }
};

}  // namespace holdfast::inline core
