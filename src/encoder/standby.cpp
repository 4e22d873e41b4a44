#include "encoder/standby.h"

#include <tuple>

#include "encoder/producer.h"
#include "fleet/timing.h"

namespace holdfast {
namespace {

constexpr Duration kReviewInterval = 10ms;
// By then every relay that knows of a stream has found an encoder that has just started.
constexpr Duration kRollCall = 300ms;
// Catching up is of use only until a key could be out instead.
constexpr Duration kLongestCatchUp = kKeySpacing - Producer::kKeyLead - 2 * kReviewInterval;
// So that of two that start together, the first is heard of before the second gives up on it.
constexpr Duration kDeference = 400ms;
constexpr Duration kStalledFetch = 150ms;

// A stream that has a leader comes before any that has none.
bool is_behind(const wire::Progress& left, const wire::Progress& right) {
  const auto rank = [](const wire::Progress& each) {
    return std::tuple(!each.starved, each.epoch != Epoch{}, each.term, each.newest_spine);
  };
  return rank(left) < rank(right);
}

bool is_heard(Instant now, const Child& child) {
  return child.progress() && child.is_responsive(now);
}

}  // namespace

Standby::Standby(Instant now, const EncoderConfig& config, Random random, const Children& children,
                 FrameCache& cache, const Replica& replica, ServerPort& port)
    : config_(config),
      random_(random),
      children_(children),
      cache_(cache),
      replica_(replica),
      upward_(port, unrecorded_),
      began_at_(now),
      progressed_at_(now),
      deadline_(now) {}

bool Standby::on_message(Instant now, const Address& from, const Envelope& envelope) {
  if (!feed_) return false;
  if (!feed_->owns(envelope)) return feed_->on_answer(now, from, envelope);
  wire::dispatch<wire::Beacon>(envelope.message, [&](const auto& beacon) { feed_->on_beacon(now, beacon); });
  wire::dispatch<wire::Piece>(envelope.message, [&](const wire::Piece& piece) {
    feed_->on_piece(now, piece, assembler_, cache_);
    progressed_at_ = now;
  });
  wire::dispatch<wire::Dismissal>(envelope.message, [&](auto /*dismissal*/) { feed_.reset(); });
  return true;
}

std::optional<Inheritance> Standby::poll(Instant now, bool has_input, bool may_lead) {
  take_survey(now, has_input);
  if (survey_.witnesses > 0 || !config_.peer) {
    const bool is_leaderless = survey_.witnesses == 0 || 2 * survey_.leaderless > survey_.witnesses;
    leaderless_since_ = is_leaderless ? std::min(leaderless_since_, now) : kNever;
  } else if (leaderless_since_ != kNever) {
    leaderless_since_ += now - polled_at_;  // with no witness, the wait stands still
  }
  polled_at_ = now;
  if (may_lead && should_lead(now)) {
    if (feed_) feed_->close(now);
    return inheritance(now);
  }
  fetch(now);
  deadline_ = std::min(now + kReviewInterval, feed_ ? feed_->deadline() : kNever);
  return std::nullopt;
}

void Standby::take_survey(Instant now, bool has_input) {
  survey_ = {.newest = {.starved = true}};
  for (const auto& child : children_.list()) {
    if (is_heard(now, *child)) survey_.newest = std::max(survey_.newest, *child->progress(), is_behind);
  }
  if (survey_.newest.epoch != Epoch{} && survey_.newest.epoch != cache_.epoch()) {
    cache_ = FrameCache(survey_.newest.epoch);
    clock_ = {};
    highest_term_ = {};
    feed_.reset();
  }
  for (const auto& child : children_.list()) {
    if (!is_heard(now, *child)) continue;
    const wire::Progress& its = *child->progress();
    survey_.heard += its.relays;
    if (is_witness(now, *child)) {
      survey_.witnesses += its.relays;
      if (its.starved || its.cut_off || (has_input && !its.has_input)) survey_.leaderless += its.relays;
    }
    survey_.fleet = std::max<std::uint64_t>(survey_.fleet, its.fleet_relays);
    survey_.recent_audience = std::max(survey_.recent_audience, its.recent_audience);
    if (its.epoch != cache_.epoch() || its.epoch == Epoch{}) continue;
    highest_term_ = std::max(highest_term_, its.term);
    clock_.observe(child->progress_at(), its.source_now);
    if (its.newest_spine > replica_.position()) survey_.ahead += its.relays;
    if (survey_.donor == nullptr || donor_rank(*child) > donor_rank(*survey_.donor))
      survey_.donor = child.get();
  }
}

// A relay that has just come back, or this encoder's successor, has had no time to be heard of. And a relay
// that does not hear this encoder either says nothing about the other.
bool Standby::is_witness(Instant now, const Child& child) const {
  if (!config_.peer) return true;
  return std::min(child.age(now), now - began_at_) >= kRollCall &&
         child.progress_at() - child.echoed_at() < child.path().least_round_trip() + kStarvedAfter;
}

bool Standby::leads_on(const Child& child) const {
  const wire::Progress& its = *child.progress();
  return its.chain_from <= std::max(replica_.position(), its.newest_key);
}

std::tuple<bool, FrameId, Duration> Standby::donor_rank(const Child& child) const {
  return {leads_on(child), child.progress()->newest_spine, -child.path().least_round_trip()};
}

// It keeps its relay until another has frames that do not come.
void Standby::fetch(Instant now) {
  const Child* donor = survey_.donor;
  if (donor == nullptr || donor->progress()->newest_spine <= replica_.position()) progressed_at_ = now;
  const bool is_stalled =
      donor != nullptr && now - progressed_at_ > kStalledFetch + 2 * donor->path().round_trip();
  const bool is_hopeless = donor != nullptr && !leads_on(*donor);
  if (feed_ && (now >= feed_->lease_end() || (is_stalled && !is_hopeless && !replica_.is_busy()))) {
    feed_->close(now);
    feed_.reset();
  }
  if (!feed_ && donor != nullptr) {
    const wire::Attach attach{.nonce = random_.next(),
                              .stream = config_.stream,
                              .relay = kRoot,
                              .role = wire::ChildRole::kFollower};
    feed_.emplace(now, std::vector{donor->address()}, attach, upward_);
    progressed_at_ = now;
  }
  if (!feed_) return;
  feed_->poll(
      now, {.key = is_stalled && is_hopeless},
      {.epoch = cache_.epoch(), .newest_key = cache_.newest_key_id(), .newest_spine = replica_.position()});
}

// A few relays may be a frame ahead. Their viewers still hold the one before it.
bool Standby::is_ready() const {
  return replica_.picture() && 2 * survey_.ahead < survey_.heard;
}

bool Standby::should_lead(Instant now) const {
  if (leaderless_since_ == kNever || (config_.peer && survey_.witnesses == 0)) return false;
  const Duration waited = now - leaderless_since_ - config_.index * kDeference;
  const bool is_first = survey_.heard > 0 && survey_.newest.newest_spine == FrameId{} && waited >= kRollCall;
  return (2 * survey_.leaderless > survey_.fleet && is_ready()) || is_first || waited >= kLongestCatchUp;
}

// The two encoders take even and odd terms, so that they never share one.
Inheritance Standby::inheritance(Instant now) const {
  if (cache_.epoch() == Epoch{}) return {.term = Term{config_.index}};
  const std::uint32_t next = raw(std::max(highest_term_, term_of(cache_.newest()))) + 1;
  const bool is_ahead = cache_.newest() > survey_.newest.newest_spine;
  return {.term = Term{next + (next + config_.index) % 2},
          .source_now = std::max(clock_.at(now), cache_.newest_captured() + 1ms),
          .picture = is_ready() ? replica_.picture() : std::nullopt,
          .picture_checksum = replica_.checksum(),
          .newest_known = is_ahead ? cache_.newest() : survey_.newest.newest_spine,
          .newest_captured = is_ahead ? cache_.newest_captured() : survey_.newest.spine_captured,
          .recent_audience = survey_.recent_audience};
}

bool is_deposed(Instant now, const Children& children, Epoch epoch, Term term) {
  return std::ranges::any_of(children.list(), [&](const auto& child) {
    if (!child->progress() || child->progress()->epoch == Epoch{}) return false;
    const wire::Progress& its = *child->progress();
    if (its.epoch == epoch) return its.term > term;
    return is_heard(now, *child) && !its.starved && std::pair(its.term, its.epoch) > std::pair(term, epoch);
  });
}

}  // namespace holdfast
