#pragma once

#include <algorithm>
#include <utility>

#include "core/base/recent_minimum.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {

// How late this encoder's own host and its paths to the relays have been. A leader that is no later than that
// has shown nothing that an election would mend, and each election sends a replay into the same queues.
class Lateness {
 public:
  // At each turn. `queue` is between it and most of the relays, at either end.
  void note(Instant now, Duration queue) {
    const Duration pause = now - std::exchange(noted_at_, now);
    // Any longer is a fault, which says nothing of what is usual here.
    hiccups_.add(now, pause <= kLongestHiccup ? -pause : Duration{});
    queues_.add(now, -queue);
  }

  // Its frames would not have been in time either, over the span by which a relay judges that.
  [[nodiscard]] bool has_queued() const { return worst_of(queues_) > kFrameInTime / 2; }

  // So long a silence of the leader could as well have been its own.
  [[nodiscard]] Duration own_silence() const {
    const Duration queued = has_queued() ? kQueuesUnderLoad * worst_of(queues_) : Duration{};
    return std::min(std::max(worst_of(hiccups_) + kFrameSpacing, queued), kSessionLease);
  }

 private:
  static constexpr Duration kLongestHiccup = 250ms;
  static constexpr Duration kFrameSpacing = 40ms;
  // It meets them with no stream to send.
  static constexpr int kQueuesUnderLoad = 4;

  static Duration worst_of(const RecentMinimum& negated) {
    return negated.empty() ? Duration{} : -negated.value();
  }

  Instant noted_at_ = kLongAgo;
  RecentMinimum hiccups_{15s};
  RecentMinimum queues_{2s};
};

}  // namespace holdfast::inline core
