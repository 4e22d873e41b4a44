#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "core/base/time.h"

namespace holdfast::inline core {

// What a relay's own link carries, which shows only while that link is full. From the seats a crowd of poor
// links looks the same, but only the relay's own queue also delays what it sends to its parent.
class LinkGauge {
 public:
  // What has been heard since the last one.
  struct Sample {
    Duration upward_queue{};
    std::vector<Duration> viewer_queues;  // of those that answered
    std::size_t arrived_bytes = 0;        // at viewers and at the relays that it feeds
  };

  explicit LinkGauge(double told_mbps);

  void add(Instant now, const Sample& sample, double cpu_busy);
  // Nothing while it has no reason to doubt what it was told.
  [[nodiscard]] std::optional<double> mbps(Instant now) const;
  [[nodiscard]] bool was_full_lately(Instant now) const { return now < believed_until_; }

 private:
  struct Reading {
    Instant at;
    double arrived_bytes;
  };

  double told_mbps_;
  boost::circular_buffer<Reading> jam_;  // the newest samples, as far back as all met a queue
  double carried_mbps_ = 0;
  Instant believed_until_ = kLongAgo;
};

}  // namespace holdfast::inline core
