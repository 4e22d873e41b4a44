#pragma once

#include <algorithm>

#include "core/base/recent_minimum.h"

namespace holdfast::inline service {

// How long packets wait on the path between a server and an encoder, seen from that server.
struct PathQueues {
  Duration outward{};
  Duration inward{};
};

// Finds those queues from one-way delays between two clocks that are not set alike. The size comes from the
// round trip, which neither offset nor drift touches. Only the direction comes from one way alone.
class QueueGauge {
 public:
  void add(Instant now, Duration outward, Duration inward) {
    recent_round_trip_.add(now, outward + inward);
    // A delay that lasts and harms nobody is a longer route.
    if (now - 2 * kRouteSettles > harmed_at_) least_round_trip_ = RecentMinimum(kLongestJam);
    least_round_trip_.add(now, recent_round_trip_.value());
    const Duration queue = outward + inward - least_round_trip_.value();
    if (queue < kEmpty) empty_outward_ = outward;
    const Duration of_outward = std::clamp(outward - empty_outward_, Duration{}, queue);
    // One late packet must not pass for a queue that stands.
    queues_.outward += (std::min(of_outward, 2 * queues_.outward + kLargestStep) - queues_.outward) / 2;
    queues_.inward += (std::min(queue - of_outward, 2 * queues_.inward + kLargestStep) - queues_.inward) / 2;
  }

  void note_harm(Instant now) { harmed_at_ = now; }

  [[nodiscard]] const PathQueues& queues() const { return queues_; }

 private:
  static constexpr Duration kEmpty = 5ms;
  static constexpr Duration kLargestStep = 50ms;
  static constexpr Duration kRouteSettles = 25s;
  static constexpr Duration kLongestJam = 600s;

  RecentMinimum recent_round_trip_{kRouteSettles};
  RecentMinimum least_round_trip_{kLongestJam};
  Instant harmed_at_ = kLongAgo;
  Duration empty_outward_{};
  PathQueues queues_;
};

}  // namespace holdfast::inline service
