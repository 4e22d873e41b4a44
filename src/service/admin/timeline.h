#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <ranges>

#include "service/admin/finding.h"
#include "service/admin/heartbeat.h"

namespace holdfast::inline service {

inline constexpr Duration kWatchPeriod = 1s;
// What counts as "lately" in a diagnosis.
inline constexpr std::size_t kRecentSamples = 10;
inline constexpr std::size_t kLastingSamples = kLasting / kWatchPeriod;

// What a timeline says of one condition.
struct Spell {
  Instant since = kNever;  // it has held at every sample since then
  bool is_fault = false;   // for long enough to be no glitch
  Outage past;             // the last fault that is over
  bool is_older = false;   // than the timeline: the one that holds, or else the past one

  [[nodiscard]] bool holds() const { return since != kNever; }
};

// "4 s", or "over 90 s" for what began before the timeline did.
std::string in_words(const Spell& spell, Instant now);

// Each adds "WHAT for 6 s, 50 s ago." if the fault is over, and was in the last minute.
void recall(Finding& finding, Instant now, const Spell& spell, std::string_view what,
            Level level = Level::kWarning);
void recall(Finding& finding, Instant now, const Outage& outage, std::string_view what);

// The newest samples of one subject. A watch only records them. Each verdict asks how long its own condition
// has held, so a new one needs no state.
template <typename Sample>
class Timeline {
 public:
  explicit Timeline(std::size_t capacity) : capacity_(capacity) {}

  // One whose `at` is kLongAgo stands for a period in which nobody looked.
  void add(const Sample& sample) {
    samples_.push_back(sample);
    if (samples_.size() > capacity_) samples_.pop_front();
  }

  // Oldest first.
  [[nodiscard]] const std::deque<Sample>& samples() const { return samples_; }
  // Newest first.
  [[nodiscard]] auto last(std::size_t count) const {
    return std::ranges::subrange(samples_.rbegin(),
                                 samples_.rbegin() + std::ptrdiff_t(std::min(count, samples_.size())));
  }

  [[nodiscard]] std::uint64_t sum(auto count, std::size_t samples = kRecentSamples) const {
    std::uint64_t sum = 0;
    for (const Sample& sample : last(samples)) sum += std::invoke(count, sample);
    return sum;
  }

  [[nodiscard]] Spell spell(auto condition, Duration patience = kLasting) const {
    Spell spell;
    for (const Sample& sample : samples_) {
      if (sample.at == kLongAgo) continue;
      const bool holds = std::invoke(condition, sample);
      if (!holds && spell.is_fault) spell.past = {sample.at - spell.since, sample.at};
      spell.since = holds ? std::min(spell.since, sample.at) : kNever;
      spell.is_fault = spell.since <= sample.at - patience;
    }
    const Instant began_at = spell.is_fault ? spell.since : spell.past.ended_at - spell.past.length;
    spell.is_older = samples_.size() == capacity_ && began_at == samples_.front().at;
    return spell;
  }

 private:
  std::size_t capacity_;
  std::deque<Sample> samples_;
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
