#include "lab/check/holdings.h"

namespace holdfast::inline lab::check {
namespace {

// One relay process's view of one viewer.
void judge_sends(const Evidence& evidence, const Subject& subject, const Trace& trace,
                 const Holdings& holdings, Findings& findings) {
  const std::vector<Frame>& frames = evidence.stream.frames;
  std::vector<bool> heard(frames.size());
  // Each withdrawal that the relay hears is a later one than the last, and voids all confirmations before it.
  std::size_t withdrawals_heard = 0;
  TrueTime valid_from = -kForever;
  for (const Step& step : trace.steps) {
    if (step.kind == EventKind::kHeard) {
      heard[step.frame] = true;
    } else if (step.kind == EventKind::kReleased) {
      heard.assign(heard.size(), false);
      withdrawals_heard = 0;
    } else if (step.kind == EventKind::kHeardWithdrawal) {
      heard.assign(heard.size(), false);
      const std::vector<TrueTime>& made = holdings.withdrawals();
      if (withdrawals_heard < made.size() && made[withdrawals_heard] <= step.at + evidence.clock_error) {
        valid_from = std::max(valid_from, made[withdrawals_heard++]);
      }
    } else if (step.kind == EventKind::kSent && !is_key(step.frame_kind)) {
      const Frame& frame = frames[step.frame];
      findings.looked_at(Check::kReferences);
      const char* lack = nullptr;
      if (frame.reference == kNoFrame || !heard[frame.reference]) {
        lack = "the relay had not heard it confirm";
      } else if (subject.keeps_records() &&
                 !holdings.confirmed(frame.reference, {valid_from, step.at + evidence.clock_error})) {
        lack = "by its own record it had not confirmed, or had withdrawn,";
      }
      if (lack != nullptr) {
        findings.add(Rule::kUnconfirmedReference, step.at,
                     "relay {} sent frame {} to {}, but {} the reference {}", raw(trace.relay), frame.id,
                     subject.name, lack, frame.reference_id);
      }
    }
  }
}

void judge_receipts(const Evidence& evidence, const Subject& subject, const Life& life,
                    const Holdings& holdings, Findings& findings) {
  const std::vector<Frame>& frames = evidence.stream.frames;
  std::map<RelayIndex, std::vector<bool>> sent;
  for (const Trace* trace : life.at_relays) {
    std::vector<bool>& by_relay = sent[evidence.numbering.index_of(trace->relay)];
    by_relay.resize(frames.size());
    for (const Step& step : trace->steps) {
      if (step.kind == EventKind::kSent) {
        by_relay[step.frame] = true;
      }
    }
  }
  for (const Step& step : life.own) {
    if (step.kind != EventKind::kReceived) {
      continue;
    }
    const Frame& frame = frames[step.frame];
    const auto by_relay = sent.find(step.relay);
    if (by_relay == sent.end() || !by_relay->second[step.frame]) {
      findings.add(Rule::kUnknownFrame, step.at,
                   "{} received frame {}, which its relay has no record of sending", subject.name, frame.id);
    } else if (!is_key(step.frame_kind) && !holdings.confirmed(frame.reference, {-kForever, step.at})) {
      findings.add(Rule::kUnconfirmedReference, step.at,
                   "{} received frame {} from relay {} before it had confirmed {}", subject.name, frame.id,
                   raw(evidence.numbering.id_of(step.relay)), frame.reference_id);
    }
  }
}

}  // namespace

Holdings::Holdings(const Evidence& evidence, const Subject& subject, const Life& life, Findings& findings) {
  const std::vector<Frame>& frames = evidence.stream.frames;
  std::vector<bool> held(frames.size());
  std::uint32_t latest_run = 0;
  // While two encoders lead, a later run's frame can be older than an earlier run's.
  const auto making_order = [&](FrameIndex frame) { return std::pair(frames[frame].made, frame); };
  findings.looked_at(Check::kChecksums, std::ranges::count(life.own, EventKind::kDisplayed, &Step::kind));
  for (const Step& step : life.own) {
    if (step.kind == EventKind::kDisplayed && frames[step.frame].run < latest_run) {
      findings.add(Rule::kEarlierRun, step.at, "{} displayed frame {} after one of a later run", subject.name,
                   frames[step.frame].id);
    } else if (step.kind == EventKind::kDisplayed) {
      latest_run = frames[step.frame].run;
    }
    if (step.kind == EventKind::kWithdrew) {
      held.assign(held.size(), false);
      withdrawals_.push_back(step.at);
    } else if (step.kind == EventKind::kDisplayed && !held[step.frame]) {
      findings.add(Rule::kBrokenChain, step.at, "{} displayed frame {} with no unbroken chain to a key frame",
                   subject.name, frames[step.frame].id);
    } else if (step.kind == EventKind::kConfirmed) {
      const Frame& frame = frames[step.frame];
      if (is_key(step.frame_kind)) {
        keys_.push_back(step);
      } else if (frame.reference == kNoFrame || !held[frame.reference]) {
        findings.add(Rule::kBrokenChain, step.at, "{} confirmed frame {} without holding its reference {}",
                     subject.name, frame.id, frame.reference_id);
        continue;
      }
      held[step.frame] = true;
      by_frame_.emplace_back(step.frame, step.at);
      if (newest_.empty() || making_order(step.frame) > making_order(newest_.back().second)) {
        newest_.emplace_back(step.at, step.frame);
      }
    }
  }
  std::ranges::sort(by_frame_);
}

bool Holdings::confirmed(FrameIndex frame, TimeSpan within) const {
  const auto found = std::ranges::lower_bound(by_frame_, std::pair(frame, within.from));
  return found != by_frame_.end() && found->first == frame && found->second <= within.until;
}

FrameIndex Holdings::newest_by(TrueTime at) const {
  const auto next = std::ranges::upper_bound(newest_, std::pair(at, kNoFrame));
  return next == newest_.begin() ? kNoFrame : std::prev(next)->second;
}

void judge_references(const Evidence& evidence, const Subject& subject, const Life& life,
                      const Holdings& holdings, Findings& findings) {
  for (const Trace* trace : life.at_relays) {
    judge_sends(evidence, subject, *trace, holdings, findings);
  }
  judge_receipts(evidence, subject, life, holdings, findings);
}

}  // namespace holdfast::inline lab::check
