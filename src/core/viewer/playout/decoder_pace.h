#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline core {

// Finds how many frames a second a slow decoder manages, from how long frames wait for it. Decoders are
// pipelined, so the time that one frame takes would not tell.
class DecoderPace {
 public:
  void on_decode() { ++decodes_; }

  // Whether a frame waits, from now until the next call.
  void note(Instant now, bool is_waiting) {
    if (waiting_since_ != kNever) waited_ += now - waiting_since_;
    waiting_since_ = is_waiting ? now : kNever;
    const Duration span = now - window_from_;
    if (span < kWindow) return;
    if (2 * waited_ > span) slow_down(static_cast<std::uint32_t>(kMargin * decodes_ / to_seconds(span)));
    if (4 * waited_ > span) calm_since_ = now;
    if (now - calm_since_ >= 2 * kMostPatience) patience_ = kLeastPatience;
    if (fps_ < kPlenty && now - calm_since_ >= patience_) speed_up();
    window_from_ = now;
    waited_ = {};
    decodes_ = 0;
  }

  [[nodiscard]] bool is_waiting() const { return waiting_since_ != kNever; }
  // Zero while it keeps up.
  [[nodiscard]] std::uint32_t fps() const { return fps_ < kPlenty ? fps_ : 0; }
  // It has asked for the spine alone.
  [[nodiscard]] bool is_slowest() const { return fps_ < kSpineOnly; }

 private:
  static constexpr Duration kWindow = 1s;
  static constexpr Duration kLeastPatience = 3s;
  static constexpr Duration kMostPatience = 48s;
  static constexpr double kMargin = 0.95;
  static constexpr std::uint32_t kPlenty = 40;
  static constexpr std::uint32_t kSpineOnly = 7;
  static constexpr std::uint32_t kLeast = 5;

  // By half at most, since one key can fill a window.
  void slow_down(std::uint32_t managed) {
    fps_ = std::clamp(managed, std::max(fps_ / 2, kLeast), kPlenty - 1);
    if (std::exchange(is_trying_, false)) patience_ = std::min(2 * patience_, kMostPatience);
  }

  // Only trying shows whether it could do more, and each failure puts the next try further off.
  void speed_up() {
    fps_ = std::min(fps_ + fps_ / 4 + 1, kPlenty);
    is_trying_ = true;
  }

  std::uint32_t fps_ = kPlenty;
  std::uint32_t decodes_ = 0;
  bool is_trying_ = false;  // the last change was upward
  Duration waited_{};
  Duration patience_ = kLeastPatience;
  Instant waiting_since_ = kNever;
  Instant window_from_ = kLongAgo;
  Instant calm_since_ = kLongAgo;
};

}  // namespace holdfast::inline core
