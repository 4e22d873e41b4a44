#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "core/base/time.h"

namespace holdfast::inline core {

// What a relay's own link carries, which shows only while that link is full. A queue that also delays what
// the relay sends to its parent proves that at once. A link may drop packets with no such queue, so it is
// also taken to be full when most viewers have gone short for some seconds, and none has had the whole
// stream.
class LinkGauge {
 public:
  // What has been heard since the last one.
  struct Sample {
    Duration upward_queue{};
    std::vector<Duration> viewer_queues;  // of those that answered
    std::size_t arrived_bytes = 0;        // at viewers and at the relays that it feeds
    std::size_t short_viewers = 0;        // of those that answered
    std::size_t whole_viewers = 0;        // they have had every frame, with no more than a usual loss
  };

  explicit LinkGauge(double told_mbps);

  void add(Instant now, const Sample& sample, double cpu_busy);
  // Nothing while it has no reason to doubt what it was told.
  [[nodiscard]] std::optional<double> mbps(Instant now) const;
  [[nodiscard]] bool was_full_lately(Instant now) const { return now < believed_until_; }
  // No queue has shown that the figure is of its own link, and not of one that all its viewers share.
  [[nodiscard]] bool may_be_viewers() const { return may_be_viewers_; }

 private:
  struct Reading {
    Instant at;
    double arrived_bytes;
  };

  [[nodiscard]] bool has_recovered(Instant now, const Sample& sample) const;
  [[nodiscard]] double arrived_mbps(std::size_t samples, std::size_t but_newest = 0) const;

  double told_mbps_;
  boost::circular_buffer<Reading> readings_;
  // Samples in a row.
  std::size_t queued_ = 0;
  std::size_t short_ = 0;
  std::size_t calm_ = 0;
  double carried_mbps_ = 0;
  bool may_be_viewers_ = false;
  std::size_t viewers_in_jam_ = 0;
  Instant believed_until_ = kLongAgo;
};

}  // namespace holdfast::inline core
