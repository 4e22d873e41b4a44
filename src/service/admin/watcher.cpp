#include "service/admin/watcher.h"

#include <algorithm>

namespace holdfast::inline service {

void Watcher::observe(Instant now, const HeartbeatNews& news) {
  now_ = now;
  awake_at_ = news.awake_at;
  for (const Outage& pause : news.pauses) last_pause_ = pauses_.emplace_back(pause);
  std::erase_if(pauses_, [&](const Outage& pause) { return now - pause.ended_at > kFaultMemory; });
}

Duration Watcher::silence(Instant heard_at) const {
  Duration silence = awake_at_ - heard_at;
  for (const Outage& pause : pauses_)
    silence -= std::clamp(pause.ended_at - heard_at, Duration{}, pause.length);
  return silence;
}

std::vector<Outage> Watcher::stops() const {
  std::vector<Outage> all(pauses_.begin(), pauses_.end());
  all.push_back({started_at_ - kLongAgo, started_at_});
  if (is_hung()) all.push_back({now_ - awake_at_, now_});
  return all;
}

}  // namespace holdfast::inline service
