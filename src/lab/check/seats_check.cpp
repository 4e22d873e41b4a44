#include "lab/check/seats_check.h"

#include <ranges>
#include <set>

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

// Servers' faults that overlap, with one viewer's waits after them.
struct Episode {
  TimeSpan span;
  TrueTime last_began{};
  TrueTime deadline{};
  TrueTime watching_at = kForever;  // the first of their starts at which the viewer was watching
};

bool is_watching(const Watch& watch, TrueTime at) {
  const std::size_t index = watch.gap_at(at);
  return index < watch.gaps.size() && watch.gaps[index].span.from <= at &&
         watch.first_refusal(watch.gaps[index].span) > at;
}

// The moment by which `wait` has passed since `from`, blocked time aside.
TrueTime after_net(const SpanSet& blocked, TrueTime from, Duration wait) {
  for (const TimeSpan& free : blocked.holes({from, kForever})) {
    if (length(free) >= wait) {
      return free.from + wait;
    }
    wait -= length(free);
  }
  return kForever;
}

bool is_loss(const FaultNote& fault) {
  return fault.until == kForever;
}

// A server lost for good counts as a fault that ends as it begins.
TrueTime end_of(const FaultNote& fault) {
  return is_loss(fault) ? fault.from : fault.until;
}

bool is_brief(const FaultNote& fault) {
  return fault.kind != FaultKind::kKill && length(span_of(fault)) <= kShortBlock;
}

// `left_out` is the time that does not count toward the wait.
void extend(Episode& episode, const FaultNote& fault, const Watch& own, const SpanSet& left_out) {
  const Duration extra = kReturnExtra + own.subject.note()->retry + own.evidence.clock_error;
  episode.span.until = std::max(episode.span.until, end_of(fault));
  episode.last_began = fault.from;
  const Duration join = own.join_bound({episode.span.from, episode.span.until + kJoinBase + extra});
  episode.deadline = after_net(left_out, episode.span.until, join + extra);
  if (episode.watching_at == kForever && is_watching(own, fault.from)) {
    episode.watching_at = fault.from;
  }
}

// When it became certain that the viewer was not back in time, or kForever if it was.
TrueTime missed_at(const Watch& own, const Episode& episode) {
  TrueTime certain = episode.deadline;
  for (auto picture = std::ranges::lower_bound(own.pictures, episode.span.until, {}, &Picture::at);
       picture != own.pictures.end() && picture->at <= episode.deadline; ++picture) {
    if (picture->captured >= episode.last_began) {
      certain = std::max(certain, own.first_told_no({picture->at, picture->at + kSeatKept}));
    }
  }
  return own.until <= episode.deadline ? kForever : certain;
}

// A loss for good undoes no miss that came before it.
bool overlaps(const Watch& own, const Episode& earlier, const FaultNote& fault) {
  return fault.from <= earlier.deadline + kSeatKept &&
         !(is_loss(fault) && missed_at(own, earlier) < fault.from);
}

// A fault is joined to every earlier one whose wait it overlaps. Unless `joins_brief`, a brief one stands
// alone and its time is left out of the others' waits, but its own wait starts only once those in force have
// ended.
std::vector<Episode> find_episodes(const Watch& own, bool joins_brief) {
  const Faults& faults = own.evidence.world.all_server_faults;
  std::vector<TimeSpan> spans = own.blocked.spans();
  for (const FaultNote* fault : faults) {
    if (!joins_brief && is_brief(*fault)) {
      spans.push_back(span_of(*fault));
    }
  }
  const SpanSet left_out(std::move(spans));
  std::vector<Episode> episodes;
  for (const FaultNote* fault : faults) {
    Episode episode{.span = {fault->from, fault->from}};
    if (joins_brief || !is_brief(*fault)) {
      for (; !episodes.empty() && overlaps(own, episodes.back(), *fault); episodes.pop_back()) {
        const Episode& earlier = episodes.back();
        episode.span = {earlier.span.from, std::max(episode.span.until, earlier.span.until)};
        episode.watching_at = std::min(episode.watching_at, earlier.watching_at);
      }
    } else if (!episodes.empty() && fault->from < episodes.back().span.until) {
      episode.span = episodes.back().span;
    }
    extend(episode, *fault, own, left_out);
    episodes.push_back(episode);
  }
  return episodes;
}

// One that an overlapping fault has just displaced needs a seat as much as one that has it.
bool is_owed_seat(const Watch& watch, const FaultNote& loss) {
  return std::ranges::any_of(watch.evidence.world.all_server_faults, [&](const FaultNote* fault) {
    const bool is_in_force =
        fault == &loss || (!is_loss(*fault) && meets({loss.from, loss.from}, span_of(*fault)));
    return is_in_force && is_watching(watch, fault->from);
  });
}

}  // namespace

SeatsCheck::SeatsCheck(const World& world) : world_(&world) {
  for (const FaultNote* fault : world.all_server_faults) {
    if (is_loss(*fault) || !moments_.empty()) {
      moments_.push_back({.fault = fault});
    }
  }
}

// A shortage lasts until enough have left of those who needed a seat at a loss.
void SeatsCheck::count(const Watch& watch) {
  bool needed_at_a_loss = false;
  for (Moment& moment : moments_) {
    const TrueTime at = moment.fault->from;
    const bool is_seated =
        std::ranges::any_of(watch.seats, [&](const Seat& seat) { return meets({at, at}, seat.span); });
    const bool is_owed = is_loss(*moment.fault) ? is_owed_seat(watch, *moment.fault) : needed_at_a_loss;
    const bool needs = is_seated || (is_owed && at <= watch.until);
    moment.seats_needed += needs ? 1 : 0;
    needed_at_a_loss = needed_at_a_loss || (needs && is_loss(*moment.fault));
  }
}

SeatsCheck::Stretch SeatsCheck::stretch_of(TimeSpan span) const {
  const auto moments_by = [&](TrueTime at) -> std::size_t {
    return std::ranges::upper_bound(moments_, at, {},
                                    [](const Moment& moment) { return moment.fault->from; }) -
           moments_.begin();
  };
  return {moments_by(span.from), moments_by(span.until)};
}

void SeatsCheck::judge(const Watch& own) {
  TrueTime missed_until = -kForever;
  std::vector<Episode> episodes = find_episodes(own, true);
  std::ranges::copy(find_episodes(own, false), std::back_inserter(episodes));
  std::ranges::stable_sort(episodes, {}, &Episode::deadline);
  for (const Episode& episode : episodes) {
    if (episode.watching_at == kForever || length(episode.span) > kLongestSeatedFault) {
      continue;
    }
    const TrueTime missed = missed_at(own, episode);
    const Stretch stretch = stretch_of({episode.span.from, missed == kForever ? episode.deadline : missed});
    ++cases_[stretch];
    // The two ways of joining can find one miss twice.
    if (episode.span.from > missed_until && missed != kForever) {
      missed_until = episode.deadline;
      misses_.push_back(
          {episode.watching_at, stretch,
           fmt::format(
               "{} was watching when a server's fault began, and had no lasting picture {} ms after its end",
               own.subject.name, whole_ms(episode.deadline - episode.span.until))});
    }
  }
}

void SeatsCheck::merge(const SeatsCheck& other) {
  for (std::size_t index = 0; index < moments_.size(); ++index) {
    moments_[index].seats_needed += other.moments_[index].seats_needed;
  }
  for (const auto& [stretch, count] : other.cases_) {
    cases_[stretch] += count;
  }
  misses_.insert(misses_.end(), other.misses_.begin(), other.misses_.end());
}

// Every lecture has a moment for each fault of a relay.
std::uint64_t SeatsCheck::seats_needed_at(TrueTime at) const {
  const std::size_t moments = stretch_of({at, at}).first;
  return moments == 0 ? 0 : moments_[moments - 1].seats_needed;
}

std::vector<bool> SeatsCheck::shortages(std::span<const SeatsCheck> lectures) const {
  std::vector<bool> is_short{false};
  std::set<std::uint32_t> lost_encoders;
  std::map<RelayId, const RelayNote*> remaining = world_->relays;
  for (const auto& [fault, needed_here] : moments_) {
    std::uint64_t seats_needed = needed_here;
    for (const SeatsCheck& other : lectures) {
      seats_needed += &other == this ? 0 : other.seats_needed_at(fault->from);
    }
    if (is_loss(*fault) && fault->target == FaultTarget::kEncoder) {
      lost_encoders.insert(fault->id);
    } else if (is_loss(*fault)) {
      remaining.erase(RelayId{fault->id});
    }
    std::uint64_t seats = 0;
    for (const auto& [id, relay] : remaining) {
      seats += relay->max_viewers;
    }
    // Only a loss starts a shortage.
    is_short.push_back((is_loss(*fault) || is_short.back()) &&
                       (seats < seats_needed || lost_encoders.size() >= world_->start->encoders));
  }
  return is_short;
}

void SeatsCheck::conclude(std::span<const SeatsCheck> lectures, Findings& findings) const {
  const std::vector<bool> is_short = shortages(lectures);
  const auto applies = [&](Stretch stretch) {
    return std::ranges::none_of(std::views::iota(stretch.first, stretch.second + 1),
                                [&](std::size_t moments) { return is_short[moments]; });
  };
  for (const auto& [stretch, count] : cases_) {
    findings.looked_at(Check::kSeats, applies(stretch) ? count : 0);
  }
  for (const Miss& miss : misses_) {
    if (applies(miss.stretch)) {
      findings.add(Rule::kSeatLost, miss.at, "{}", miss.what);
    }
  }
}

}  // namespace holdfast::inline lab::check
