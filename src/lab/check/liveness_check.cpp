#include "lab/check/liveness_check.h"

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

// The moments at which it is shown a fresh picture, and the time for which it holds a refusal. Pictures that
// come close together are joined, since no rule here minds the time between them.
SpanSet served_time(const Watch& watch) {
  std::vector<TimeSpan> served;
  for (const Picture& picture : watch.pictures) {
    if (picture.at - picture.captured >= kLive + watch.evidence.clock_error) {
      continue;
    }
    if (served.empty() || picture.at - served.back().until > kLongestCalmWait / 2) {
      served.push_back({picture.at, picture.at});
    }
    served.back().until = picture.at + 1us;
  }
  for (const TrueTime refused : watch.refusals) {
    const auto request =
        std::ranges::lower_bound(watch.waits, refused, {}, [](const Wait& wait) { return wait.span.from; });
    const auto picture = std::ranges::lower_bound(watch.pictures, refused, {}, &Picture::at);
    served.push_back({refused, std::min(request == watch.waits.end() ? kForever : request->span.from,
                                        picture == watch.pictures.end() ? kForever : picture->at) +
                                   1us});
  }
  return SpanSet(std::move(served));
}

// The start of the first 10 s of `wait` with one route throughout, or kForever. A route can only open as a
// fault ends.
TrueTime stuck_from(const Watch& watch, TimeSpan wait) {
  const World& world = watch.evidence.world;
  const Duration error = watch.evidence.clock_error;
  std::set<TrueTime> starts{wait.from};
  for (const FaultNote* fault : world.all_server_faults) {
    starts.insert(std::max(wait.from, fault->until + error));
  }
  for (const TrueTime from : starts) {
    if (wait.until - from >= kStuck + error &&
        Routes(world, {from, from + kStuck}).reach(*watch.subject.note())) {
      return from;
    }
  }
  return kForever;
}

}  // namespace

LivenessCheck::LivenessCheck(const World& world) {
  if (!world.is_described()) {
    return;
  }
  std::vector<TimeSpan> unsettled{{world.run.from, world.run.from + kCalmAfter}};
  for (const FaultNote* fault : world.all_server_faults) {
    unsettled.insert(unsettled.end(),
                     {{fault->from, fault->from + kCalmAfter}, {fault->until, fault->until + kCalmAfter}});
  }
  for (const TimeSpan& span : SpanSet(std::move(unsettled)).holes(world.run)) {
    calms_.push_back({span, Routes(world, span)});
  }
}

void LivenessCheck::judge_leaders(const Evidence& evidence, Findings& findings) const {
  const std::vector<TrueTime>& leads = evidence.stream.leads;
  for (const Calm& calm : calms_) {
    findings.looked_at(Check::kReturn);
    const auto first = std::ranges::lower_bound(leads, calm.span.from + evidence.clock_error);
    const auto starts = std::ranges::lower_bound(leads, calm.span.until - evidence.clock_error) - first;
    if (starts > 1) {
      findings.add(Rule::kLeaders, first[1],
                   "encoders started to lead {} times in {:.1f} s in which no fault began or ended", starts,
                   to_seconds(length(calm.span)));
    }
  }
}

void LivenessCheck::judge(const Watch& watch, Findings& findings) const {
  if (watch.waits.empty()) {
    return;
  }
  const SpanSet served = served_time(watch);
  const SpanSet own_blocks = watch.own_blocked();
  for (const TimeSpan& free : own_blocks.holes({watch.waits.front().span.from, watch.until})) {
    for (const TimeSpan& wait : served.holes(free)) {
      if (const TrueTime from = length(wait) < kStuck ? kForever : stuck_from(watch, wait);
          from != kForever) {
        findings.add(Rule::kStuck, from,
                     "{} is stuck: it has a route, but no fresh picture or refusal for {} ms",
                     watch.subject.name, whole_ms(wait.until - from));
      }
    }
  }
  judge_calm(watch, served, own_blocks, findings);
}

void LivenessCheck::judge_calm(const Watch& watch, const SpanSet& served, const SpanSet& own_blocks,
                               Findings& findings) const {
  std::vector<TimeSpan> excused{{-kForever, watch.waits.front().span.from}, {watch.until, kForever}};
  for (const Wait& wait : watch.waits) {
    excused.push_back({wait.span.from, wait.span.from + kCalmAfter});
  }
  for (const TimeSpan& block : own_blocks.spans()) {
    excused.push_back({block.from, block.until + kCalmAfter});
  }
  excused.insert(excused.end(), served.spans().begin(), served.spans().end());
  const SpanSet unjudged(std::move(excused));
  for (const Calm& calm : calms_) {
    for (const TimeSpan& wait : unjudged.holes(calm.span)) {
      if (length(wait) > kLongestCalmWait + watch.evidence.clock_error &&
          calm.routes.reach(*watch.subject.note())) {
        findings.add(
            Rule::kUnsettled, wait.from,
            "{} had a route, but no fresh picture or refusal for {} ms, long after any fault began or ended",
            watch.subject.name, whole_ms(length(wait)));
      }
    }
  }
}

}  // namespace holdfast::inline lab::check
