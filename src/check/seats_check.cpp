#include "check/seats_check.h"

#include <set>

#include "check/bounds.h"

namespace holdfast::check {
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
std::vector<Episode> find_episodes(const Watch& own) {
  const Duration extra = kReturnExtra + own.subject.note()->retry + own.evidence.clock_error;
  std::vector<Episode> episodes;
  for (const FaultNote* fault : own.evidence.world.all_server_faults) {
    if (episodes.empty() || fault->from > episodes.back().deadline + kSeatKept) {
      episodes.push_back({.span = {fault->from, fault->from}});
    }
    Episode& episode = episodes.back();
    episode.span.until = std::max(episode.span.until, fault->until == kForever ? fault->from : fault->until);
    episode.last_began = fault->from;
    const Duration join = own.join_bound({episode.span.from, episode.span.until + kJoinBase + extra});
    episode.deadline = after_net(own.blocked, episode.span.until, join + extra);
    if (episode.watching_at == kForever && is_watching(own, fault->from)) {
      episode.watching_at = fault->from;
    }
  }
  return episodes;
}

// A severe block of its own can cost a viewer its seat, as check 6 allows, so the judging ends there.
TrueTime horizon(const Watch& own, const Episode& episode) {
  const std::size_t index = own.gap_at(episode.watching_at);
  TrueTime until = own.until;
  for (const Block* block : own.touching({own.gaps[index].span.from, until}, &own.pictures[index])) {
    until = is_severe(*block->fault) ? std::min(until, block->span.from) : until;
  }
  return until;
}

bool keeps_seat(const Watch& own, const Episode& episode) {
  const TrueTime until = horizon(own, episode);
  for (auto picture = std::ranges::lower_bound(own.pictures, episode.span.until, {}, &Picture::at);
       picture != own.pictures.end() && picture->at <= episode.deadline; ++picture) {
    if (picture->captured >= episode.last_began &&
        own.first_refusal({picture->at, std::min(picture->at + kSeatKept, until)}) == kForever) {
      return true;
    }
  }
  return until <= episode.deadline;
}

}  // namespace

SeatsCheck::SeatsCheck(const World& world) : world_(&world) {
  for (const FaultNote* fault : world.all_server_faults) {
    if (fault->until == kForever) {
      losses_.push_back({.fault = fault});
    }
  }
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
  for (const Episode& episode : find_episodes(own)) {
    if (episode.watching_at != kForever && length(episode.span) <= kLongestSeatedFault &&
        !keeps_seat(own, episode)) {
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
  for (const Miss& miss : misses_) {
    if (miss.deadline + kSeatKept < judged_until) {
      findings.add(Check::kSeats, miss.at, "{}", miss.what);
    }
  }
}

}  // namespace holdfast::check
