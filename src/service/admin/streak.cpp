#include "service/admin/streak.h"

#include <algorithm>

namespace holdfast::inline service {

void Streak::note(Instant now, bool holds) {
  if (!holds && is_fault(noted_at_)) past_ = {now - since_, now};
  since_ = holds ? std::min(since_, now) : kNever;
  noted_at_ = now;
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
