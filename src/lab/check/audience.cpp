#include "lab/check/audience.h"

#include "lab/check/bounds.h"
#include "lab/check/end_check.h"
#include "lab/check/key_checks.h"
#include "lab/check/masked_check.h"
#include "lab/check/member_checks.h"
#include "lab/check/timing_checks.h"

namespace holdfast::inline lab::check {

Audience::Audience(const Evidence& evidence)
    : evidence_(&evidence),
      findings_(evidence.world.run),
      turnout_(evidence.world),
      liveness_(evidence.world),
      seats_(evidence.world),
      key_has_cause_(evidence.stream.keys.size()) {}

void Audience::judge(const Subject& subject) {
  std::vector<bool> counted(evidence_->stream.declarations.size());
  std::set<TrueTime> drops;
  for (const Life& life : subject.lives) {
    const Holdings holdings(*evidence_, subject, life, findings_);
    judge_references(*evidence_, subject, life, holdings, findings_);
    judge_countings(*evidence_, subject, life, holdings, counted, drops, findings_);
    turnout_.occupancy.add(life);
  }
  if (!subject.keeps_records()) {
    ++turnout_.counts.unrecorded;
    key_has_cause_.assign(key_has_cause_.size(), true);
    return;
  }
  const Watch watch(*evidence_, subject);
  const Pace pace = measure_pace(watch);
  const std::vector<TimeSpan> owing = spells_of_owing(watch, drops);
  SpanSet entitled;
  if (subject.is_covered()) {
    judge_settled_membership(watch, owing, counted, findings_);
    judge_gaps(watch, findings_);
    liveness_.judge(watch, findings_);
    entitled = judge_keys(watch, findings_);
    judge_joins(watch, findings_);
    judge_pace(watch, pace, Check::kNoHiding, findings_);
    judge_server_faults(watch);
  } else if (!subject.lives.empty()) {
    entitled = key_need(watch);
  }
  judge_end(watch, findings_);
  count(watch, entitled);
  const DescribedViewer* described = subject.described;
  const bool is_in_real_time =
      described != nullptr && !described->lives.empty() && !described->lives.front()->modelled;
  turnout_.has_modelled |= described != nullptr && std::ranges::any_of(described->lives, &LifeNote::modelled);
  Turnout::ByLink& links = is_in_real_time ? turnout_.in_real_time : turnout_.others;
  links[subject.described == nullptr ? "undescribed" : subject.note()->link].add(watch, pace, owing);
}

// Checks 11 and 12 excuse nothing that a server does.
void Audience::judge_server_faults(const Watch& watch) {
  const World& world = evidence_->world;
  if (!world.is_described() || (!world.start->masked && world.all_server_faults.empty())) {
    return;
  }
  const Watch own = watch.with_own_blocks_only();
  seats_.judge(own);
  if (world.start->masked) {
    judge_masked(watch, own, findings_);
  }
}

void Audience::count(const Watch& watch, const SpanSet& entitled) {
  seats_.count(watch);
  turnout_.counts.asked += watch.waits.empty() ? 0 : 1;
  turnout_.counts.admitted += watch.seats.empty() ? 0 : 1;
  turnout_.counts.refused += watch.refusals.empty() ? 0 : 1;
  if (!evidence_->world.is_described()) {
    return;
  }
  const RunStartNote& start = *evidence_->world.start;
  if (!start.refusals_required && !start.refusals_optional && !watch.told_no.empty()) {
    findings_.add(Rule::kRefusals, watch.told_no.front(),
                  "{} was refused, and the scenario allows no refusal", watch.subject.name);
  }
  for (std::size_t index = 0; index < turnout_.served.size(); ++index) {
    turnout_.served[index] += is_served(watch, start.min_admitted[index].at) ? 1 : 0;
  }
  explain_keys(entitled);
}

void Audience::explain_keys(const SpanSet& owed) {
  for (std::size_t index = 0; index < key_has_cause_.size(); ++index) {
    const TrueTime made = evidence_->stream.keys[index].made;
    if (owed.inside({made - kKeyCauseLasts, made + evidence_->clock_error}) > Duration{}) {
      key_has_cause_[index] = true;
    }
  }
}

void Audience::excuse_keys(const std::set<TrueTime>& made) {
  for (std::size_t index = 0; index < key_has_cause_.size(); ++index) {
    key_has_cause_[index] = key_has_cause_[index] || made.contains(evidence_->stream.keys[index].made);
  }
}

void Audience::merge(const Audience& other) {
  findings_.merge(other.findings_);
  turnout_.merge(other.turnout_);
  seats_.merge(other.seats_);
  for (std::size_t index = 0; index < key_has_cause_.size(); ++index) {
    key_has_cause_[index] = key_has_cause_[index] || other.key_has_cause_[index];
  }
}

void Audience::conclude(Findings& findings) const {
  findings.merge(findings_);
  if (!evidence_->world.is_described()) {
    return;
  }
  liveness_.judge_leaders(*evidence_, findings);
  if (evidence_->world.start->masked) {
    judge_shared_keys(evidence_->stream, findings);
  }
  for (std::size_t index = 0; index < key_has_cause_.size(); ++index) {
    if (const Key& key = evidence_->stream.keys[index]; !key.starts_run && !key_has_cause_[index]) {
      findings.add(Rule::kKeyCaused, key.made,
                   "a key frame was made though nobody was joining or returning from a long block");
    }
  }
}

}  // namespace holdfast::inline lab::check
