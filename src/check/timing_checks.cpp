#include "check/timing_checks.h"

#include "check/bounds.h"

namespace holdfast::check {
namespace {

// How far past check 6's bound the wait `span` ran, if its time starts at `from`.
Duration overdue_return(const Watch& watch, TimeSpan span, TrueTime from) {
  return watch.blocked_for_a_while.outside({from, span.until}) -
         (watch.join_bound(span) + kReturnExtra + watch.evidence.clock_error);
}

bool is_late(const Watch& watch, TimeSpan wait) {
  const std::vector<const Block*> touched = watch.touching(wait);
  // A new encoder must wait 2 s for its first key (check 9), so no system could keep the first J.
  TimeSpan judged = wait;
  for (const Block* block : touched) {
    if (block->fault->kind == FaultKind::kKill && block->fault->target == FaultTarget::kEncoder) {
      judged.from = std::clamp(block->span.until + watch.evidence.clock_error, judged.from, wait.until);
    }
  }
  if (watch.blocked.outside(judged) > watch.join_bound(wait)) {
    return true;
  }
  // A block that never ends does not excuse the wait for ever: check 6 bounds it.
  const TrueTime returns_from = watch.return_start(touched, wait);
  return returns_from != kForever && overdue_return(watch, wait, returns_from) > Duration{};
}

bool was_blocked_lately(const Watch& watch, TrueTime at) {
  return !watch.touching({at - kSettled, at + 1us}).empty();
}

// The relay let go of a seat that a healthy viewer still held, when it had no other to give.
void judge_releases(const Watch& watch, ViewerId life, const Trace& trace, Findings& findings) {
  const auto relay = watch.evidence.world.relays.find(trace.relay);
  if (relay == watch.evidence.world.relays.end()) {
    return;
  }
  const Duration error = watch.evidence.clock_error;
  bool handed_over = false;
  for (const Step& step : trace.steps) {
    handed_over = step.kind == EventKind::kHandedOver || (handed_over && step.kind != EventKind::kAdmitted);
    if (step.kind != EventKind::kReleased || handed_over || step.seats_taken < relay->second->max_viewers) {
      continue;
    }
    const auto is_held = [&](const Seat& seat) {
      return seat.life == life && seat.relay == trace.relay && seat.span.from + error < step.at &&
             step.at + error < seat.span.until;
    };
    if (std::ranges::any_of(watch.seats, is_held) &&
        std::ranges::count_if(watch.seats,
                              [&](const Seat& seat) { return meets({step.at, step.at}, seat.span); }) == 1 &&
        !was_blocked_lately(watch, step.at)) {
      findings.add(Rule::kEvicted, step.at, "relay {} was full, and took the seat of {}", raw(trace.relay),
                   watch.subject.name);
    }
  }
}

}  // namespace

void judge_gaps(const Watch& watch, Findings& findings) {
  for (std::size_t index = 0; index < watch.gaps.size(); ++index) {
    const Gap& gap = watch.gaps[index];
    const TrueTime refused = watch.first_refusal(gap.span);
    findings.looked_at(gap.is_return() ? Check::kReturn : Check::kRecovery);
    if (gap.is_return()) {
      const TimeSpan wait = watch.up_to_refusal(gap.span);
      if (const Duration overdue = overdue_return(watch, wait, gap.returns_from); overdue > Duration{}) {
        findings.add(Rule::kLateReturn, gap.span.from,
                     "no picture or refusal for {} ms, {} ms past the bound: {}", whole_ms(length(wait)),
                     whole_ms(overdue), watch.describe_gap(index));
      }
      // Long after the encoder's block, a stale picture still runs check 6's clock but excuses no gap.
      if (!watch.touching({gap.span.from - kOnItsWay, gap.span.until}).empty()) {
        continue;
      }
    }
    if (gap.net > kMaxNetGap + (gap.is_touched ? watch.evidence.clock_error : Duration{})) {
      findings.add(Rule::kGap, gap.span.from, "a net gap of {} ms: {}", whole_ms(gap.net),
                   watch.describe_gap(index));
    }
    if (refused != kForever) {
      findings.add(Rule::kEvicted, refused, "a viewer was evicted: {}", watch.describe_gap(index));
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

}  // namespace holdfast::check
