#include "core/encoder/leadership/spine_fetcher.h"

#include "core/base/saturating.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kStalledFetch = 150ms;
// More than two steps of the spine.
constexpr Duration kFarBehind = 1s;
constexpr Duration kReadyWithin = 4500ms;
// By then the pace of a replay is known, and there is still time to get a key instead.
constexpr Duration kReplayTrial = kReadyWithin / 3;

}  // namespace

SpineFetcher::SpineFetcher(Instant now, const EncoderConfig& config, Random random, const Roster& roster,
                           FrameCache& cache, Replica& replica, Source& source, ServerPort& port)
    : config_(config),
      random_(random),
      roster_(roster),
      cache_(cache),
      replica_(replica),
      source_(source),
      upward_(port, unrecorded_),
      progressed_at_(now),
      replaying_since_(now) {}

bool SpineFetcher::on_message(Instant now, const Address& from, const Envelope& envelope) {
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

void SpineFetcher::on_beacon(Instant now, const wire::Beacon& beacon) {
  const wire::StreamStatus& news = beacon.stream_status;
  if (!feed_->on_beacon(now, beacon) || news.run.epoch != cache_.epoch()) return;
  // The reading has come from the leader through that relay, and `from_root` is that way there and back.
  const Duration beat_age = beacon.place.beat_age + beacon.place.from_root / 2;
  // One that waited in a queue, as while this process stood still, tells of the past.
  if (news.played != Duration{} && may_be_one_input(news.input_mark, config_.input_mark) &&
      feed_->stamp(now) - beacon.echo <= kCutOffAfter)
    source_.keep_step(now - beat_age, news.played);
  if (beacon.place.starved) return;
  // The relay's own clock may still go by the shorter way from the last leader.
  if (!std::exchange(knows_way_round_, true)) clock_ = {};
  clock_.observe(now, news.beat + beat_age);
}

// Terms do not compare across epochs, and the highest may be one that has died. So it goes by which leader a
// relay heard last.
void SpineFetcher::choose_run() {
  Run run;
  Instant heard_at = kLongAgo;
  for (const Child* child : roster_.present()) {
    if (child->progress()->run == Run{}) continue;
    const Instant at = child->progress_at() - child->progress()->silence;
    if (at > std::exchange(heard_at, std::max(heard_at, at))) run = child->progress()->run;
  }
  sight_ = {.newest = {.run = run}};
  if (run == Run{} || (run.epoch == cache_.epoch() && run.term >= term_of(cache_.newest()))) return;
  cache_ = FrameCache(run.epoch);
  replica_.forget();
  clock_ = {};
  knows_way_round_ = false;
  feed_.reset();
}

void SpineFetcher::look(Instant now) {
  std::erase_if(failed_at_, [&](const auto& each) { return !roster_.hears(each.first); });
  choose_run();
  for (const Child* child : roster_.present()) {
    const wire::Progress& its = *child->progress();
    sight_.relays += its.relays;
    sight_.recent_audience = std::max(sight_.recent_audience, its.recent_audience);
    if (its.run.epoch != cache_.epoch() || its.run == Run{}) continue;
    sight_.highest_term = std::max(sight_.highest_term, its.run.term);
    if (its.run.term > sight_.newest.run.term) continue;
    if (its.newest_captured > sight_.newest.newest_captured) {
      sight_.newest.newest_captured = its.newest_captured;
      sight_.newest.newest_stamp = its.newest_stamp;
      sight_.shown_until = newest_captured_at(*child);
    }
    if (its.newest_spine > sight_.newest.newest_spine) {
      sight_.newest.newest_spine = its.newest_spine;
      sight_.newest.spine_captured = its.spine_captured;
    }
    // Until a beacon tells, the reading's way from the leader is taken to be as long as its way here.
    const Duration way_round =
        child->path().is_measured() && !knows_way_round_ ? child->path().least_round_trip() : Duration{};
    clock_.observe(child->progress_at(), its.source_now + way_round);
    if (its.newest_spine > replica_.position()) sight_.ahead += its.relays;
    if (child->attach().relay == feeder_) sight_.fed_from = start_at(*child);
    if (sight_.donor == nullptr || donor_rank(now, *child) > donor_rank(now, *sight_.donor))
      sight_.donor = child;
  }
  if (sight_.newest.newest_stamp)
    source_.note_shown(sight_.shown_until, sight_.newest.newest_stamp, /*is_standby=*/true);
}

FrameId SpineFetcher::start_at(const Child& child) const {
  return std::max(replica_.position(), child.progress()->entry());
}

bool SpineFetcher::leads_on(const Child& child) const {
  return child.progress()->chain_from <= start_at(child);
}

// A relay may have the frames and yet not give them, as when it drains. So those that fail take turns.
SpineFetcher::DonorRank SpineFetcher::donor_rank(Instant now, const Child& child) const {
  const FrameId newest = child.progress()->newest_spine;
  const auto failed = failed_at_.find(child.attach().relay);
  return {leads_on(child),
          newest > replica_.position(),
          failed == failed_at_.end() ? Duration::max() : now - failed->second,
          start_at(child),
          newest,
          -child.path().least_round_trip()};
}

void SpineFetcher::drop_feed(Instant now) {
  failed_at_[feeder_] = now;
  feed_.reset();
}

// It keeps its relay until another has frames that do not come, or a checkpoint that saves a replay.
void SpineFetcher::fetch(Instant now) {
  const Child* donor = sight_.donor;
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
  if (feed_ && donor != nullptr && sight_.fed_from != FrameId{} &&
      donor->progress()->checkpoint > sight_.fed_from) {
    feed_->close(now);
    feed_.reset();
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
  feed_->poll(now, {.key = (is_stalled && is_hopeless) || is_replay_too_slow(now)},
              {.run = {cache_.epoch()},
               .newest_key = cache_.newest_key_id(),
               .newest_spine = replica_.position(),
               .checkpoint = cache_.checkpoint_id()});
}

bool SpineFetcher::is_replay_too_slow(Instant now) const {
  const Duration spent = now - replaying_since_;
  if (spent < kReplayTrial) return false;
  const wire::Progress& donor = *sight_.donor->progress();
  const std::int64_t done = minus_or_zero(capture_of(replica_.position()), capture_of(donor.entry()));
  const std::int64_t whole = minus_or_zero(capture_of(donor.newest_spine), capture_of(donor.entry()));
  return spent * whole > kReadyWithin * done;
}

// A few relays may be a frame ahead. Their viewers still hold the one before it.
bool SpineFetcher::is_ready() const {
  return replica_.picture() && 2 * sight_.ahead < sight_.relays;
}

// Most relays may have been cut off for seconds, and the viewers are then all at the few that were not.
bool SpineFetcher::is_up_to_date() const {
  return is_ready() && (sight_.newest.spine_captured - replica_.picture()->captured <= kFarBehind ||
                        sight_.donor == nullptr || !leads_on(*sight_.donor));
}

Inheritance SpineFetcher::hand_over(Instant now) {
  if (feed_) feed_->close(now);
  if (cache_.epoch() == Epoch{})
    return {.term = next_term(kFirstSourceTime, {}, config_.index, config_.generation)};
  const SourceTime source_now = std::max(clock_.at(now), cache_.newest_captured() + 1ms);
  const bool is_ahead = cache_.newest() > sight_.newest.newest_spine;
  return {.term = next_term(source_now, std::max(sight_.highest_term, term_of(cache_.newest())),
                            config_.index, config_.generation),
          .source_now = source_now,
          .picture = is_ready() ? replica_.picture() : std::nullopt,
          .picture_checksum = replica_.checksum(),
          .newest_known = is_ahead ? cache_.newest() : sight_.newest.newest_spine,
          .newest_captured = is_ahead ? cache_.newest_captured() : sight_.newest.spine_captured,
          .sent_until = std::max(sight_.newest.newest_captured, cache_.newest_captured()),
          .shown = sight_.newest.newest_stamp,
          .recent_audience = sight_.recent_audience};
}

}  // namespace holdfast::inline core
