#include "lab/check/masked_check.h"

#include <utility>

#include "lab/check/bounds.h"
#include "lab/check/key_checks.h"
#include "lab/check/pace.h"
#include "lab/check/timing_checks.h"

namespace holdfast::inline lab::check {
namespace {

// A key that only repeats a picture which the viewer holds starts no new line of descent.
void judge_descent(const Watch& own, const Life& life, const SpanSet& entitled, Findings& findings) {
  const std::vector<Frame>& frames = own.evidence.stream.frames;
  // For each frame held, when the viewer confirmed the key that it descends from.
  std::vector<TrueTime> roots(frames.size(), kForever);
  TrueTime shown_root = kForever;
  for (const Step& step : life.own) {
    if (step.kind == EventKind::kWithdrew) {
      roots.assign(roots.size(), kForever);
    } else if (step.kind == EventKind::kConfirmed) {
      const FrameIndex reference = frames[step.frame].reference;
      const TrueTime inherited = reference == kNoFrame ? kForever : roots[reference];
      roots[step.frame] = std::min(roots[step.frame], is_key(step.frame_kind) ? step.at : inherited);
    } else if (step.kind == EventKind::kDisplayed && roots[step.frame] != kForever && step.at <= own.until) {
      const TrueTime root = roots[step.frame];
      if (root > shown_root && !entitled.contains(root)) {
        findings.add(Rule::kFromKey, step.at, "the picture of {} went on from a key, at frame {}",
                     own.subject.name, frames[step.frame].id);
      }
      shown_root = root;
    }
  }
}

}  // namespace

void judge_masked(const Watch& watch, const Watch& own, Findings& findings) {
  for (std::size_t index = 0; index < own.gaps.size(); ++index) {
    if (const Gap& gap = own.gaps[index];
        gap.is_return() ? overdue_return(own, gap) > Duration{} : gap.net > kMaxNetGap) {
      findings.add(Rule::kMaskedGap, gap.span.from, "a gap of {} ms, its own blocks aside: {}",
                   whole_ms(gap.net), watch.describe_gap(index));
    }
  }
  judge_pace(own, measure_pace(own), Check::kMasked, findings);
  // A key that was on its way is confirmed after the wait is over.
  const SpanSet in_waits = key_entitlement(own);
  std::vector<TimeSpan> waits = in_waits.spans();
  for (const KeySent& key : own.keys_sent) {
    if (in_waits.contains(key.at)) {
      const auto [from, until] = own.keys_confirmed.equal_range(key.frame);
      for (const auto& [frame, at] : std::ranges::subrange(from, until)) {
        waits.push_back({at, at + 1us});
      }
    }
  }
  const SpanSet entitled(std::move(waits));
  for (const Life& life : own.subject.lives) {
    judge_descent(own, life, entitled, findings);
  }
}

void judge_shared_keys(const Stream& stream, Findings& findings) {
  bool is_first = true;
  for (const Key& key : stream.keys) {
    if (!key.is_join_key && !std::exchange(is_first, false)) {
      findings.add(Rule::kSharedKey, key.made, "a shared key followed the first");
    }
  }
}

}  // namespace holdfast::inline lab::check
