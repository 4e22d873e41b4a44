#pragma once

#include <cstddef>

#include "base/recent_minimum.h"

namespace holdfast {

// What one feedback message newly told about a link.
struct Delivery {
  Instant newest_sent_at;
  Duration newest_arrived_at{};  // on the receiver's clock
  std::size_t arrived_bytes = 0;
  std::size_t lost_bytes = 0;
};

struct RateLimits {
  double initial;  // bytes a second
  double ceiling;
};

// Finds a link's rate from its queueing delay and its delivery rate. Loss alone is not taken for congestion
// unless it is far heavier, for longer, than a radio's.
class RateController {
 public:
  explicit RateController(const RateLimits& limits) : rate_(limits.initial), ceiling_(limits.ceiling) {}

  void add(Instant now, const Delivery& delivery, double random_loss);

  [[nodiscard]] double bytes_per_second() const { return rate_; }

 private:
  struct Interval {
    Instant sent_from = kLongAgo;
    Duration arrived_from{};
    double arrived_bytes = 0;
    double lost_bytes = 0;
    Duration least_queue = Duration::max();
  };

  void judge(Instant now, const Delivery& last, Duration queue, double random_loss);

  double rate_;
  double ceiling_;
  RecentMinimum least_delay_;
  Interval interval_;
  Instant cut_at_ = kLongAgo;
  int choked_intervals_ = 0;
  int lossy_intervals_ = 0;
};

}  // namespace holdfast
