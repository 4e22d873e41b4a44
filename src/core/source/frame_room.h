#pragma once

#include <cstdint>

namespace holdfast::inline core {

// What one frame of a dense lecture may take. The source fits it by the picture's quality, and leaves what
// the next frames will need.
struct FrameRoom {
  std::uint32_t bytes = 0;   // no more than this, or else it is put off
  std::uint32_t window = 0;  // the most that there ever is
  std::uint32_t refill = 0;  // what each capture is sure to add

  // What is kept free for a key that merges two leaders, which is coded beside the stream.
  [[nodiscard]] std::uint32_t for_merge_key() const { return window / 2; }
};

}  // namespace holdfast::inline core
