#include "service/admin/students_verdict.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline service {
namespace {

using enum Level;

std::uint64_t freezes_in(const LectureSample& sample) {
  return sample.relays.freezes;
}

// One fault's freezes are all told within a few seconds.
bool do_freezes_go_on(const FleetWatch& watch) {
  Instant first = kNever;
  Instant last = kLongAgo;
  for (const LectureSample& sample : watch.timeline().last(kRecentSamples)) {
    if (freezes_in(sample) == 0) continue;
    first = std::min(first, sample.at);
    last = std::max(last, sample.at);
  }
  return first <= last - kLasting;
}

void judge_freezes(const FleetWatch& watch, Finding& finding) {
  const Census& census = watch.census();
  const std::uint64_t freezes = watch.timeline().sum(freezes_in);
  // A viewer that has changed relay since it froze is not in the census as frozen.
  if (census.frozen > 0) add(finding, kWarning, fmt::format("{} froze in the last 10 s.", census.frozen));
  if (freezes >= std::max(census.viewers / 10, kTellingViewers) && do_freezes_go_on(watch))
    add(finding, kBad, "The freezes go on.");
  if (const std::uint64_t past = watch.timeline().sum(freezes_in, kFaultMemory / kWatchPeriod); past > 0)
    add(finding, kWarning, fmt::format("{} in the last minute.", count_of(past, "freeze")));
}

bool stands_in_mid_lecture(const LectureSample& sample) {
  return sample.audience.viewers > 0 && (sample.is_source_lost() || sample.is_stalled());
}

// A viewer that is told of a lost source counts no freeze.
void recall_standstill(const FleetWatch& watch, Finding& finding) {
  const Spell seen = watch.timeline().spell(stands_in_mid_lecture, Duration{});
  const Outage& at_start = watch.outage_at_start();
  const bool is_newer = seen.past.ended_at > at_start.ended_at && !overlap(seen.past, at_start);
  recall(finding, watch.now(), is_newer ? seen : Spell{.past = at_start}, "The picture stood");
}

// A viewer tells of a freeze only when it is over.
void judge_standstill(const FleetWatch& watch, Finding& finding) {
  const LectureSample& latest = watch.latest();
  if (latest.source == SourceState::kEnded) return;
  if (!latest.source) return add(finding, kUnknown, "It is not known whether frames are made for them.");
  if (latest.source != SourceState::kLive || latest.is_stalled())
    return add(finding, kWarning, "They have no live picture.");
  const auto do_most_trail = [](const LectureSample& sample) {
    return sample.relays.census.guests() > sample.relays.census.members;
  };
  if (watch.timeline().spell(do_most_trail, kLastingGuests).is_fault)
    add(finding, kWarning, "Most have fallen behind, or stand still.");
}

}  // namespace

std::string_view why_viewers_are_unknown(const FleetWatch& watch) {
  if (watch.watcher().is_hung()) return "This encoder stands still, and hears no relay.";
  if (!watch.latest().knows_viewers)
    return watch.watcher().has_listened() ? "No relay is heard." : "Waiting for the relays.";
  // Players that have lost their picture are looking for it elsewhere.
  const bool is_upset = watch.now() - watch.hosts().disturbed_at() < kSettling;
  return watch.census().viewers == 0 && is_upset
             ? "A server has just started or stopped, and students may be on their way."
             : "";
}

Finding judge_students(const FleetWatch& watch) {
  const std::uint32_t viewers = watch.latest().audience.viewers;
  Finding finding{"students", kGood,
                  viewers == 0 ? "Nobody is watching." : count_of(viewers, "viewer") + '.'};
  if (const std::string_view cause = why_viewers_are_unknown(watch); !cause.empty()) {
    finding = {"students", kUnknown, std::string(cause)};
  } else if (viewers > 0) {
    judge_standstill(watch, finding);
  }
  judge_freezes(watch, finding);
  if (watch.lost_class()) add(finding, kBad, "The class was cut off.");
  recall_standstill(watch, finding);
  if (finding.level == kGood && viewers > 0) add(finding, kGood, "No freeze in the last minute.");
  return finding;
}

}  // namespace holdfast::inline service
