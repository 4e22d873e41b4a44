#pragma once

#include <deque>
#include <utility>

#include "base/load.h"
#include "base/time.h"

namespace holdfast {

// The most viewers that the fleet has had lately. A relay that restarts learns from it how many may come
// back.
class RecentAudience {
 public:
  // Outlasts the longest fault after which viewers are promised their seats.
  static constexpr Duration kMemory = 40s;

  std::uint32_t update(Instant now, const Load& fleet) {
    const std::uint32_t viewers = fleet.members + fleet.guests;
    while (!peaks_.empty() && peaks_.back().second <= viewers) peaks_.pop_back();
    peaks_.emplace_back(now, viewers);
    while (now - peaks_.front().first > kMemory) peaks_.pop_front();
    return peaks_.front().second;
  }

 private:
  std::deque<std::pair<Instant, std::uint32_t>> peaks_;  // each is later and lower than the one before
};

}  // namespace holdfast
