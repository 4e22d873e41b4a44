#include "media/av1/quantizer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "media/av1/aom_encoder.h"

namespace holdfast::inline media {
namespace {

// Scrolling text needs nearly all of a cap up to this. Beyond it, more bytes mostly copy the input's noise.
constexpr double kLowCapBytes = 4e6 / 8;
// Sharpening is wasted on a picture that is about to move. It takes one step, since small steps
// cost more bytes and end less sharp.
constexpr std::uint32_t kStillBytes = 1500;
constexpr Duration kStillTime = 500ms;
// A coarser one drops a typed full stop.
constexpr int kCoarsestForEdits = 36;
// From here on small text loses strokes and colours, which no correction restores.
constexpr int kCoarse = 52;
// A new page is at rest once the changes are this many times smaller, though a film or a camera plays on it.
constexpr std::uint32_t kRestRatio = 8;
constexpr std::uint32_t kPageBytes = 100000;
// Backlogs in bursts. Inner frames then leave room for the spine frame that follows them.
constexpr double kEasyBursts = 0.6;
constexpr double kFullBursts = 1.5;

// The fewer frames inherit an inner frame's picture, the less its bytes are worth.
int inner_offset(const EncodeRequest& request) {
  if (request.refresh_slot == kNoSlot) return 12;
  return capture_of(request.id) - capture_of(request.reference) < 4 ? 8 : 4;
}

// What may be spent of a second at the cap: one share of it, or a larger share of a low cap.
double share_of(double cap_bytes, double share, double low_cap_share) {
  return std::max(share * cap_bytes, low_cap_share * std::min(cap_bytes, kLowCapBytes));
}

}  // namespace

Quantizer::Quantizer(double max_mbps, double burst_bytes)
    : bytes_per_second_(max_mbps * 1e6 / 8),
      sustained_per_second_(share_of(bytes_per_second_, 0.7, 0.85)),
      easy_backlog_(kEasyBursts * burst_bytes),
      full_backlog_(kFullBursts * burst_bytes) {}

Quality Quantizer::choose(Instant now, const EncodeRequest& request, const Change& change,
                          std::uint32_t step_bytes) {
  const std::uint32_t guessed_bytes = change.bytes;
  backlog_ = std::max(0.0, backlog_ - (sustained_per_second_ * to_seconds(now - drained_)));
  drained_ = now;
  if (is_key(request.kind)) {
    moved_ = now;
    largest_bytes_ = kPageBytes;
    of_spine_ = affordable(0);
    is_coarse_ = of_spine_ >= kCoarse;
    return {of_spine_};
  }

  const bool is_moving = guessed_bytes > std::max(kStillBytes, largest_bytes_ / kRestRatio);
  if (is_moving) moved_ = now;
  if (request.kind != FrameKind::kInner)
    return choose_for_spine(now, guessed_bytes, is_moving, step_bytes < kStillBytes);
  // What an inner frame sharpened would be lost at the next spine frame, and paid for again.
  if (change.is_edit) return {std::max(of_spine_, kCoarsestForEdits)};
  const int quantizer = std::max(affordable(guessed_bytes), of_spine_);
  return {std::min(kCoarsestQuantizer, quantizer + inner_offset(request))};
}

int Quantizer::affordable(std::uint32_t guessed_bytes) const {
  // Half the guess counts, since a frame that is too large will be made smaller than was guessed.
  const double expected = backlog_ + (guessed_bytes / 2.0);
  const double pressure = std::clamp((expected - easy_backlog_) / (full_backlog_ - easy_backlog_), 0.0, 1.0);
  return kUsual + static_cast<int>(std::lround(pressure * (kCoarsestQuantizer - kUsual)));
}

Quality Quantizer::choose_for_spine(Instant now, std::uint32_t guessed_bytes, bool is_moving,
                                    bool will_stay) {
  const bool sharpen = now - moved_ >= kStillTime && backlog_ < easy_backlog_ / 2;
  // Where a scroll ends is worth its bytes: the input is clean again, and nothing dear follows at once.
  const int quantizer = sharpen ? kSharpest : affordable(will_stay ? 0 : guessed_bytes);
  is_moving_ = is_moving;
  if (is_moving) largest_bytes_ = std::max(largest_bytes_, guessed_bytes);
  const bool is_sharper = !is_moving && quantizer < of_spine_;
  return {quantizer, is_sharper, is_sharper && is_coarse_, will_stay};
}

void Quantizer::settle_for(int quantizer) {
  of_spine_ = quantizer;
  is_coarse_ = is_coarse_ || (is_moving_ && quantizer >= kCoarse);
  if (quantizer == kSharpest) {
    largest_bytes_ = 0;
    is_coarse_ = false;
  }
}

void Quantizer::spend(std::size_t bytes) {
  backlog_ = std::min(bytes_per_second_, backlog_ + static_cast<double>(bytes));
}

}  // namespace holdfast::inline media
