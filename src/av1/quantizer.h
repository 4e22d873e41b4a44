#pragma once

#include <cstddef>
#include <cstdint>

#include "base/event.h"
#include "base/time.h"

namespace holdfast {

// Chooses each frame's quantizer: the usual one while the stream is well under its cap, a coarser one as it
// nears the cap, and a finer one once the screen is still.
class Quantizer {
 public:
  static constexpr int kSharpest = 20;
  static constexpr int kUsual = 32;

  explicit Quantizer(double max_mbps) : bytes_per_second_(max_mbps * 1e6 / 8) {}

  int choose(Instant now, FrameKind kind, std::uint32_t guessed_bytes);
  void spend(std::size_t bytes);

 private:
  double bytes_per_second_;
  double backlog_ = 0;  // in seconds at the cap
  int of_spine_ = kUsual;
  Instant drained_ = kLongAgo;
  Instant moved_ = kLongAgo;
};

}  // namespace holdfast
