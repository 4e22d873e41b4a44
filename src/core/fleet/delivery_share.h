#pragma once

#include <algorithm>
#include <array>

#include "core/base/time.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {

// How much of what its leader owes reaches one relay in time. It falls for any cause: a lossy or full link,
// or too little CPU.
class DeliveryShare {
 public:
  // `owed` is the leader's running count of the captures that it means to send.
  void on_beat(std::uint32_t owed) {
    if (counted_from_ == 0 || owed < counted_from_) restart_span(owed);
    if (owed < counted_from_ + kSpan) return;
    std::shift_right(spans_.begin(), spans_.end(), 1);
    spans_.front() = static_cast<double>(in_time_) / (owed - counted_from_);
    restart_span(owed);
    good_spans_ = share() >= kLeast ? good_spans_ + 1 : 0;
    if (good_spans_ == kGrudge) least_ = kLeast;
  }

  // `age` leaves out the path's own delay, so a leader is not blamed for being far away.
  void on_frame(Duration age) { in_time_ += age < kFrameInTime ? 1 : 0; }

  // After a leader that fell short, the other must do far worse before the first is wanted back. So a fault
  // that both share, or that is this relay's own, does not send the lead to and fro.
  void on_other_encoder() {
    const double worst = std::ranges::min(spans_);
    *this = DeliveryShare(std::min(least_, worst < kLeast ? worst * 2 / 3 : kLeast));
  }

  explicit DeliveryShare(double least = kLeast) : least_(least) {}

  [[nodiscard]] bool falls_short() const { return share() < least_; }
  // The best of the last spans, since one pause or slide flip can spoil two.
  [[nodiscard]] double share() const { return std::ranges::max(spans_); }

 private:
  static constexpr double kLeast = 0.9;
  static constexpr std::uint32_t kSpan = 18;     // captures
  static constexpr std::uint32_t kGrudge = 100;  // good spans in a row, which is a minute

  void restart_span(std::uint32_t owed) {
    counted_from_ = owed;
    in_time_ = 0;
  }

  double least_;
  std::array<double, 3> spans_{1, 1, 1};
  std::uint32_t counted_from_ = 0;
  std::uint32_t in_time_ = 0;
  std::uint32_t good_spans_ = 0;
};

}  // namespace holdfast::inline core
