#pragma once

#include <cstdint>

namespace holdfast::inline core {

// What tells one recording from another. A mark that cannot be had is zero.
struct RecordingMarks {
  std::uint32_t whole = 0;      // of its length and size
  std::uint32_t beginning = 0;  // of a file's header, if that tells of all of it
  std::uint32_t stretches =
      0;                   // of a file, that have been read; of a playlist, the ms up to its last key shown
  std::uint32_t read = 0;  // of those, or of that key

  friend bool operator==(const RecordingMarks&, const RecordingMarks&) = default;
};

// Of a file's first stretches, whether or not they have been read.
struct CopyMark {
  std::uint32_t stretches = 0;
  std::uint32_t mark = 0;
};

}  // namespace holdfast::inline core
