#pragma once

#include <algorithm>

#include "core/base/recent_minimum.h"

namespace holdfast::inline core {

// Any less delay may be jitter, and not a queue.
inline constexpr Duration kTellingQueue = 15ms;
// Beyond this, the waits at the gate and for a resend take most of the playout delay.
inline constexpr Duration kFarRoundTrip = 80ms;

// A sender's estimate of one link's round trip and random loss.
class Path {
 public:
  // Until it is measured, a long link is taken to be lossy, since a wrong guess costs it most.
  explicit Path(Duration guess)
      : guess_(guess),
        smoothed_(guess),
        variation_(guess / 4),
        lost_(guess > 50ms ? kPriorPackets * 0.06 : 0) {}

  void add_round_trip(Instant now, Duration sample) {
    if (least_.empty()) {
      smoothed_ = sample;
      variation_ = sample / 8 + 2ms;
    }
    least_.add(now, sample);
    least_ever_ = std::min(least_ever_, sample);
    latest_ = sample;
    variation_ += (std::chrono::abs(sample - smoothed_) - variation_) / 8;
    smoothed_ += (sample - smoothed_) / 8;
  }

  void add_outcomes(std::size_t arrived, std::size_t lost) {
    // Many lost with few arriving is an outage, which parity cannot mend.
    const auto counted = static_cast<double>(std::min(lost, 2 + arrived / 4));
    lost_ += counted;
    const auto in_burst = static_cast<double>(std::min(lost, kLongestBurst + arrived / 4));
    const double seen = static_cast<double>(arrived) + in_burst;
    burst_loss_ += (in_burst - burst_loss_ * seen) / std::max(seen, kMemoryPackets);
    packets_ += static_cast<double>(arrived) + counted;
    if (packets_ > kMemoryPackets) {
      lost_ *= kMemoryPackets / packets_;
      packets_ = kMemoryPackets;
    }
  }

  [[nodiscard]] Duration round_trip() const { return smoothed_; }
  [[nodiscard]] Duration least_round_trip() const { return least_.empty() ? smoothed_ : least_.value(); }
  // A queue can stand for longer than that remembers.
  [[nodiscard]] Duration least_round_trip_ever() const { return least_ever_; }
  [[nodiscard]] Duration queue() const { return least_.empty() ? Duration{} : latest_ - least_.value(); }
  // The same by the guess, which sees a queue that was there before the first sample.
  [[nodiscard]] Duration beyond_guess() const { return latest_ - guess_; }
  [[nodiscard]] Duration variation() const { return variation_; }
  [[nodiscard]] bool is_measured() const { return !least_.empty(); }
  // Capped, because more than this is congestion, which parity would feed.
  [[nodiscard]] double loss() const { return std::min(lost_ / packets_, 0.15); }
  // With the short bursts that loss() leaves out. It is what an operator is shown.
  [[nodiscard]] double whole_loss() const { return std::max(loss(), burst_loss_); }

 private:
  static constexpr std::size_t kLongestBurst = 16;
  static constexpr double kPriorPackets = 40;
  static constexpr double kMemoryPackets = 800;

  RecentMinimum least_;
  Duration least_ever_ = Duration::max();
  Duration latest_{};
  Duration guess_;
  Duration smoothed_;
  Duration variation_;
  double lost_;
  double burst_loss_ = 0;
  double packets_ = kPriorPackets;
};

}  // namespace holdfast::inline core
