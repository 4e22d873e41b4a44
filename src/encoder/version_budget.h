#pragma once

#include <algorithm>
#include <vector>

#include "fleet/placement.h"

namespace holdfast {

// How many versions the encoder can afford. Servers pass them all on, so they count toward the stream's cap,
// and they must not fill the encoder's own link, which may have been sized for the tree alone.
class VersionBudget {
 public:
  // Once a capture. A queue that most children meet is the encoder's own.
  void watch(const ChildList& children) {
    std::vector<Duration> queues;
    for (const auto& child : children) queues.push_back(child->path().queue());
    if (queues.empty()) return;
    const auto middle = queues.begin() + static_cast<std::ptrdiff_t>((queues.size() - 1) / 2);
    std::ranges::nth_element(queues, middle);
    queue_ += (std::min(*middle, kLongestCounted) - queue_) / kRememberedCaptures;
  }

  // `room` is the share of a second's bytes at the cap that is in hand. Join keys slow down at a longer
  // queue.
  [[nodiscard]] std::size_t versions(double room) const {
    if (room > 0.9 && queue_ < 2ms) return 3;
    return room > 0.75 && queue_ < 3ms ? 2 : 1;
  }

 private:
  static constexpr int kRememberedCaptures = 60;
  static constexpr Duration kLongestCounted = 30ms;  // so that a pause or a slide flip is soon forgotten

  Duration queue_{};
};

}  // namespace holdfast
