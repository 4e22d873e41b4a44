#include "relay/feed.h"

namespace holdfast {
namespace {

// Longer than any break after which a viewer is promised no key.
constexpr Duration kAlwaysReplayed = 3s;
constexpr Duration kLongestReplay = 2s;
// This much of the spine is about as large as a key.
constexpr Duration kFarthestReplay = 12s;
// A frame that arrived whole and was not confirmed is sent again, but not as fast as a liar could ask.
constexpr Duration kSpineRetry = 250ms;
// A key's picture is up to a spine step old when it is begun, and the next can come about 2.5 s later.
constexpr Duration kOldestKey = 2800ms;
constexpr Duration kAgingKey = 2200ms;
constexpr Duration kKeyRetry = 2s;
constexpr double kBackgroundKeyRate = 8e6 / 8;
constexpr double kUnlimitedKeyRate = 1e9;
constexpr Duration kKeyCatchUp = 5s;
constexpr Duration kSlowKeyRetry = 30s;

// By level: on a link that is falling behind, the frames that fewest others need are left out first.
constexpr std::array<Duration, kDeepestLevel + 1> kBacklogLimit{0ms, 150ms, 100ms, 70ms, 60ms};

}  // namespace

void Feed::plan(Instant now, const Stream& stream, const Gate& gate, Sender& sender) {
  const FrameId position = gate.position(stream.cache.epoch());
  const View view{.now = now,
                  .source_now = stream.clock.at(now),
                  .stream = stream,
                  .gate = gate,
                  .sender = sender,
                  .position = position,
                  .decoded = position == FrameId{} ? FrameId{} : gate.report().decoded};
  // It has frames of an encoder that this relay has not heard from yet, so all that is here is out of date.
  if (term_of(position) > term_of(stream.cache.newest())) {
    sender.cancel_if([](const Transfer& /*transfer*/) { return true; });
    key_ = nullptr;
    wants_new_key_ = wants_anchor_ = too_slow_ = false;
    return;
  }
  if (key_) finish_key(view);
  if (!stream.cache.newest_key()) passed_over_key_ = FrameId{};  // it is waiting for the run's first
  cancel_useless(view);
  const bool spine_continues = position != FrameId{} && continue_spine(view);
  add_inner_frames(view);
  consider_key(view, spine_continues);
}

void Feed::set_keyed(bool keyed) {
  keyed_ = keyed;
  // A key that was begun in an earlier session earns nothing in this one.
  if (key_) key_started_at_ = kLongAgo;
  key_ = nullptr;
}

void Feed::finish_key(const View& view) {
  const Transfer* transfer = view.sender.find(key_->tag());
  const bool is_current = key_->header().epoch == view.stream.cache.epoch();
  const bool is_delivered = transfer != nullptr && transfer->is_delivered();
  if (is_delivered && is_current && view.gate.report().keys_verified != keys_verified_before_) keyed_ = true;
  const bool is_needless = keyed_ && view.position >= key_->header().id;
  // It would be stale by the time that the viewer is back.
  const bool is_abandoned = view.now - view.sender.reached_at() > kKeyRetry;
  if (transfer == nullptr || is_delivered || !is_current || is_needless || is_abandoned) key_ = nullptr;
}

void Feed::cancel_useless(const View& view) {
  view.sender.cancel_if([&](const Transfer& transfer) {
    const FrameHeader& frame = transfer.frame().header();
    if (&transfer.frame() == key_.get()) return false;
    if (frame.kind == FrameKind::kJoinKey || frame.epoch != view.stream.cache.epoch()) return true;
    if (view.position == FrameId{} || !view.gate.is_open_to(frame) ||
        view.gate.holds(frame.epoch, frame.id)) {
      return true;
    }
    if (!frame.on_spine()) return frame.id <= view.decoded || is_expired(view, frame);
    if (transfer.is_delivered()) spine_held_until_ = view.now + kSpineRetry;
    return frame.id <= view.position || transfer.is_delivered();
  });
}

// The newest spine frame that the gate admits is the next step of a replay, or an anchor that cuts it short.
bool Feed::continue_spine(const View& view) const {
  const auto& spine = view.stream.cache.spine();
  for (auto frame = spine.rbegin(); frame != spine.rend() && (*frame)->header().id > view.position; ++frame) {
    const std::optional<Clearance> clearance = view.gate.clear(*frame);
    if (!clearance) continue;
    if (view.gate.holds((*frame)->header().epoch, (*frame)->header().id)) return true;
    const bool is_late = view.source_now - (*frame)->header().captured > 150ms;
    if (view.now >= spine_held_until_ && view.sender.find((*frame)->tag()) == nullptr) {
      view.sender.start(*clearance, is_late ? Stakes::kReplay : Stakes::kUsual);
    }
    return true;
  }
  return false;
}

void Feed::add_inner_frames(const View& view) {
  const auto& inner = view.stream.cache.inner();
  const SourceTime oldest = view.source_now - inner_life(view) - view.stream.bulletin.spine_period;
  for (auto frame = inner.rbegin(); frame != inner.rend(); ++frame) {
    const FrameHeader& header = (*frame)->header();
    if (header.id <= view.decoded || header.captured < oldest) break;
    if (view.gate.holds(header.epoch, header.id) || is_expired(view, header) ||
        view.sender.find((*frame)->tag()) != nullptr)
      continue;
    const std::optional<Clearance> clearance = view.gate.clear(*frame);
    if (clearance && view.sender.backlog() <= kBacklogLimit[header.level]) view.sender.start(*clearance);
  }
}

void Feed::consider_key(const View& view, bool spine_continues) {
  const FrameCache& cache = view.stream.cache;
  const Path& path = view.sender.path();
  const bool has_picture = view.position != FrameId{};
  const Duration behind =
      has_picture ? cache.spine_trail(view.position, cache.newest_captured()) : Duration{};
  const double cost = behind > 300ms ? replay_cost(view) : 0;
  // A viewer that does not answer may be gone, and must cause nothing.
  const bool answers = view.now - view.sender.reached_at() < 400ms + 2 * path.round_trip();
  too_slow_ = cost >= 1 && behind > 1500ms;
  // An anchor saves round trips, not bytes.
  wants_anchor_ = answers && behind > 2 * view.stream.bulletin.spine_period &&
                  path.round_trip() > 0.3 * view.stream.bulletin.spine_period &&
                  path.round_trip() < 2 * path.least_round_trip();
  const Duration since_last = view.now - key_started_at_;
  // One joiner is seldom alone, so the next key is asked for before this one is too old to use.
  wants_new_key_ = since_last < 300ms && key_age(view) > kAgingKey;
  // A stand-in sends no key, since the viewer may yet go back, unless it needs one wherever it ends up.
  const bool may_leave = !view.gate.report().settled && behind <= kFarthestReplay;
  if (key_ || !answers || may_leave || view.stream.is_cut_off(view.now) ||
      view.stream.bulletin.source != SourceState::kLive) {
    return;
  }

  // A key is a little behind to begin with, and on a thin link far more by the time that it has arrived.
  const double key_seconds =
      cache.newest_key() ? cache.newest_key()->bytes() / view.sender.bytes_per_second() : 0;
  const bool replay_is_slow =
      !too_slow_ && to_seconds(behind) > 2 + 3 * key_seconds &&
      (behind > kFarthestReplay || to_seconds(behind) * cost > to_seconds(kLongestReplay) * (1 - cost));
  const bool is_lost = behind > kAlwaysReplayed && (replay_is_slow || !spine_continues) &&
                       since_last > (too_slow_ ? kSlowKeyRetry : kKeyCatchUp);
  if (is_lost || ((!has_picture || !keyed_) && since_last >= kKeyRetry)) {
    send_key(view);
  } else {
    passed_over_key_.reset();
  }
}

// The cached key will do if replay can bring the viewer from it to the live edge in time.
void Feed::send_key(const View& view) {
  const SharedFrame& key = view.stream.cache.newest_key();
  const FrameId id = view.stream.cache.newest_key_id();
  const double cost = std::max(replay_cost(view), 1e-3);
  const Duration oldest =
      std::min(kOldestKey + view.stream.bulletin.spine_period, from_seconds(0.3 + 2.5 * (1 - cost) / cost));
  const bool is_awaited = passed_over_key_ && id > *passed_over_key_ && key_age(view) < kOldestKey;
  const bool only_earns_membership =
      !keyed_ && view.position != FrameId{} && view.position >= id && key_age(view) < kOldestKey;
  if (!is_awaited && !only_earns_membership && (key_age(view) > oldest || id <= view.position)) {
    passed_over_key_ = id;
    wants_new_key_ = true;
    return;
  }
  passed_over_key_.reset();
  view.sender.cancel_if([&](const Transfer& transfer) { return &transfer.frame() == key.get(); });
  if (const std::optional<Clearance> clearance = view.gate.clear(key)) view.sender.start(*clearance);
  // A key that only earns membership can wait a second, and a whole radio's viewers may need one at once.
  view.sender.limit_key_rate(view.now, only_earns_membership ? kBackgroundKeyRate : kUnlimitedKeyRate);
  key_ = key;
  key_started_at_ = view.now;
  keys_verified_before_ = view.gate.report().keys_verified;
}

Duration Feed::key_age(const View& view) {
  const SharedFrame& key = view.stream.cache.newest_key();
  return key ? view.source_now - key->header().captured : Duration::max();
}

Duration Feed::inner_life(const View& view) {
  return 300ms + 2 * view.sender.path().least_round_trip();
}

// The rest of a step hangs on the heads of its groups, so they are of use until the next step is confirmed.
bool Feed::is_expired(const View& view, const FrameHeader& inner) {
  if (term_of(inner.id) < term_of(view.position)) return true;
  return (inner.level > 1 || inner.id < view.position) && view.source_now - inner.captured > inner_life(view);
}

// The time that replay takes for each second of the stream. At 1 or more it never catches up.
double Feed::replay_cost(const View& view) {
  const double step =
      1.1 * to_seconds(view.sender.path().round_trip()) +
      static_cast<double>(view.stream.cache.mean_spine_bytes()) / view.sender.bytes_per_second();
  return step / to_seconds(std::max<Duration>(view.stream.bulletin.spine_period, 1ms));
}

}  // namespace holdfast
