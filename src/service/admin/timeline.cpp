#include "service/admin/timeline.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline service {

std::string in_words(const Spell& spell, Instant now) {
  return (spell.is_older ? "over " : "") + in_words(spell.is_fault ? now - spell.since : spell.past.length);
}

void recall(Finding& finding, Instant now, const Spell& spell, std::string_view what, Level level) {
  const Duration ago = now - spell.past.ended_at;
  if (!spell.is_fault && ago < kFaultMemory)
    add(finding, level, fmt::format("{} for {}, {} ago.", what, in_words(spell, now), in_words(ago)));
}

void recall(Finding& finding, Instant now, const Outage& outage, std::string_view what) {
  recall(finding, now, Spell{.past = outage}, what);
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
