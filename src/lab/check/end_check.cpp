#include "lab/check/end_check.h"

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

// Its own blocks, and those of the relay that gave it its last picture, or else of its home.
SpanSet blocked_at_the_end(const Watch& watch) {
  const RelayId relay = watch.pictures.empty() ? watch.subject.note()->home
                                               : watch.evidence.numbering.id_of(watch.pictures.back().relay);
  std::vector<Block> found = watch.blocks_via(relay);
  for (const FaultNote* fault : watch.subject.described->faults) {
    if (blocks(*fault)) found.push_back({span_of(*fault), fault});
  }
  std::vector<TimeSpan> spans;
  for (const auto& [span, fault] : found) {
    // One that never ends excuses no more than it does in check 6.
    spans.push_back(fault->until == kForever ? clip(span, {span.from, span.from + kReturnExtra}) : span);
  }
  return SpanSet(std::move(spans));
}

}  // namespace

void judge_end(const Watch& watch, Findings& findings) {
  const World& world = watch.evidence.world;
  if (watch.subject.described == nullptr) return;
  const TrueTime end = world.lecture_end();
  TrueTime told = kForever;
  for (const Life& life : watch.subject.lives) {
    const auto word = std::ranges::find(life.own, EventKind::kToldEnded, &Step::kind);
    if (word != life.own.end()) told = std::min(told, word->at);
  }
  if (told != kForever && told + watch.evidence.clock_error < end) {
    findings.add(Rule::kEarlyEnd, told, "{} was told that the lecture was over before it was",
                 watch.subject.name);
  }

  const TimeSpan wait{std::max(end, watch.subject.note()->joins),
                      std::min(told, end_of_stay(world, *watch.subject.described))};
  if (!watch.subject.is_covered() || wait.until <= wait.from) return;
  findings.looked_at(Check::kJoin);
  const Duration waited = blocked_at_the_end(watch).outside(wait);
  if (waited > watch.join_bound(wait) + watch.evidence.clock_error) {
    findings.add(Rule::kLateEnd, wait.from, "{} had no word of the lecture's end for {} ms",
                 watch.subject.name, whole_ms(waited));
  }
}

}  // namespace holdfast::inline lab::check
