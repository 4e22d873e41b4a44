#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace holdfast::inline core {

// Starts full. Spending may run it into debt, so a cost need not be known in advance.
class TokenBucket {
 public:
  TokenBucket(double per_second, double capacity)
      : per_second_(per_second), capacity_(capacity), tokens_(capacity) {}

  [[nodiscard]] double tokens(Instant now) const {
    return std::min(capacity_, tokens_ + to_seconds(now - counted_at_) * per_second_);
  }

  void spend(Instant now, double amount) {
    tokens_ = tokens(now) - amount;
    counted_at_ = now;
  }

  bool try_spend(Instant now, double amount) {
    if (tokens(now) < amount) return false;
    spend(now, amount);
    return true;
  }

  // The first instant at which it holds `amount`, or is full.
  [[nodiscard]] Instant ready_at(double amount) const {
    const double lacking = std::min(amount, capacity_) - tokens_;
    return lacking <= 0 ? counted_at_ : counted_at_ + from_seconds(lacking / per_second_) + 1us;
  }

  void reshape(Instant now, double per_second, double capacity) {
    spend(now, 0);
    per_second_ = per_second;
    capacity_ = capacity;
  }

 private:
  double per_second_;
  double capacity_;
  double tokens_;
  Instant counted_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
