#include "check/member_checks.h"

#include <utility>

#include "check/bounds.h"

namespace holdfast::check {
namespace {

// A member lost together with its relay.
struct Drop {
  const Membership* membership = nullptr;
  TrueTime at{};
};

bool cuts_off(const Block& block) {
  const FaultKind kind = block.fault->kind;
  return kind == FaultKind::kKill || kind == FaultKind::kPause || kind == FaultKind::kPartition;
}

class CountingJudge {
 public:
  CountingJudge(const Evidence& evidence, const Subject& subject, const Life& life, const Holdings& holdings,
                Findings& findings)
      : evidence_(evidence), subject_(subject), holdings_(holdings), findings_(findings) {
    for (const Trace* trace : life.at_relays) {
      for (const Membership& membership : trace->memberships) {
        const TrueTime lost = std::min(ended_unheard(membership),
                                       cut_off_since(membership, limit(membership), membership.span.until));
        // A relay demotes or hands over its members, and ends their session, in any order.
        if (lost != kForever && lost <= membership.span.until + kSameMoment &&
            !was_handed_over(membership, *trace)) {
          drops_.push_back({&membership, lost});
        }
      }
    }
  }

  void judge(const Membership& membership, std::vector<bool>& counted) {
    bool key_judged = false;
    for (const Counting& counting : membership.session->countings) {
      if (counting.view < membership.first_view || counting.view >= membership.end_view) {
        continue;
      }
      counted[counting.declaration] = true;
      findings_.looked_at(Check::kMembership);
      const Declaration& declaration = evidence_.stream.declarations[counting.declaration];
      const Duration allowed = limit(membership) + counting.round_trip;
      const TrueTime lost = std::min(membership.session->died, cut_off_since(membership, allowed, kForever));
      if (declaration.at - lost > allowed) {
        findings_.add(Rule::kLostRelay, declaration.at,
                      "a declaration counts {} though its relay {} was lost {} ms before", subject_.name,
                      raw(membership.session->relay), whole_ms(declaration.at - lost));
      }
      if (subject_.keeps_records()) {
        judge_holdings(membership, declaration, allowed);
        if (!std::exchange(key_judged, true)) {
          judge_return(membership, declaration.at, allowed);
        }
      }
    }
  }

 private:
  [[nodiscard]] Duration limit(const Membership& membership) const {
    return kMaxTrail + evidence_.world.round_trip(subject_.note(), membership.session->relay) +
           evidence_.clock_error;
  }

  // A change of parent or encoder drops nobody if the relay is heard again in time.
  [[nodiscard]] TrueTime ended_unheard(const Membership& membership) const {
    const Session& session = *membership.session;
    const TrueTime last_heard = std::max(session.heard.until, session.attached);
    return session.heard_again - last_heard <= limit(membership) ? kForever : session.ended;
  }

  // The start of the first fault between its promotion and `until` that kept its relay from the encoder for
  // over `allowed`.
  [[nodiscard]] TrueTime cut_off_since(const Membership& membership, Duration allowed, TrueTime until) const {
    TrueTime since = kForever;
    for (const Block& block : evidence_.fleet.report_blocks_of(membership.session->relay)) {
      if (cuts_off(block) && length(block.span) > allowed &&
          block.span.until - allowed > membership.span.from &&
          block.span.from - evidence_.clock_error <= until) {
        since = std::min(since, std::max(block.span.from, membership.span.from));
      }
    }
    return since;
  }

  static bool was_handed_over(const Membership& membership, const Trace& trace) {
    return std::ranges::any_of(trace.steps, [&](const Step& step) {
      return step.kind == EventKind::kHandedOver && step.at >= membership.span.from &&
             step.at <= membership.span.until + kSameMoment;
    });
  }

  void judge_holdings(const Membership& membership, const Declaration& declaration, Duration allowed) {
    const std::vector<Frame>& frames = evidence_.stream.frames;
    const TrueTime by = declaration.at + evidence_.clock_error;
    if (!holdings_.confirmed(declaration.frame, {-kForever, by})) {
      findings_.add(Rule::kNotCommon, declaration.at,
                    "frame {} was declared common, but {}, a member at relay {}, had not confirmed it",
                    frames[declaration.frame].id, subject_.name, raw(membership.session->relay));
    }
    const FrameIndex newest = holdings_.newest_by(by);
    const FrameIndex next = newest == kNoFrame ? 0 : frames[newest].next;
    if (next < frames.size() && frames[next].made <= declaration.at &&
        declaration.at - frames[next].captured > allowed) {
      findings_.add(Rule::kTrailing, declaration.at,
                    "a declaration counts {} at relay {}, which trails by {} ms", subject_.name,
                    raw(membership.session->relay), whole_ms(declaration.at - frames[next].captured));
    }
  }

  // A session ends one lease after the fault, and a key from within that lease is a key after the fault.
  void judge_return(const Membership& membership, TrueTime first_counted, Duration allowed) {
    for (const Drop& drop : drops_) {
      const TrueTime since = std::max(drop.membership->span.from - evidence_.clock_error, drop.at - allowed);
      if (drop.membership != &membership && membership.span.from > since &&
          !holdings_.confirmed_key({since + 1us, first_counted + evidence_.clock_error})) {
        findings_.add(Rule::kNoKey, first_counted,
                      "{} was dropped with relay {}, and counts again at relay {} without a key frame",
                      subject_.name, raw(drop.membership->session->relay), raw(membership.session->relay));
        return;
      }
    }
  }

  const Evidence& evidence_;
  const Subject& subject_;
  const Holdings& holdings_;
  Findings& findings_;
  std::vector<Drop> drops_;
};

// A spare keeps the pictures coming through a fault on the path that counts the viewer. The 5 s start again
// when such a fault begins, and do not run while the viewer's pictures still come from behind it.
SpanSet counting_upsets(const Watch& watch) {
  std::vector<TimeSpan> upsets;
  for (const Membership* membership : watch.memberships) {
    const RelayId relay = membership->session->relay;
    std::vector<Block> blocks = watch.partitions_from(relay);
    // Through a shorter one, a viewer that a spare feeds must stay a member.
    std::erase_if(blocks, [](const Block& block) { return length(block.span) < kLease; });
    std::ranges::copy(watch.evidence.fleet.report_blocks_of(relay), std::back_inserter(blocks));
    for (const Block& block : blocks) {
      if (!meets(block.span, {membership->span.from, membership->span.until + kSameMoment})) {
        continue;
      }
      upsets.push_back({block.span.from - kSameMoment, block.span.from + 1us});
      for (std::size_t index = watch.gap_at(block.span.from);
           index < watch.gaps.size() && watch.gaps[index].span.from < block.span.until; ++index) {
        if (watch.evidence.numbering.id_of(watch.pictures[index].relay) == relay) {
          upsets.push_back(watch.gaps[index].span);
        }
      }
    }
  }
  return SpanSet(std::move(upsets));
}

void judge_settled_span(const Watch& watch, TimeSpan settled, const std::vector<bool>& counted,
                        Findings& findings) {
  const Duration error = watch.evidence.clock_error;
  settled = {settled.from + error, settled.until - error};
  if (settled.from >= settled.until) {
    return;
  }
  findings.looked_at(Check::kMembership);
  if (const std::vector<TimeSpan> holes = watch.member.holes(settled); !holes.empty()) {
    findings.add(Rule::kLeftOut, holes.front().from,
                 "{} had been displaying and unblocked for 5 s, but was no member for {} ms",
                 watch.subject.name, whole_ms(length(holes.front())));
    return;
  }
  const std::vector<Declaration>& declarations = watch.evidence.stream.declarations;
  TrueTime left_out = kForever;
  for (auto declaration = std::ranges::lower_bound(declarations, settled.from, {}, &Declaration::at);
       declaration != declarations.end() && declaration->at <= settled.until; ++declaration) {
    left_out = counted[declaration - declarations.begin()] ? kForever : std::min(left_out, declaration->at);
    if (declaration->at - left_out > kMaxLeftOut) {
      findings.add(Rule::kLeftOut, left_out,
                   "{} is a member at its relay, but no declaration counted it for over {} ms",
                   watch.subject.name, whole_ms(kMaxLeftOut));
      return;
    }
  }
}

}  // namespace

void judge_countings(const Evidence& evidence, const Subject& subject, const Life& life,
                     const Holdings& holdings, std::vector<bool>& counted, Findings& findings) {
  CountingJudge judge(evidence, subject, life, holdings, findings);
  for (const Trace* trace : life.at_relays) {
    for (const Membership& membership : trace->memberships) {
      judge.judge(membership, counted);
    }
  }
}

void judge_settled_membership(const Watch& watch, const std::vector<bool>& counted, Findings& findings) {
  const SpanSet upset = counting_upsets(watch);
  TimeSpan steady{kForever, -kForever};
  for (const Gap& gap : watch.gaps) {
    if (gap.is_touched || upset.inside(gap.span) > Duration{} || length(gap.span) > kMaxNetGap) {
      judge_settled_span(watch, {steady.from + kSettled, steady.until}, counted, findings);
      steady = {kForever, -kForever};
    } else {
      steady = {std::min(steady.from, gap.span.from), gap.span.until};
    }
  }
  judge_settled_span(watch, {steady.from + kSettled, steady.until}, counted, findings);
}

}  // namespace holdfast::check
