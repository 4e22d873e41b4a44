#include "core/relay/delivery/catch_up.h"

#include <utility>

#include "core/fleet/key_vote.h"

namespace holdfast::inline core {
namespace {

using wire::kAlwaysReplayed;
using wire::kOldestKey;

constexpr Duration kAgingKey = 2200ms;
constexpr Duration kJammedRoundTrip = 1s;
// No replay begins further back, so its picture would stay for ever.
constexpr Duration kOldestStandInKey = 20s;

// An old key stands in if the next would miss the viewer's deadline, or be slower even so.
bool stands_in(const FeedView& view, RecoveryCase known) {
  known.may_use_cached_key = known.may_use_next_key = true;
  if (known.key_wait + sending_time(known) > view.gate.report().time_left) return true;
  // A leader with no quorum is likely to yield, so a joiner does better to be refused and go elsewhere.
  return !view.stream.stream_status.lacks_quorum &&
         time_to_live(known, Remedy::kCachedKey) < time_to_live(known, Remedy::kNextKey);
}

// Each spine step waits a round trip at the gate. Where that alone takes most of a step, no replay gains
// ground, and only a key brings the picture back to its sound.
bool is_outrun(const FeedView& view) {
  const Path& path = view.sender.path();
  return path.is_measured() && path.least_round_trip_ever() > view.spine_period() * 3 / 4;
}

// Each picture gives a viewer 4 s until the next is due, and one that is dark has at most 3.25.
bool is_showing(const FeedView& view) {
  return view.gate.report().time_left - view.sender.path().round_trip() > 3500ms;
}

// The answers that waited in it come together, and only the next few will show how quick a replay is.
bool has_jam_just_ended(const Path& path) {
  return path.round_trip() > kJammedRoundTrip &&
         path.least_round_trip() + path.queue() < path.round_trip() / 2;
}

// Its spine loses ground with every step, and its link has room for every key. Each key then starts a run of
// steps, and the runs overlap, so that together they bring a viewer who watches late every frame.
bool is_only_outrun(const FeedView& view, const RecoveryCase& known) {
  return is_outrun(view) && view.gate.report().settled && replay_load(known) >= 1 &&
         known.cached_key.bytes < known.bytes_per_second * to_seconds(kKeySpacing) / 2;
}

}  // namespace

void CatchUp::plan(const FeedView& view, bool can_replay) {
  // The viewer gives its seat up on that word, so a key that began now would be wasted.
  if (wants_.impossible_key && view.stream.stream_status.keys_blocked) return;
  wants_ = {};
  if (std::exchange(position_, view.position) != view.position) stepped_at_ = view.now;
  recover(view, can_replay);
  earn_membership(view, can_replay);
}

void CatchUp::give_up() {
  wants_ = {};
  keys_.abandon();
}

void CatchUp::recover(const FeedView& view, bool can_replay) {
  const FrameCache& cache = view.stream.cache;
  const bool has_picture = view.position != FrameId{};
  const Duration behind =
      has_picture ? cache.spine_trail(view.position, cache.newest_captured()) : Duration{};
  if (has_picture && picture_key_ != FrameId{} && view.position >= picture_key_) {
    picture_key_ = {};
    // One that had to make do with an old key is still owed a new one.
    least_behind_ = is_picture_key_old_ ? Duration{} : behind;
  }
  if (has_picture) least_behind_ = std::min(least_behind_, behind);
  const std::optional<FrameId> passed_over = std::exchange(passed_over_key_, std::nullopt);
  const bool has_just_begun_key = view.now - keys_.started_at() < 300ms && picture_key_ != FrameId{};
  if (has_picture && behind == Duration{} && !has_just_begun_key) return;

  RecoveryCase known = recovery_case(view, behind, can_replay);
  wants_.faster_link =
      behind > std::max<Duration>(1500ms, view.gate.report().shift) && replay_load(known) >= 1;
  // One joiner is seldom alone, so the next key is asked for before this one is too old to use.
  wants_.new_key = has_just_begun_key && known.cached_key.age > kAgingKey;
  // A link that is too thin would only fall further behind by a key, so it makes do with those that others
  // cause.
  if (can_replay && replay_load(known) >= 1 && !is_outrun(view)) known.may_use_next_key = false;
  // Nobody waits for two keys in a row.
  if (passed_over && cache.newest_key_id() > *passed_over && known.may_use_cached_key)
    known.may_use_next_key = false;
  wants_.impossible_key = view.stream.stream_status.keys_blocked && !view.stream.is_starved(view.now) &&
                          time_to_live(known, Remedy::kReplay).value_or(Duration::max()) > kLongestReplay &&
                          known.may_use_next_key && !known.may_use_cached_key;
  if (!is_present(view)) return;
  const bool rides_keys =
      view.is_shifted() && can_replay && behind > known.round_trip && is_only_outrun(view, known);
  wants_.new_key = wants_.new_key || rides_keys;
  const bool takes_key = rides_keys && cache.newest_key_id() > view.position &&
                         keys_.may_start(view.now, KeyDelivery::Purpose::kPicture);
  switch (takes_key ? Remedy::kCachedKey : choose_remedy(known)) {
    case Remedy::kReplay:
      break;
    case Remedy::kAnchor:
      wants_.anchor = true;
      break;
    case Remedy::kCachedKey:
      if (view.gate.report().holds_key) break;
      keys_.start(view.now, cache.newest_key(), KeyDelivery::Purpose::kPicture, view.attendee, view.sender);
      picture_key_ = cache.newest_key_id();
      is_picture_key_old_ = known.cached_key.age >= kOldestKey;
      break;
    case Remedy::kNextKey:
      passed_over_key_ = cache.newest_key_id();
      wants_.new_key = true;
      break;
  }
}

RecoveryCase CatchUp::recovery_case(const FeedView& view, Duration behind, bool can_replay) const {
  const FrameCache& cache = view.stream.cache;
  const SharedFrame& key = cache.newest_key();
  const RecoveryCase::Key cached =
      key ? RecoveryCase::Key{view.source_now - key->header().captured, static_cast<double>(key->bytes())}
          : RecoveryCase::Key{.age = kOldestKey};
  // Only lost ground counts, so one that is still catching up from a key is not sent another.
  const bool is_lost = view.position == FrameId{} || (!can_replay && cache.is_abandoned(view.position));
  // Whether a replay is cut short is for the feeder to choose, and not for a spare that helps with it.
  const Duration longest_lag = is_outrun(view) ? kRootLagLimit : least_behind_ + kAlwaysReplayed;
  // That holds also for one that lacks the frames, for as long as the feeder's replay brings pictures.
  const bool has_say = view.gate.report().settled || (!can_replay && !is_showing(view));
  const bool is_owed_key = is_lost || (behind > longest_lag && has_say);
  const bool has_made_do = is_picture_key_old_ && picture_key_ == FrameId{} && view.position != FrameId{};
  const bool may_use_key =
      is_owed_key && !(can_replay && has_jam_just_ended(view.sender.path())) &&
      ((has_made_do && !keys_.is_sending()) || keys_.may_start(view.now, KeyDelivery::Purpose::kPicture));
  // An anchor saves round trips, and a queue would only grow by it.
  const bool is_queued = view.sender.path().round_trip() > 2 * view.sender.path().least_round_trip();
  const bool is_cached_key_of_use = key && key->header().id > view.position &&
                                    key->header().captured >= view.stream.stream_status.live_since &&
                                    (view.gate.report().confirmed.epoch == cache.epoch() ||
                                     term_of(key->header().id) >= view.gate.least_term(cache.epoch()));
  // A queue that has just drained is still in the average, and would make a replay look hopeless. So it
  // counts only as far as the step in hand has waited.
  const Path& path = view.sender.path();
  const Duration queue = can_replay ? std::min(path.queue(), view.now - stepped_at_) : path.queue();
  RecoveryCase known{
      .round_trip = std::min(path.round_trip(), path.least_round_trip() + queue),
      .bytes_per_second = view.sender.bytes_per_second(),
      .spine_period = view.spine_period(),
      .spine_bytes = static_cast<double>(cache.mean_spine_bytes()),
      .cached_key = cached,
      .key_wait = std::max(view.stream.stream_status.next_key_at - view.source_now, Duration{}),
      .behind = can_replay ? std::optional(behind) : std::nullopt,
      .may_use_anchor = !is_queued && view.gate.holds(cache.epoch(), view.stream.stream_status.common)};
  // A cache that is still being filled does not show yet whether the spine from its key has a hole.
  const bool is_cache_filled = cache.newest_spine() >= view.stream.stream_status.newest_spine;
  const bool is_next_key_late =
      is_lost && is_cache_filled && is_cached_key_of_use && cached.age < kOldestStandInKey &&
      key->header().id >= std::max(view.stream.stream_status.newest_key, cache.chain_from()) &&
      stands_in(view, known);
  known.may_use_cached_key =
      may_use_key && (cached.age < kOldestKey || is_next_key_late) && is_cached_key_of_use;
  known.may_use_next_key = may_use_key && !is_next_key_late;
  known.needs_key = view.attendee.needs_key();
  return known;
}

// Any key will do that the viewer is past, so its picture goes on undisturbed and the encoder makes nothing.
void CatchUp::earn_membership(const FeedView& view, bool can_replay) {
  const FrameCache& cache = view.stream.cache;
  if (!view.attendee.needs_key() || view.gate.report().holds_key || view.stream.is_cut_off(view.now)) return;
  if (view.position == FrameId{} || wants_.new_key || !is_present(view)) return;
  // Until the viewer has heard that this relay is well again, it may be leaving for another.
  if (view.sender.reached_at() <= view.stream.cut_off_at) return;
  if (view.sender.is_starting_slowly(view.now)) return;
  SharedFrame key = cache.find_key(view.gate.report().begun_key);
  if (!key) key = cache.newest_key();
  if (!key) {
    wants_.new_key = true;
  } else if (keys_.may_start(view.now, KeyDelivery::Purpose::kMembership) &&
             leaves_room_for_key(view, *key, can_replay)) {
    keys_.start(view.now, key, KeyDelivery::Purpose::kMembership, view.attendee, view.sender);
  }
}

// A replay leaves the link idle while each step waits at the gate. On a thin link a key would slow it even
// so.
bool CatchUp::leaves_room_for_key(const FeedView& view, const CutFrame& key, bool can_replay) {
  if (view.stream.cache.spine_trail(view.position, view.source_now) <= kRootLagLimit)
    return view.position >= key.header().id;
  return can_replay && view.sender.bytes_per_second() >= 2 * KeyDelivery::kMembershipRate;
}

// A viewer that does not answer may be gone, and must cause nothing. Nor is a key of use with no stream.
bool CatchUp::is_present(const FeedView& view) {
  // The hello to a spare may have waited for seconds in the jammed uplink that made the viewer send it.
  if (!view.gate.report().settled && !view.sender.path().is_measured()) return false;
  const Instant reached_at = view.sender.reached_at();
  const bool has_just_asked = reached_at == kLongAgo;
  return (has_just_asked || view.now - reached_at < 400ms + 2 * view.sender.path().round_trip()) &&
         !view.stream.is_starved(view.now) && view.stream.stream_status.source == SourceState::kLive;
}

}  // namespace holdfast::inline core
