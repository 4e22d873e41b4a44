#include "service/admin/streak.h"

#include <algorithm>

namespace holdfast::inline service {

void Streak::note(Instant now, bool holds) {
  if (!holds && is_fault(noted_at_)) past_ = {now - since_, now};
  since_ = holds ? std::min(since_, now) : kNever;
  noted_at_ = now;
}

void Recurrence::note(const Outage& outage) {
  if (!ends_.empty() && outage.ended_at - outage.length + kRollTick < ends_.back()) ends_.pop_back();
  ends_.push_back(outage.ended_at);
  std::erase_if(ends_, [&](Instant end) { return outage.ended_at - end > kFaultMemory; });
}

std::size_t Recurrence::times(Instant now) const {
  constexpr std::size_t kFewest = 3;
  if (ends_.size() < kFewest) return 0;
  const Duration mean_gap = (ends_.back() - ends_.front()) / (std::ssize(ends_) - 1);
  return now - ends_.back() < 2 * mean_gap + kSettling ? ends_.size() : 0;
}

void Jam::note(Instant now, Duration queue, Duration limit, std::size_t sightings) {
  if (queue < limit) return;
  if (!was_just_seen(now)) {
    first_seen_at_ = now;
    sightings_ = 0;
  }
  last_seen_at_ = now;
  const bool is_known = episode_.ended_at >= first_seen_at_;
  if (++sightings_ < sightings && !is_known) return;
  longest_queue_ = is_known ? std::max(longest_queue_, queue) : queue;
  episode_ = {now - first_seen_at_ + kWatchPeriod, now};
}

}  // namespace holdfast::inline service
