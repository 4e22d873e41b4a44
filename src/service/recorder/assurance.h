#pragma once

#include <utility>

#include "core/base/time.h"

namespace holdfast::inline service {

// By then the hosts have told a restored control service what it lacks.
inline constexpr Duration kHandedBackWithin = 1min;

// Until when control's "nothing new" shows that no pause has begun. After a break in its answers it may have
// been restored, and its word counts again only when the other hosts have had time to reach it.
class Assurance {
 public:
  void on_nothing_new(Instant at) {
    const Instant last = std::exchange(said_at_, at);
    if (last != kLongAgo && at > last + kBreak) doubted_until_ = at + kHandedBackWithin;
    if (at >= doubted_until_) until_ = at;
  }

  [[nodiscard]] Instant until() const { return until_; }

 private:
  static constexpr Duration kBreak = 1500ms;

  Instant said_at_ = kLongAgo;
  Instant doubted_until_ = kLongAgo;
  Instant until_ = kLongAgo;
};

}  // namespace holdfast::inline service
