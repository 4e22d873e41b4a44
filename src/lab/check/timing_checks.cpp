#include "lab/check/timing_checks.h"

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

// How far past check 6's bound the wait `span` ran, if its time starts at `from`.
Duration overdue_return(const Watch& watch, TimeSpan span, TrueTime from) {
  return watch.blocked_for_a_while.outside({from, span.until}) -
         (watch.join_bound(span) + kReturnExtra + watch.evidence.clock_error);
}

bool is_late(const Watch& watch, TimeSpan wait) {
  const std::vector<const Block*> touched = watch.touching(wait);
  if (watch.blocked.outside(wait) >
      watch.join_bound(wait) + (touched.empty() ? Duration{} : watch.evidence.clock_error)) {
    return true;
  }
  // A block that never ends does not excuse the wait for ever: check 6 bounds it.
  const TrueTime returns_from = watch.return_start(touched, wait);
  return returns_from != kForever && overdue_return(watch, wait, returns_from) > Duration{};
}

bool is_slow(const Block* block) {
  return block->fault->kind == FaultKind::kSlow;
}

// A slow server excuses no eviction.
bool was_blocked_lately(const Watch& watch, TrueTime at) {
  return !std::ranges::all_of(watch.touching({at - kSettled, at + 1us}), is_slow);
}

bool excuses_refusal(const Watch& watch, const Gap& gap) {
  std::vector<const Block*> touched = watch.touching(gap.span);
  return gap.is_return() &&
         (std::erase_if(touched, is_slow) == 0 || watch.return_start(touched, gap.span) != kForever);
}

// Whether the relay seats anyone else at about that time, or has no other seat to give and is not draining.
bool makes_room(const Watch& watch, ViewerId life, const Trace& trace, const Step& release) {
  const auto note = watch.evidence.world.relays.find(trace.relay);
  if (note != watch.evidence.world.relays.end() && release.seats_taken >= note->second->max_viewers &&
      trace.relay_died - release.at > kSettled) {
    return true;
  }
  return std::ranges::any_of(watch.evidence.fleet.relays().at(trace.relay).logs, [&](const ScannedLog* log) {
    return std::ranges::any_of(log->admitted, [&](const auto& admission) {
      return admission.first != life && std::chrono::abs(admission.second - release.at) <= kServedWithin;
    });
  });
}

// The relay let go of the only seat of a healthy viewer.
void judge_releases(const Watch& watch, ViewerId life, const Trace& trace, Findings& findings) {
  const Duration error = watch.evidence.clock_error;
  for (const Step& step : trace.steps) {
    if (step.kind != EventKind::kReleased) {
      continue;
    }
    const auto is_held = [&](const Seat& seat) {
      return seat.life == life && seat.relay == trace.relay && seat.span.from + error < step.at &&
             step.at + error < seat.span.until;
    };
    if (std::ranges::any_of(watch.seats, is_held) &&
        std::ranges::count_if(watch.seats,
                              [&](const Seat& seat) { return meets({step.at, step.at}, seat.span); }) == 1 &&
        !was_blocked_lately(watch, step.at) && makes_room(watch, life, trace, step)) {
      findings.add(Rule::kEvicted, step.at, "relay {} took the only seat of {} to make room",
                   raw(trace.relay), watch.subject.name);
    }
  }
}

}  // namespace

Duration overdue_return(const Watch& watch, const Gap& gap) {
  return overdue_return(watch, watch.up_to_refusal(gap.span), gap.returns_from);
}

void judge_gaps(const Watch& watch, Findings& findings) {
  for (std::size_t index = 0; index < watch.gaps.size(); ++index) {
    const Gap& gap = watch.gaps[index];
    const TrueTime refused = watch.first_told_no(gap.span);
    findings.looked_at(gap.is_return() ? Check::kReturn : Check::kRecovery);
    if (refused != kForever && !excuses_refusal(watch, gap)) {
      findings.add(Rule::kEvicted, refused, "a viewer was evicted: {}", watch.describe_gap(index));
    }
    if (gap.is_return()) {
      const TimeSpan wait = watch.up_to_refusal(gap.span);
      if (const Duration overdue = overdue_return(watch, gap); overdue > Duration{}) {
        findings.add(Rule::kLateReturn, gap.span.from,
                     "no picture or refusal for {} ms, {} ms past the bound: {}", whole_ms(length(wait)),
                     whole_ms(overdue), watch.describe_gap(index));
      }
      continue;
    }
    if (gap.net > kMaxNetGap + (gap.is_touched ? watch.evidence.clock_error : Duration{})) {
      findings.add(Rule::kGap, gap.span.from, "a net gap of {} ms: {}", whole_ms(gap.net),
                   watch.describe_gap(index));
    }
  }
}

void judge_joins(const Watch& watch, Findings& findings) {
  findings.looked_at(Check::kJoin, watch.waits.size());
  for (const Wait& wait : watch.waits) {
    if (is_late(watch, wait.span)) {
      findings.add(Rule::kLateJoin, wait.span.from,
                   "{} asked, and had no picture or refusal for {} ms; its bound is {} ms",
                   watch.subject.name, whole_ms(watch.blocked_for_a_while.outside(wait.span)),
                   watch.join_bound(wait.span) / 1ms);
    }
  }
  for (const Life& life : watch.subject.lives) {
    for (const Trace* trace : life.at_relays) {
      judge_releases(watch, life.id, *trace, findings);
    }
  }
}

bool is_served(const Watch& watch, TrueTime at) {
  const auto next = std::ranges::upper_bound(watch.pictures, at, {}, &Picture::at);
  if (at > watch.until || next == watch.pictures.begin()) {
    return false;
  }
  const TimeSpan since{std::prev(next)->at, at};
  const bool seated = std::ranges::any_of(
      watch.seats, [&](const Seat& seat) { return seat.span.from <= at && at <= seat.span.until; });
  return seated && watch.blocked.outside(since) <= kServedWithin;
}

}  // namespace holdfast::inline lab::check
