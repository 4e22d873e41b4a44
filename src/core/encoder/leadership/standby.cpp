#include "core/encoder/leadership/standby.h"

#include "core/fleet/leadership.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kReviewInterval = 10ms;
// The most that a path reports.
constexpr double kBadLoss = 0.15;
constexpr Duration kSilenceOnBadLink = 300ms;
// A screen with no sound sends nothing while it rests. By then SRT has told that from a sender who is cut
// off.
constexpr Duration kLongestDoubt = 6s;

// A pool may have no host for the other slot.
bool has_peer(const EncoderConfig& config) {
  return config.peer && (*config.peer != Address{} || !config.is_replaceable);
}

}  // namespace

Standby::Standby(Instant now, const EncoderConfig& config, Random random, const Roster& roster,
                 FrameCache& cache, Replica& replica, Source& source, ServerPort& port)
    : config_(config),
      roster_(roster),
      fetcher_(now, config, random, roster, cache, replica, source, port),
      candidate_{.index = config.index,
                 .has_peer = has_peer(config),
                 .is_newcomer = config.generation > 0 || config.is_replaceable,
                 .only_fetches = std::ranges::any_of(
                     roster.present(), [](const Child* child) { return is_starved(*child->progress()); })},
      began_at_(now) {}

std::optional<Inheritance> Standby::poll(Instant now, const Inputs& inputs, bool holds_slot,
                                         bool is_source_idle, Succession succession) {
  candidate_.has_peer = has_peer(config_);
  fetcher_.look(now);
  take_survey(now, inputs.merit_if_leading(now));
  // It would make no more frames than the leader does, and the change would cost both hosts more.
  if (inputs.is_short_of_cores()) survey_.underfed = 0;
  candidate_.holds_slot = holds_slot;
  candidate_.is_source_idle = is_source_idle;
  candidate_.must_give_way = inputs.must_give_way();
  candidate_.doubts_source = may_have_lost_source(now, inputs.heard_until());
  candidate_.has_equal_rival = inputs.is_rival_candidate(now);
  candidate_.succession = succession;
  candidate_.knows_of_picture = fetcher_.knows_of_picture();
  candidate_.is_up_to_date = fetcher_.is_up_to_date();
  const Spells spells = time_spells(now);
  candidate_.only_fetches = candidate_.only_fetches && is_leaderless(survey_, candidate_).value_or(true);
  if (!leads(judge(survey_, candidate_, spells))) {
    fetcher_.fetch(now);
    return std::nullopt;
  }
  Inheritance inheritance = fetcher_.hand_over(now);
  inheritance.is_elected = inheritance.source_now && is_elected(survey_, candidate_);
  return inheritance;
}

Instant Standby::deadline() const {
  return std::min(polled_at_ + kReviewInterval, fetcher_.deadline());
}

Spells Standby::time_spells(Instant now) {
  won_at_ = has_won(survey_, candidate_) ? std::min(won_at_, now) : kNever;
  if (const std::optional<bool> is_so = is_leaderless(survey_, candidate_)) {
    leaderless_since_ = *is_so ? std::min(leaderless_since_, now) : kNever;
  } else if (leaderless_since_ != kNever) {
    leaderless_since_ += now - polled_at_;  // with no witness, the wait stands still
  }
  polled_at_ = now;
  const auto spell = [&](Instant since) {
    return since == kNever ? std::nullopt : std::optional(now - since);
  };
  return {.has_won = spell(won_at_), .is_leaderless = spell(leaderless_since_)};
}

void Standby::take_survey(Instant now, const wire::Merit& own) {
  survey_ = {.fleet = roster_.size(), .recent_fleet = roster_.recent_size()};
  starved_from_ = kLongAgo;
  for (const Child* child : roster_.present()) {
    const wire::Progress& its = *child->progress();
    survey_.heard += its.relays;
    if (!is_witness(now, *child)) continue;
    survey_.witnesses += its.relays;
    if (is_as_late(its, own)) continue;
    if (needs_leader(its, own)) survey_.leaderless += its.relays;
    if (is_starved(its)) {
      survey_.starved += its.relays;
      starved_from_ = std::max(starved_from_, child->progress_at() - its.silence);
    }
    // Behind a link that is bad from here too, a relay would do no better under this encoder.
    if (child->path().loss() >= kBadLoss && its.silence < kSilenceOnBadLink && own <= its.standing.merit)
      continue;
    if (needs_leader(its, own)) survey_.deserted += its.relays;
    if (wants_better_leader(its, own)) survey_.underfed += its.relays;
  }
}

// That relay has nothing against its leader but a lateness that this encoder shares.
bool Standby::is_as_late(const wire::Progress& relay, const wire::Merit& own) const {
  if (!candidate_.has_peer || relay.run == Run{} || own > relay.standing.merit) return false;
  const Lateness& lateness = roster_.lateness();
  return relay.silence < lateness.own_silence() &&
         (lateness.has_queued() || (is_starved(relay) && !relay.cut_off));
}

// A relay that has just come back, or this encoder's successor, has had no time to be heard of. And a relay
// that does not hear this encoder either says nothing about the other.
bool Standby::is_witness(Instant now, const Child& child) const {
  if (!candidate_.has_peer) return true;
  // One that followed this encoder until it restarted has given the other that time already.
  const wire::Progress& its = *child.progress();
  const bool was_orphaned =
      its.run != Run{} && slot_of(its.run.term) == config_.index &&
      its.run.generation == config_.generation && its.silence >= kPresenceCheck + kStarvedAfter &&
      now - child.age(now) >= began_at_ && now - child.age(now) < began_at_ + kPresenceCheck;
  return (was_orphaned || std::min(child.age(now), now - began_at_) >= kPresenceCheck) &&
         child.progress_at() - child.echoed_at() < child.path().least_round_trip() + kStarvedAfter;
}

// A split that has taken the leader and some relays may have taken the source too. Viewers that are sent even
// one frame of a later run cannot go on at the leader's relays without a key, which that side may not get.
bool Standby::may_have_lost_source(Instant now, Instant heard_until) const {
  return candidate_.has_peer && survey_.leaderless < survey_.fleet &&
         heard_until < starved_from_ + kBeaconInterval && now - starved_from_ < kLongestDoubt;
}

}  // namespace holdfast::inline core
