#pragma once

#include <algorithm>
#include <chrono>
#include <map>

#include "core/base/take.h"

namespace holdfast::inline service {

// A time for which recording was off, as release 0.7.0 placed it on the clock that dates one recorder's
// entries. Or else a deletion of all that came before.
struct Pause {
  using Time = std::chrono::sys_time<Duration>;
  static constexpr Time kOpen = Time::max();

  Time from;  // zero if the lecture began so
  Time until = kOpen;
  Take through{};  // the last that a deletion names. Release 0.7.0 named none, and went by the dates.

  friend bool operator==(const Pause&, const Pause&) = default;
};

// By the revision of the bulletin that began each.
using Pauses = std::map<std::uint64_t, Pause>;

// A pause that stands for a deletion has a key above any revision of the bulletin.
inline constexpr std::uint64_t kFirstDeletion = std::uint64_t{1} << 52;

// A deletion holds only in the life that it began.
inline Pauses without_deletions(const Pauses& pauses) {
  return {pauses.begin(), pauses.lower_bound(kFirstDeletion)};
}

inline Pauses deletions_in(const Pauses& pauses) {
  return {pauses.lower_bound(kFirstDeletion), pauses.end()};
}

// The one rule for stored pictures, sound and captions, wherever they come from. It was made within those
// dates.
inline bool is_off_the_record(const Pauses& pauses, Take take, Pause::Time from, Pause::Time until) {
  return take == Take::kOffTheRecord || std::ranges::any_of(pauses, [&](const auto& each) {
           const auto& [revision, pause] = each;
           if (pause.through != Take{}) return take <= pause.through;
           return (take == Take::kUnsealed || revision >= kFirstDeletion) && pause.from <= until &&
                  from < pause.until;
         });
}

// Of one recorder's clock over another's. Either may change when an epoch begins.
struct Leads {
  std::map<Pause::Time, Duration> since;  // each of the other's dates

  [[nodiscard]] Duration at(Pause::Time theirs) const {
    if (since.empty()) return {};
    const auto next = since.upper_bound(theirs);
    return (next == since.begin() ? next : std::prev(next))->second;
  }
};

// Takes the beginnings and ends that `own` lacks.
inline void merge_pauses(Pauses& own, const Pauses& others, const Leads& leads = {}) {
  const auto shifted = [&](Pause::Time at) {
    return at == Pause::Time{} || at == Pause::kOpen ? at : std::max(at + leads.at(at), Pause::Time{});
  };
  for (const auto& [revision, other] : others) {
    Pause& pause = own.try_emplace(revision, Pause{shifted(other.from)}).first->second;
    if (pause.until == Pause::kOpen) pause.until = shifted(other.until);
    pause.through = std::max(pause.through, other.through);
  }
}

inline bool knows_all_of(const Pauses& own, const Pauses& others) {
  Pauses merged = own;
  merge_pauses(merged, others);
  return merged == own;
}

}  // namespace holdfast::inline service
