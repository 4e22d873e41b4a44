#include "core/repair/overflow_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace holdfast::inline core {
namespace {

// Where delays are longer, a radio's jitter and bursts of loss can look the same.
constexpr Duration kShortQueue = 9ms;
constexpr std::uint64_t kLeastAnswers = 140;  // about 3 s, in which such jitter would have shown
// So many may meet a rare queue by chance.
constexpr double kFewLosses = 2.5;
constexpr double kMemoryPackets = 700;

// In bytes a second. A little over what a busy screen takes.
constexpr double kAmple = 2.6e6 / 8;
constexpr double kFirstLimit = 3.5e6 / 8;
constexpr double kLowestLimit = 0.5e6 / 8;
constexpr double kHighestLimit = 20e6 / 8;
constexpr double kStep = 0.008;  // of the limit, for each packet lost

}  // namespace

void OverflowLimit::Loss::add(double seen, double lost) {
  packets = std::min(packets + seen, kMemoryPackets);
  share += (lost - share * seen) / std::max({packets, seen, 1.0});
}

void OverflowLimit::add(Duration queue, double arrived, double lost) {
  // A loss lies between two arrivals, and the queue may have drained by the second.
  const Duration around = std::max(queue, std::exchange(previous_queue_, queue));
  longest_queue_ = std::max(around, longest_queue_ - 2us);
  if (longest_queue_ > kShortQueue) {
    *this = OverflowLimit(longest_queue_);
    return;
  }
  lost = std::min(lost, 4 + arrived / 4);  // more is a radio's burst, or an outage
  const double seen = arrived + lost;
  ++answers_;
  // A burst that was lost whole does not show what queue it met.
  if (3 * around >= longest_queue_) {
    queued_.add(seen, lost);
  } else if (lost < arrived) {
    calm_.add(seen, lost);
  }

  if (is_in_force()) {
    limit_ *= std::exp(kStep * std::max(limit_ / kAmple, 1.0) * (tolerated_loss() * seen - lost));
    limit_ = std::max(limit_, kLowestLimit);
    if (limit_ > kHighestLimit) limit_ = kNone;
  } else if (answers_ >= kLeastAnswers && queued_.share > 3 * calm_.share + 0.05 &&
             queued_.share * queued_.packets > kFewLosses) {
    limit_ = kFirstLimit;
  }
}

// The less a viewer has, the more loss it takes to lower its limit. That makes the shares equal.
double OverflowLimit::tolerated_loss() const {
  if (queued_.share < calm_.share + 0.003) return 0.3;
  return 0.002 + std::min(0.12, 0.018 * std::pow(kAmple / limit_, 8));
}

}  // namespace holdfast::inline core
