#pragma once

#include <optional>

#include "core/repair/path.h"

namespace holdfast::inline core {

// Whether a link loses packets because a deep queue on the way out is full. Parity, fitted to that loss and
// to that queue's round trip, would double the stream and keep the queue full.
class FullQueue {
 public:
  // `outward` and `backward` are how much the delay has grown each way.
  void add(Instant now, const Path& path, Duration round_trip, Duration outward, Duration backward) {
    if (!is_full(now) || round_trip < *empty_round_trip_ + kTellingQueue) empty_round_trip_.reset();
    if (path.loss() > kLittleLoss) lossy_at_ = now;
    // A longer route would delay both ways.
    const bool is_deep = std::min(outward, round_trip - path.least_round_trip()) > kDeepQueue;
    if (empty_round_trip_ || !is_deep || 3 * backward > outward || path.loss() < kHeavyLoss) return;
    empty_round_trip_ = path.least_round_trip();
    since_ = now;
  }

  [[nodiscard]] bool is_full(Instant now) const { return empty_round_trip_ && lossy_at_ > now - kMemory; }
  // It has no room for anything but the stream.
  [[nodiscard]] bool was_full_lately(Instant now) const {
    return is_full(now) || since_ > now - 3 * kTryInterval;
  }

  // A queue that stays full may be full of other traffic, and parity is then of use. So after the first try
  // it is left out only now and then, by all of a server's senders at once.
  [[nodiscard]] bool withholds_parity(Instant now) const {
    return is_full(now) && (now < since_ + kFirstTry || now.time_since_epoch() % kTryInterval < kLaterTry);
  }

 private:
  static constexpr Duration kDeepQueue = 60ms;
  static constexpr double kHeavyLoss = 0.05;  // more than a flow that backs off, as TCP does, would cause
  static constexpr double kLittleLoss = 0.01;
  static constexpr Duration kMemory = 10s;  // outlasts the gap between two sessions
  static constexpr Duration kFirstTry = 5s;
  static constexpr Duration kLaterTry = 3s;
  static constexpr Duration kTryInterval = 20s;

  // Kept while it is full, since a path takes a lasting queue for its own delay.
  std::optional<Duration> empty_round_trip_;
  Instant since_ = kLongAgo;
  Instant lossy_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
