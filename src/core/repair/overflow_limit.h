#pragma once

#include <cstdint>
#include <limits>

#include "core/base/time.h"

namespace holdfast::inline core {

// A limit on the rate through a queue that overflows before it is long enough to be seen growing, as on a
// building's uplink. A link's own loss is the same with a queue as without. So the limit begins where loss at
// a queue is several times the rest, and is lifted when the two are alike again.
class OverflowLimit {
 public:
  explicit OverflowLimit(Duration longest_queue = 4ms) : longest_queue_(longest_queue) {}

  // The counts are of packets.
  void add(Duration queue, double arrived, double lost);

  [[nodiscard]] bool is_in_force() const { return limit_ < kNone; }
  [[nodiscard]] double bytes_per_second() const { return limit_; }

 private:
  struct Loss {
    double packets = 0;
    double share = 0;

    void add(double seen, double lost);
  };

  static constexpr double kNone = std::numeric_limits<double>::infinity();

  [[nodiscard]] double tolerated_loss() const;

  double limit_ = kNone;
  Duration previous_queue_{};
  Duration longest_queue_;     // lately
  std::uint64_t answers_ = 0;  // since the queue was last long
  Loss calm_;
  Loss queued_;
};

}  // namespace holdfast::inline core
