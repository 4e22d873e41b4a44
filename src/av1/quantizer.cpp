#include "av1/quantizer.h"

#include <algorithm>
#include <cmath>

#include "av1/aom_encoder.h"

namespace holdfast {
namespace {

// The rest of the cap is room for bursts, so that the core seldom has to skip a capture.
constexpr double kSustainedShare = 0.7;
// Backlogs: up to the first the quantizer is the usual one, and at the second it is the coarsest.
constexpr double kEasyBacklog = 0.15;
constexpr double kFullBacklog = 0.55;
// Sharpening is wasted on a picture that is about to move, and goes in steps so that no frame is large.
constexpr std::uint32_t kStillBytes = 1500;
constexpr Duration kStillTime = 500ms;
constexpr int kSharpeningStep = 6;

}  // namespace

int Quantizer::choose(Instant now, FrameKind kind, std::uint32_t guessed_bytes) {
  backlog_ = std::max(0.0, backlog_ - (kSustainedShare * to_seconds(now - drained_)));
  drained_ = now;
  if (guessed_bytes > kStillBytes || is_key(kind)) moved_ = now;

  // Half the guess counts, since a frame that is too large will be made smaller than was guessed.
  const double expected = backlog_ + (guessed_bytes / bytes_per_second_ / 2);
  const double pressure = std::clamp((expected - kEasyBacklog) / (kFullBacklog - kEasyBacklog), 0.0, 1.0);
  const int affordable = kUsual + static_cast<int>(std::lround(pressure * (kCoarsestQuantizer - kUsual)));
  // What an inner frame sharpened would be lost at the next spine frame, and paid for again.
  if (kind == FrameKind::kInner) return std::max(affordable, of_spine_);
  // An anchor too goes on from the last spine frame's sharpness, or a still picture would flicker.
  const bool sharpen = now - moved_ >= kStillTime && backlog_ < kEasyBacklog / 2;
  of_spine_ =
      is_key(kind) ? affordable : std::max(sharpen ? kSharpest : affordable, of_spine_ - kSharpeningStep);
  return of_spine_;
}

void Quantizer::spend(std::size_t bytes) {
  backlog_ = std::min(1.0, backlog_ + (static_cast<double>(bytes) / bytes_per_second_));
}

}  // namespace holdfast
