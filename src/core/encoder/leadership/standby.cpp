#include "core/encoder/leadership/standby.h"

#include <tuple>

#include "core/base/saturating.h"
#include "core/encoder/production/producer.h"
#include "core/fleet/leadership.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kReviewInterval = 10ms;
// By then every relay that knows of a stream has found an encoder that has just started.
constexpr Duration kPresenceCheck = 300ms;
// Catching up is of use only until a key could be out instead.
constexpr Duration kLongestCatchUp = kKeySpacing - Producer::kKeyLead - 2 * kReviewInterval;
// So that of two that start together, the first is heard of before the second gives up on it.
constexpr Duration kDeference = 400ms;
constexpr Duration kStalledFetch = 150ms;
constexpr Duration kFailureMemory = 5s;
// By then the relays that the leader cannot hear are counted through others, if they can be.
constexpr Duration kFleetMemory = 2s;
// More than two steps of the spine.
constexpr Duration kFarBehind = 1s;
// By then relays tell of an encoder that was elected at the same moment.
constexpr Duration kTieBreak = 150ms;
// The most that a path reports.
constexpr double kBadLoss = 0.15;
constexpr Duration kSilenceOnBadLink = 300ms;
// A screen with no sound sends nothing while it rests. By then SRT has told that from a sender who is cut
// off.
constexpr Duration kLongestDoubt = 6s;

constexpr Duration kReadyWithin = 4500ms;
// By then the pace of a replay is known, and there is still time to get a key instead.
constexpr Duration kReplayTrial = 1500ms;

// A relay that has changed its parent may have left a session behind, which must not vote for it.
std::vector<const Child*> newest_of_each_relay(Instant now, const Children& children) {
  std::vector<const Child*> newest;
  for (const auto& child : children.list()) {  // in the order of their ids
    if (!child->is_heard(now)) continue;
    if (newest.empty() || newest.back()->attach().relay != child->attach().relay) {
      newest.push_back(child.get());
    } else if (child->progress_at() > newest.back()->progress_at()) {
      newest.back() = child.get();
    }
  }
  return newest;
}

}  // namespace

Standby::Standby(Instant now, const EncoderConfig& config, Random random, const Children& children,
                 FrameCache& cache, Replica& replica, ServerPort& port)
    : config_(config),
      random_(random),
      children_(children),
      cache_(cache),
      replica_(replica),
      upward_(port, unrecorded_),
      began_at_(now),
      progressed_at_(now),
      replaying_since_(now),
      only_fetches_(std::ranges::any_of(newest_of_each_relay(now, children),
                                        [](const Child* child) { return is_starved(*child->progress()); })) {}

bool Standby::on_message(Instant now, const Address& from, const Envelope& envelope) {
  if (!feed_) return false;
  if (!feed_->owns(envelope)) return feed_->on_answer(now, from, envelope);
  wire::dispatch<wire::Beacon>(envelope.message, [&](const auto& beacon) { on_beacon(now, beacon); });
  wire::dispatch<wire::Piece>(envelope.message, [&](const wire::Piece& piece) {
    feed_->on_piece(now, piece, assembler_, cache_);
    progressed_at_ = now;
  });
  wire::dispatch<wire::Dismissal>(envelope.message, [&](auto /*dismissal*/) { drop_feed(now); });
  return true;
}

void Standby::on_beacon(Instant now, const wire::Beacon& beacon) {
  const wire::StreamStatus& news = beacon.stream_status;
  if (!feed_->on_beacon(now, beacon) || beacon.place.starved || news.run.epoch != cache_.epoch()) return;
  // The reading has come from the leader through that relay, and `from_root` is that way there and back.
  // The relay's own clock may still go by the shorter way from the last leader.
  if (!std::exchange(knows_way_round_, true)) clock_ = {};
  clock_.observe(now, news.beat + beacon.place.beat_age + beacon.place.from_root / 2);
  // One that waited in a queue, as while this process stood still, tells of the past.
  if (news.recording == RecordingMarks{} || feed_->stamp(now) - beacon.echo > kCutOffAfter) return;
  leaders_place_ = {.recording = news.recording, .played = news.played + (news.source_now - news.beat)};
}

std::optional<Inheritance> Standby::poll(Instant now, const Inputs& inputs, bool is_source_idle) {
  std::erase_if(failed_at_, [&](const auto& each) { return now - each.second > kFailureMemory; });
  take_survey(now, inputs.own());
  if (survey_.fleet >= recent_fleet_ || now - recent_fleet_at_ > kFleetMemory) {
    recent_fleet_ = survey_.fleet;
    recent_fleet_at_ = now;
  }
  const bool has_won = is_elected() && 2 * survey_.votes() > survey_.witnesses;
  won_at_ = has_won ? std::min(won_at_, now) : kNever;
  if (survey_.witnesses > 0 || !config_.peer) {
    const bool is_leaderless = survey_.witnesses == 0 || 2 * survey_.leaderless > survey_.witnesses;
    leaderless_since_ = is_leaderless ? std::min(leaderless_since_, now) : kNever;
    only_fetches_ = only_fetches_ && is_leaderless;
  } else if (leaderless_since_ != kNever) {
    leaderless_since_ += now - polled_at_;  // with no witness, the wait stands still
  }
  polled_at_ = now;
  const bool may_lead =
      is_source_idle && !inputs.must_give_way() && !may_have_lost_source(now, inputs.heard_until());
  if (may_lead && should_lead(now, inputs.is_rival_candidate(now))) {
    if (feed_) feed_->close(now);
    return inheritance(now);
  }
  fetch(now);
  return std::nullopt;
}

Instant Standby::deadline() const {
  return std::min(polled_at_ + kReviewInterval, feed_ ? feed_->deadline() : kNever);
}

// Terms do not compare across epochs, and the highest may be one that has died. So it goes by which leader a
// relay heard last.
void Standby::choose_run(Instant now) {
  Run run;
  Instant heard_at = kLongAgo;
  for (const auto& child : children_.list()) {
    if (!child->is_heard(now) || child->progress()->run == Run{}) continue;
    const Instant at = child->progress_at() - child->progress()->silence;
    if (at > std::exchange(heard_at, std::max(heard_at, at))) run = child->progress()->run;
  }
  survey_ = {.newest = {.run = run}};
  if (run == Run{} || (run.epoch == cache_.epoch() && run.term >= term_of(cache_.newest()))) return;
  cache_ = FrameCache(run.epoch);
  replica_.forget();
  clock_ = {};
  knows_way_round_ = false;
  feed_.reset();
}

void Standby::take_survey(Instant now, wire::Input input) {
  choose_run(now);
  for (const Child* child : newest_of_each_relay(now, children_)) {
    const wire::Progress& its = *child->progress();
    survey_.heard += its.relays;
    if (is_witness(now, *child)) {
      survey_.witnesses += its.relays;
      if (needs_leader(its, input)) survey_.leaderless += its.relays;
      if (is_starved(its)) {
        survey_.starved += its.relays;
        survey_.starved_from = std::max(survey_.starved_from, child->progress_at() - its.silence);
      }
      // Behind a link that is bad from here too, a relay would do no better under this encoder.
      const bool may_blame_link =
          child->path().loss() >= kBadLoss && its.silence < kSilenceOnBadLink && input <= its.standing.input;
      if (needs_leader(its, input) && !may_blame_link) survey_.deserted += its.relays;
      if (wants_better_leader(its, input) && !may_blame_link) survey_.underfed += its.relays;
    }
    survey_.fleet = std::max<std::uint64_t>(survey_.fleet, its.fleet_relays);
    survey_.recent_audience = std::max(survey_.recent_audience, its.recent_audience);
    if (its.run.epoch != cache_.epoch() || its.run == Run{}) continue;
    survey_.highest_term = std::max(survey_.highest_term, its.run.term);
    if (its.run.term > survey_.newest.run.term) continue;
    survey_.newest.newest_captured = std::max(survey_.newest.newest_captured, its.newest_captured);
    if (its.newest_spine > survey_.newest.newest_spine) {
      survey_.newest.newest_spine = its.newest_spine;
      survey_.newest.spine_captured = its.spine_captured;
    }
    // Until a beacon tells, the reading's way from the leader is taken to be as long as its way here.
    const Duration way_round =
        child->path().is_measured() && !knows_way_round_ ? child->path().least_round_trip() : Duration{};
    clock_.observe(child->progress_at(), its.source_now + way_round);
    if (its.newest_spine > replica_.position()) survey_.ahead += its.relays;
    if (survey_.donor == nullptr || donor_rank(*child) > donor_rank(*survey_.donor)) survey_.donor = child;
  }
}

// A relay that has just come back, or this encoder's successor, has had no time to be heard of. And a relay
// that does not hear this encoder either says nothing about the other.
bool Standby::is_witness(Instant now, const Child& child) const {
  if (!config_.peer) return true;
  return std::min(child.age(now), now - began_at_) >= kPresenceCheck &&
         child.progress_at() - child.echoed_at() < child.path().least_round_trip() + kStarvedAfter;
}

bool Standby::leads_on(const Child& child) const {
  const wire::Progress& its = *child.progress();
  return its.chain_from <= std::max(replica_.position(), its.newest_key);
}

// A relay may have the frames and yet not give them, as when it drains. So those that fail take turns.
std::tuple<bool, bool, Duration, FrameId, Duration> Standby::donor_rank(const Child& child) const {
  const FrameId newest = child.progress()->newest_spine;
  const auto failed = failed_at_.find(child.attach().relay);
  return {leads_on(child), newest > replica_.position(),
          failed == failed_at_.end() ? Duration::max() : polled_at_ - failed->second, newest,
          -child.path().least_round_trip()};
}

void Standby::drop_feed(Instant now) {
  failed_at_[feeder_] = now;
  feed_.reset();
}

// It keeps its relay until another has frames that do not come.
void Standby::fetch(Instant now) {
  const Child* donor = survey_.donor;
  if (donor == nullptr || donor->progress()->newest_spine <= replica_.position()) progressed_at_ = now;
  const bool is_stalled =
      donor != nullptr && now - progressed_at_ > kStalledFetch + 2 * donor->path().round_trip();
  const bool is_hopeless = donor != nullptr && !leads_on(*donor);
  if (is_ready()) ready_at_ = now;
  // A new key would be as slow to fetch as the one that is on its way.
  const bool is_fetching_key = replica_.position() == FrameId{} && !is_stalled && !assembler_.empty();
  if (donor == nullptr || donor->progress()->newest_spine == FrameId{} || is_fetching_key || is_ready())
    replaying_since_ = now;
  if (feed_ && (now >= feed_->lease_end() || (is_stalled && !is_hopeless && !replica_.is_busy()))) {
    feed_->close(now);
    drop_feed(now);
  }
  if (!feed_ && donor != nullptr) {
    const wire::Attach attach{.nonce = random_.next(),
                              .stream = config_.stream,
                              .relay = kRoot,
                              .role = wire::ChildRole::kFollower};
    feed_.emplace(now, std::vector{donor->address()}, attach, upward_);
    feeder_ = donor->attach().relay;
    progressed_at_ = now;
  }
  if (!feed_) return;
  feed_->poll(
      now, {.key = (is_stalled && is_hopeless) || is_replay_too_slow(now)},
      {.run = {cache_.epoch()}, .newest_key = cache_.newest_key_id(), .newest_spine = replica_.position()});
}

bool Standby::is_replay_too_slow(Instant now) const {
  const Duration spent = now - replaying_since_;
  if (spent < kReplayTrial) return false;
  const wire::Progress& donor = *survey_.donor->progress();
  const std::int64_t done = minus_or_zero(capture_of(replica_.position()), capture_of(donor.newest_key));
  const std::int64_t whole = minus_or_zero(capture_of(donor.newest_spine), capture_of(donor.newest_key));
  return spent * whole > kReadyWithin * done;
}

// A few relays may be a frame ahead. Their viewers still hold the one before it.
bool Standby::is_ready() const {
  return replica_.picture() && 2 * survey_.ahead < survey_.heard;
}

// Most relays may have been cut off for seconds, and the viewers are then all at the few that were not.
bool Standby::is_up_to_date() const {
  return is_ready() && (survey_.newest.spine_captured - replica_.picture()->captured <= kFarBehind ||
                        survey_.donor == nullptr || !leads_on(*survey_.donor));
}

// A lone encoder has no rival that the other half could elect.
bool Standby::is_most_of(std::uint64_t fleet, std::uint64_t relays) const {
  return 2 * relays + (config_.peer ? 0 : 1) > fleet;
}

// A leader stops counting a relay just as that relay finds itself cut off. So those that still get its frames
// are told of a fleet without them, and a minority of them would pass for most of it.
bool Standby::is_elected() const {
  const std::uint64_t fleet = 2 * survey_.starved > survey_.votes() ? survey_.fleet : recent_fleet_;
  return is_most_of(fleet, survey_.votes()) && is_up_to_date();
}

// A split that has taken the leader and some relays may have taken the source too. Viewers that are sent even
// one frame of a later run cannot go on at the leader's relays without a key, which that side may not get.
bool Standby::may_have_lost_source(Instant now, Instant heard_until) const {
  return config_.peer && survey_.leaderless < survey_.fleet &&
         heard_until < survey_.starved_from + kBeaconInterval && now - survey_.starved_from < kLongestDoubt;
}

bool Standby::should_lead(Instant now, bool is_rival_candidate) const {
  if (won_at_ <= now - (is_rival_candidate ? config_.index * kTieBreak : Duration{})) return true;
  if (leaderless_since_ == kNever || (config_.peer && survey_.witnesses == 0)) return false;
  if (only_fetches_ && is_up_to_date()) return true;
  const Duration waited = now - leaderless_since_ - config_.index * kDeference;
  const bool is_first = survey_.heard > 0 && survey_.newest.newest_spine == FrameId{};
  // A lone encoder has nobody to defer to, however few relays reach it.
  const bool is_unopposed = is_first || (!config_.peer && is_up_to_date());
  return waited >= (is_unopposed ? kPresenceCheck : kLongestCatchUp);
}

Inheritance Standby::inheritance(Instant now) const {
  if (cache_.epoch() == Epoch{}) return {.term = next_term(Producer::kFirstSourceTime, {}, config_.index)};
  const SourceTime source_now = std::max(clock_.at(now), cache_.newest_captured() + 1ms);
  const bool is_ahead = cache_.newest() > survey_.newest.newest_spine;
  return {
      .term = next_term(source_now, std::max(survey_.highest_term, term_of(cache_.newest())), config_.index),
      .is_elected = is_elected(),
      .source_now = source_now,
      .picture = is_ready() ? replica_.picture() : std::nullopt,
      .picture_checksum = replica_.checksum(),
      .newest_known = is_ahead ? cache_.newest() : survey_.newest.newest_spine,
      .newest_captured = is_ahead ? cache_.newest_captured() : survey_.newest.spine_captured,
      .sent_until = std::max(survey_.newest.newest_captured, cache_.newest_captured()),
      .recent_audience = survey_.recent_audience};
}

}  // namespace holdfast::inline core
