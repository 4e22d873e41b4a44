#pragma once

#include <algorithm>
#include <vector>

#include "core/fleet/placement.h"

namespace holdfast::inline core {

// The rate at which each child is sent a join key. Keys to all children at once can fill the parent's link,
// which no one child's controller sees in time, and live frames would wait behind them.
class KeyPace {
 public:
  static constexpr double kMost = 100e6 / 8;

  void update(Instant now, const ChildList& children) {
    if (now < next_update_at_) return;
    next_update_at_ = now + 50ms;
    std::vector<Duration> queues;
    for (const auto& child : children) {
      if (child->is_sending_key()) queues.push_back(child->path().queue());
    }
    if (queues.empty()) return;
    // A queue that most of them meet is the parent's own.
    const auto middle = queues.begin() + static_cast<std::ptrdiff_t>((queues.size() - 1) / 2);
    std::nth_element(queues.begin(), middle, queues.end());
    const double factor = *middle > 8ms ? 0.7 : *middle < 3ms ? 1.15 : 1;
    bytes_per_second_ = std::clamp(bytes_per_second_ * factor, 3e6 / 8, kMost);
  }

  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }

 private:
  double bytes_per_second_ = 10e6 / 8;
  Instant next_update_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
