#pragma once

#include <bitset>
#include <optional>
#include <utility>

#include "core/base/token_bucket.h"
#include "core/repair/cut_frame.h"

namespace holdfast::inline core {

// Bounds what a receiver draws, whatever it claims to have lost. Each frame that is new to it pays for itself
// and for the repair of a poor link. Whatever is sent again comes from a reserve that refills slowly.
class Allowance {
 public:
  // With no rate there is no bound.
  explicit Allowance(std::optional<double> extra_rate) {
    if (extra_rate) reserve_.emplace(*extra_rate, kReserveBytes);
  }

  void on_frame(const CutFrame& frame) {
    if (reserve_ && note_if_new(frame.header())) earned_ += kEarnedPerByte * frame.bytes();
  }

  void spend(Instant now, double bytes) {
    if (reserve_) reserve_->spend(now, bytes - std::exchange(earned_, 0));
  }

  [[nodiscard]] Instant ready_at(double bytes) const {
    return reserve_ ? reserve_->ready_at(bytes - earned_) : kLongAgo;
  }

 private:
  static constexpr double kEarnedPerByte = 1.4;
  // Keys, replays and the needless repeats of some seconds, as when a full uplink holds up the answers.
  static constexpr double kReserveBytes = 12e6;

  // Frames are not begun in the order of their ids.
  bool note_if_new(const FrameHeader& frame) {
    if (frame.epoch != epoch_ || frame.id > newest_) {
      begun_ <<= frame.epoch == epoch_ ? raw(frame.id) - raw(newest_) : begun_.size();
      epoch_ = frame.epoch;
      newest_ = frame.id;
    }
    const std::uint64_t back = raw(newest_) - raw(frame.id);
    if (back >= begun_.size() || begun_[back]) return false;
    begun_[back] = true;
    return true;
  }

  std::optional<TokenBucket> reserve_;
  double earned_ = 0;  // since it last spent
  Epoch epoch_{};
  FrameId newest_{};
  std::bitset<128> begun_;  // counting back from the newest
};

}  // namespace holdfast::inline core
