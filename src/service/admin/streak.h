#pragma once

#include <deque>

#include "service/admin/finding.h"
#include "service/admin/heartbeat.h"

namespace holdfast::inline service {

inline constexpr Duration kWatchPeriod = 1s;
// What counts as "lately" in a diagnosis.
inline constexpr std::size_t kRecentSamples = 10;
inline constexpr std::size_t kLastingSamples = kLasting / kWatchPeriod;

// Since when something has been true at every sample. It is a fault once it has lasted for `patience`.
class Streak {
 public:
  explicit Streak(Duration patience = kLasting) : patience_(patience) {}

  void note(Instant now, bool holds);
  [[nodiscard]] Instant since() const { return since_; }
  [[nodiscard]] bool holds() const { return since_ != kNever; }
  [[nodiscard]] bool has_lasted(Instant now, Duration span) const { return since_ <= now - span; }
  [[nodiscard]] bool is_fault(Instant now) const { return has_lasted(now, patience_); }
  // The last fault that is over.
  [[nodiscard]] const Outage& past() const { return past_; }

 private:
  Duration patience_;
  Instant since_ = kNever;
  Instant noted_at_ = kLongAgo;
  Outage past_;
};

// A fault that keeps coming back is not over, though each time is.
class Recurrence {
 public:
  // A time of trouble, which may be told again as it goes on.
  void note(const Outage& outage);
  // How often it has come in a minute, or zero if it came seldom or has now stayed away.
  [[nodiscard]] std::size_t times(Instant now) const;

 private:
  std::deque<Instant> ends_;
};

// A queue that stood on a server's link. Senders back off from it, so it is seen again and again, and not at
// every sample.
class Jam {
 public:
  // It is a jam once it has been seen `sightings` times.
  void note(Instant now, Duration queue, Duration limit, std::size_t sightings = kLastingSamples);

  [[nodiscard]] const Outage& episode() const { return episode_; }
  [[nodiscard]] Duration longest_queue() const { return longest_queue_; }
  [[nodiscard]] bool was_just_seen(Instant now) const { return now - last_seen_at_ <= kLasting; }
  [[nodiscard]] bool goes_on(Instant now) const { return now - episode_.ended_at < kLasting; }

 private:
  std::size_t sightings_ = 0;
  Instant first_seen_at_;
  Instant last_seen_at_ = kLongAgo;
  Outage episode_;
  Duration longest_queue_{};
};

}  // namespace holdfast::inline service
