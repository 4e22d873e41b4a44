#include "lab/check/seats_check.h"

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

// A server lost for good counts as a fault that ends as it begins.
TrueTime end_of(const FaultNote& fault) {
  return fault.until == kForever ? fault.from : fault.until;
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
      for (; !episodes.empty() && fault->from <= episodes.back().deadline + kSeatKept; episodes.pop_back()) {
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

bool keeps_seat(const Watch& own, const Episode& episode) {
  for (auto picture = std::ranges::lower_bound(own.pictures, episode.span.until, {}, &Picture::at);
       picture != own.pictures.end() && picture->at <= episode.deadline; ++picture) {
    if (picture->captured >= episode.last_began &&
        own.first_refusal({picture->at, picture->at + kSeatKept}) == kForever) {
      return true;
    }
  }
  return own.until <= episode.deadline;
}

}  // namespace

SeatsCheck::SeatsCheck(const World& world) : world_(&world) {
  for (const FaultNote* fault : world.all_server_faults) {
    if (fault->until == kForever) {
      losses_.push_back({.fault = fault});
    }
  }
  cases_.resize(losses_.size() + 1);
}

// One that an overlapping fault has just displaced needs a seat as much as one that has it.
void SeatsCheck::count(const Watch& watch) {
  for (Loss& loss : losses_) {
    const TimeSpan moment{loss.fault->from, loss.fault->from};
    const bool is_seated =
        std::ranges::any_of(watch.seats, [&](const Seat& seat) { return meets(moment, seat.span); });
    const bool is_owed = std::ranges::any_of(world_->all_server_faults, [&](const FaultNote* fault) {
      const bool is_in_force =
          fault == loss.fault || (fault->until != kForever && meets(moment, span_of(*fault)));
      return is_in_force && moment.from <= watch.until && is_watching(watch, fault->from);
    });
    loss.seated += is_seated || is_owed ? 1 : 0;
  }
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

    ++cases_[std::ranges::upper_bound(losses_, episode.deadline + kSeatKept, {},
                                      [](const Loss& loss) { return loss.fault->from; }) -
             losses_.begin()];
    // The two ways of joining can find one miss twice.
    if (episode.span.from > missed_until && !keeps_seat(own, episode)) {
      missed_until = episode.deadline;
      misses_.push_back(
          {episode.watching_at, episode.deadline,
           fmt::format(
               "{} was watching when a server's fault began, and had no lasting picture {} ms after its end",
               own.subject.name, whole_ms(episode.deadline - episode.span.until))});
    }
  }
}

void SeatsCheck::merge(const SeatsCheck& other) {
  for (std::size_t index = 0; index < losses_.size(); ++index) {
    losses_[index].seated += other.losses_[index].seated;
  }
  std::ranges::transform(cases_, other.cases_, cases_.begin(), std::plus());
  misses_.insert(misses_.end(), other.misses_.begin(), other.misses_.end());
}

TrueTime SeatsCheck::shortage() const {
  std::set<std::uint32_t> lost_encoders;
  std::map<RelayId, const RelayNote*> remaining = world_->relays;
  for (const Loss& loss : losses_) {
    if (loss.fault->target == FaultTarget::kEncoder) {
      lost_encoders.insert(loss.fault->id);
    } else {
      remaining.erase(RelayId{loss.fault->id});
    }
    std::uint64_t seats = 0;
    for (const auto& [id, relay] : remaining) {
      seats += relay->max_viewers;
    }
    if (seats < loss.seated || lost_encoders.size() >= world_->start->encoders) {
      return loss.fault->from;
    }
  }
  return kForever;
}

void SeatsCheck::conclude(Findings& findings) const {
  const TrueTime judged_until = shortage();
  for (std::size_t index = 0;
       index < cases_.size() && (index == 0 || losses_[index - 1].fault->from < judged_until); ++index) {
    findings.looked_at(Check::kSeats, cases_[index]);
  }
  for (const Miss& miss : misses_) {
    if (miss.deadline + kSeatKept < judged_until) {
      findings.add(Rule::kSeatLost, miss.at, "{}", miss.what);
    }
  }
}

}  // namespace holdfast::inline lab::check
