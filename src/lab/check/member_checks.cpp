#include "lab/check/member_checks.h"

#include <utility>

#include "lab/check/bounds.h"
#include "lab/check/losses.h"

namespace holdfast::inline lab::check {
namespace {

// A member lost together with its relay.
struct Drop {
  const Membership* membership = nullptr;
  TrueTime at{};
};

bool cuts_off(const Block& block) {
  const FaultKind kind = block.fault->kind;
  return kind == FaultKind::kKill || pauses(*block.fault) || kind == FaultKind::kPartition;
}

class CountingJudge {
 public:
  CountingJudge(const Evidence& evidence, const Subject& subject, const Life& life, const Holdings& holdings,
                Findings& findings)
      : evidence_(evidence), subject_(subject), life_(life), holdings_(holdings), findings_(findings) {
    for (const Trace* trace : life.at_relays) {
      for (const Membership& membership : trace->memberships) {
        const TrueTime lost = lost_since(membership, *trace);
        // A relay that is cut off can still let a viewer go in good order, before its lease is out.
        const bool left_in_time =
            membership.end_view != Membership::kNoView && membership.span.until - lost < kLease;
        if (lost != kForever && !is_member_elsewhere(life, *trace, lost) &&
            !(left_in_time && is_member_elsewhere(life, *trace, membership.span.until))) {
          drops_.push_back({&membership, lost});
        }
      }
    }
  }

  void judge(const Membership& membership, std::vector<bool>& counted) {
    bool key_judged = false;
    for (const Counting& counting : membership.session->countings) {
      if (!counting.counts(membership)) {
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
          judge_return(membership, declaration.at);
        }
      }
    }
  }

  [[nodiscard]] const std::vector<Drop>& drops() const { return drops_; }

 private:
  [[nodiscard]] Duration limit(const Membership& membership) const {
    return kMaxTrail + evidence_.world.round_trip(subject_.note(), membership.session->relay) +
           evidence_.clock_error;
  }

  // When the loss of its relay began, if that ended the membership. A change of parent or encoder drops
  // nobody whose relay is heard again in time.
  [[nodiscard]] TrueTime lost_since(const Membership& membership, const Trace& trace) const {
    const Session& session = *membership.session;
    const Duration allowed =
        kMaxTrail + evidence_.world.round_trip(kRoot, session.relay) + evidence_.clock_error;
    TrueTime since = cut_off_since(membership, allowed, membership.span.until);
    const TrueTime last_heard = std::max(session.heard.until, session.attached);
    // A relay demotes its members and ends their session in any order.
    if (session.heard_again - last_heard > allowed && session.ended != kForever &&
        session.ended <= membership.span.until + kSameMoment && !had_left(membership) &&
        !is_drained(membership, trace)) {
      since =
          std::min(since, session.died <= session.ended ? session.died : std::min(last_heard, session.ended));
      for (const Block& block : evidence_.fleet.report_blocks_of(session.relay)) {
        if (cuts_off(block) && meets(block.span, {session.ended - kSameMoment, session.ended})) {
          since = std::min(since, std::max(block.span.from, membership.span.from));
        }
      }
    }
    return since;
  }

  // The parent had heard a view without it while the session still lived, so it was not there to be dropped.
  [[nodiscard]] bool had_left(const Membership& membership) const {
    const Session& session = *membership.session;
    return std::ranges::any_of(session.reports, [&](const auto& entry) {
      return entry.second.view_of(membership.section) >= membership.end_view &&
             entry.second.heard < session.ended + evidence_.clock_error;
    });
  }

  static bool is_member_elsewhere(const Life& life, const Trace& here, TrueTime at) {
    return std::ranges::any_of(life.at_relays, [&](const Trace* trace) {
      return trace != &here && std::ranges::any_of(trace->memberships, [&](const Membership& other) {
               return other.span.from <= at && at < other.span.until;
             });
    });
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

  // A relay that stops with no fault on it has drained. Only its own record tells that in a run with no
  // notes.
  [[nodiscard]] bool is_drained(const Membership& membership, const Trace& trace) const {
    const Session& session = *membership.session;
    if (!evidence_.world.is_described()) {
      return std::ranges::any_of(trace.steps, [&](const Step& step) {
        return step.kind == EventKind::kHandedOver && step.at >= membership.span.from &&
               step.at <= membership.span.until + kSameMoment;
      });
    }
    const Duration error = evidence_.clock_error;
    return session.died - session.ended < kLease &&
           std::ranges::none_of(
               evidence_.world.faults_of(session.relay),
               [&](const FaultNote* fault) {
                 return meets(span_of(*fault), {session.ended - error, session.died + kSameMoment + error});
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

  // It confirmed a key within that time, and by then had been sent as many bytes of it within that time too.
  [[nodiscard]] bool has_earned_key(TimeSpan within) const {
    return std::ranges::any_of(holdings_.confirmed_keys(), [&](const Step& key) {
      const Frame& frame = evidence_.stream.frames[key.frame];
      return within.from <= key.at && key.at <= within.until &&
             bytes_sent(key, {within.from, key.at + evidence_.clock_error}) >=
                 (key.frame_kind == FrameKind::kJoinKey ? frame.join_key_bytes : frame.bytes);
    });
  }

  [[nodiscard]] std::uint64_t bytes_sent(const Step& key, TimeSpan within) const {
    std::uint64_t bytes = 0;
    for (const Trace* trace : life_.at_relays) {
      for (const KeyBurst& burst : trace->key_bursts) {
        if (burst.frame == key.frame && burst.kind == key.frame_kind && within.from <= burst.at &&
            burst.at <= within.until) {
          bytes += burst.bytes;
        }
      }
    }
    return bytes;
  }

  void judge_return(const Membership& membership, TrueTime first_counted) {
    for (const Drop& drop : drops_) {
      const TrueTime since = drop.at - evidence_.clock_error;
      if (drop.membership != &membership && membership.span.from > drop.at + evidence_.clock_error &&
          !has_earned_key({since + 1us, first_counted + evidence_.clock_error})) {
        findings_.add(Rule::kNoKey, first_counted,
                      "{} was dropped with relay {}, and counts again at relay {} without a key frame that "
                      "was sent whole since",
                      subject_.name, raw(drop.membership->session->relay), raw(membership.session->relay));
        return;
      }
    }
  }

  const Evidence& evidence_;
  const Subject& subject_;
  const Life& life_;
  const Holdings& holdings_;
  Findings& findings_;
  std::vector<Drop> drops_;
};

// A spare keeps the pictures coming through the loss of the relay that counts the viewer, which then needs a
// key. The 5 s start again after such a loss.
SpanSet counting_upsets(const Watch& watch) {
  std::vector<TimeSpan> upsets = counting_losses(watch, LostTo::kEncoder);
  for (TimeSpan& upset : upsets) {
    upset.from -= kSameMoment;
  }
  return SpanSet(std::move(upsets));
}

// While two encoders lead, each counts only its own viewers.
bool is_watching_run(const Watch& watch, const Declaration& declaration) {
  const Stream& stream = watch.evidence.stream;
  const std::size_t index = std::min(watch.gap_at(declaration.at), watch.pictures.size() - 1);
  return stream.runs[stream.frames[watch.pictures[index].frame].run].log == declaration.log;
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
  for (auto declaration = std::ranges::lower_bound(declarations, settled.from, {}, &Declaration::at);
       declaration != declarations.end() && declaration->at <= settled.until; ++declaration) {
    if (!counted[declaration - declarations.begin()] && is_watching_run(watch, *declaration)) {
      findings.add(Rule::kLeftOut, declaration->at,
                   "{} is a member at its relay, but the declaration of frame {} left it out",
                   watch.subject.name, watch.evidence.stream.frames[declaration->frame].id);
      return;
    }
  }
}

// When `rejoin_s` runs out for a viewer that was dropped at that time.
TrueTime rejoin_due(const Watch& watch, TrueTime dropped) {
  TrueTime due = dropped + watch.evidence.world.start->rejoin;
  const SpanSet own = watch.own_blocked();
  for (const TimeSpan& block : own.spans()) {
    if (block.from < due && block.until > dropped) {
      due = block.until == kForever ? kForever : due + (block.until - std::max(block.from, dropped));
    }
  }
  return due;
}

// From when a viewer that has been steady since then must be a member.
TrueTime settles_at(const Watch& watch, const std::vector<TimeSpan>& owing, TrueTime steady_from) {
  const auto spell = std::ranges::find_if(
      owing, [&](const TimeSpan& each) { return each.from <= steady_from && steady_from < each.until; });
  if (spell == owing.end() || watch.evidence.world.start->rejoin == Duration{}) {
    return steady_from + kSettled;
  }
  const TrueTime due = rejoin_due(watch, spell->from);
  if (spell->until > due) {
    return std::max(due, steady_from);
  }
  // Its relay's first report of it may still be on its way.
  return std::max(steady_from + kSettled, std::min(due, spell->until + kLease));
}

}  // namespace

void judge_countings(const Evidence& evidence, const Subject& subject, const Life& life,
                     const Holdings& holdings, std::vector<bool>& counted, std::set<TrueTime>& drops,
                     Findings& findings) {
  CountingJudge judge(evidence, subject, life, holdings, findings);
  for (const Drop& drop : judge.drops()) {
    drops.insert(drop.at);
  }
  for (const Trace* trace : life.at_relays) {
    for (const Membership& membership : trace->memberships) {
      judge.judge(membership, counted);
    }
  }
}

std::vector<TimeSpan> spells_of_owing(const Watch& watch, const std::set<TrueTime>& drops) {
  std::vector<TimeSpan> spells;
  for (const TrueTime dropped : drops) {
    TrueTime back = kForever;
    for (const Membership* membership : watch.memberships) {
      if (membership->span.from > dropped + watch.evidence.clock_error) {
        back = std::min(back, membership->span.from);
      }
    }
    spells.push_back({dropped, back});
  }
  return spells;
}

void judge_settled_membership(const Watch& watch, const std::vector<TimeSpan>& owing,
                              const std::vector<bool>& counted, Findings& findings) {
  const SpanSet upset = counting_upsets(watch);
  TimeSpan steady{kForever, -kForever};
  for (const Gap& gap : watch.gaps) {
    if (gap.is_touched || upset.inside(gap.span) > Duration{} || length(gap.span) > kMaxNetGap) {
      judge_settled_span(watch, {settles_at(watch, owing, steady.from), steady.until}, counted, findings);
      steady = {kForever, -kForever};
    } else {
      steady = {std::min(steady.from, gap.span.from), gap.span.until};
    }
  }
  judge_settled_span(watch, {settles_at(watch, owing, steady.from), steady.until}, counted, findings);
}

}  // namespace holdfast::inline lab::check
