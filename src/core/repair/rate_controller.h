#pragma once

#include <cstddef>

#include "core/base/source_clock.h"
#include "core/repair/overflow_limit.h"

namespace holdfast::inline core {

// What one feedback message newly told about a link.
struct Delivery {
  SourceTime fleet_time{};  // the same on every relay
  Instant newest_sent_at;
  Duration newest_arrived_at{};  // on the receiver's clock
  Duration round_trip{};
  std::size_t burst_bytes = 0;  // the newest packet's, and those that left with it and arrived before it
  std::size_t arrived_bytes = 0;
  std::size_t lost_bytes = 0;
};

struct RateLimits {
  double floor;  // bytes a second
  double usual;  // of a good link
  double ceiling;
};

// Finds a link's rate. It backs off from a queue that is growing, not from one that merely stands, so that
// another flow's queue does not starve it. Loss counts only beyond what the link loses when it is not
// queueing.
class RateController {
 public:
  RateController(const RateLimits& limits, double first_rate)
      : limits_(limits), rate_(std::min(first_rate, limits.usual)) {}

  void add(Instant now, const Delivery& delivery, double random_loss);

  // What it takes to stay live at all. The rate does not fall below this while the link carries a fair part
  // of it, so those who share a link leave out frames before any of them falls behind.
  void set_need(double bytes_per_second);

  // Something else answers the queue, so the rate stays as high as this. Zero ends that.
  void hold(double bytes_per_second) { held_ = bytes_per_second; }

  [[nodiscard]] double bytes_per_second() const {
    return std::max(held_,
                    std::min(rate_, std::max({overflow_.bytes_per_second(), need_ / 2, limits_.floor})));
  }
  // What to pace at just now: less, during a lull.
  [[nodiscard]] double pace() const {
    return in_lull_ && held_ == 0 ? std::max(limits_.floor, std::min(rate_, usual_offered_) / 4)
                                  : bytes_per_second();
  }
  // On the way to the receiver, whatever its answers meet on their way back.
  [[nodiscard]] Duration queue() const { return queue_; }
  [[nodiscard]] Duration backward_queue() const { return backward_queue_; }
  // What a burst of that size found in front of it, if its last packet met queue().
  [[nodiscard]] Duration queue_before(std::size_t burst_bytes) const;
  // It has proved to be several times as fast as the stream, and nothing has held it back for a while.
  [[nodiscard]] bool is_fast(Instant now) const;
  // How much may leave at one instant.
  [[nodiscard]] double burst_bytes() const;

 private:
  struct Interval {
    Instant sent_from = kLongAgo;
    Duration arrived_from{};
    double arrived_bytes = 0;
    double lost_bytes = 0;
    Duration least_queue = Duration::max();
  };
  struct Measure {
    double offered;  // bytes a second
    double carried;
    Duration queue;
    Duration length;
    bool in_full_use;
  };

  bool queue_grows(const Measure& measure);
  bool loses_too_much(const Measure& measure);
  void cut(Instant now, const Measure& measure);
  void raise(Instant now, const Measure& measure);

  RateLimits limits_;
  double rate_;
  OverflowLimit overflow_;
  RecentMinimum least_delay_{20s};
  RecentMinimum least_round_trip_{20s};
  Interval interval_;
  Instant cut_at_ = kLongAgo;
  bool cut_for_queue_ = false;  // and not for loss alone
  Duration queue_{};
  Duration backward_queue_{};
  Duration previous_queue_{};
  Duration standing_queue_{};  // what has been answered with a cut already
  double need_ = 0;
  double held_ = 0;
  double carried_ = rate_;  // when the rate was last in full use
  double proven_ = 0;       // the best speed of a burst since the last cut
  double resume_rate_ = 0;
  double usual_offered_ = 0;
  bool in_lull_ = false;
  int queue_evidence_ = 0;
  int lossy_intervals_ = 0;
  int cuts_in_a_row_ = 0;
  double calm_loss_ = 0.02;
  double lasting_loss_ = 0;
  double excess_lost_bytes_ = 0;
};

}  // namespace holdfast::inline core
