#include "relay/feed.h"

#include <utility>

namespace holdfast {
namespace {

// Longer than any break after which a viewer is promised no key.
constexpr Duration kAlwaysReplayed = 3s;
// From any farther back, the cache could drop the next step while the viewer fetches this one.
constexpr Duration kFarthestReplay = FrameCache::kSpineKept - 5s;
constexpr Duration kOldestHello = 2s;
// A frame that arrived whole and was not confirmed is sent again, but not as fast as a liar could ask.
constexpr Duration kSpineRetry = 250ms;
// A key's picture is up to a spine step old when it is begun, and the next can come about 2.5 s later.
constexpr Duration kOldestKey = 3200ms;
// A change of encoder can put the next key off by 2 s more, and a first picture is promised within 2.5 s.
constexpr Duration kLongestKeyWait = 1900ms;
constexpr Duration kAgingKey = 2200ms;

// The flat version costs half as many bytes again as the tree, whose delay stays under 250 ms up to here.
constexpr Duration kFarRoundTrip = 110ms;

// By level: on a link that is falling behind, the frames that fewest others need are left out first.
constexpr std::array<Duration, kDeepestLevel + 1> kBacklogLimit{0ms, 150ms, 100ms, 70ms, 60ms};
constexpr Duration kLongestSpineWait = 20ms;  // behind one inner frame

// By level, the frames a second that a decoder must manage. Leaves it can skip for itself.
constexpr std::array<std::uint32_t, kDeepestLevel + 1> kFpsNeeded{0, 8, 15, 20, 20};

// Only in the tree can frames be left out evenly.
bool can_decode(const wire::ViewerReport& viewer, const FrameHeader& inner) {
  return viewer.decode_fps == 0 ||
         (inner.version == kTreeVersion && viewer.decode_fps >= kFpsNeeded[inner.level]);
}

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
  wants_new_key_ = wants_anchor_ = too_slow_ = false;
  // What it needs is decided afresh once it answers again, or once this relay has heard of its encoder.
  if (is_out_of_touch(view) || term_of(position) > term_of(stream.cache.newest())) {
    sender.cancel_if([](const Transfer& /*transfer*/) { return true; });
    keys_.give_up();
    return;
  }
  keys_.review(stream.cache.epoch(), gate, sender);
  cancel_useless(view);
  const bool can_replay = position != FrameId{} && continue_spine(view);
  add_inner_frames(view);
  recover(view, can_replay);
  earn_membership(view);
}

void Feed::cancel_useless(const View& view) {
  view.sender.cancel_if([&](const Transfer& transfer) {
    const FrameHeader& frame = transfer.frame().header();
    if (keys_.is_sending(transfer.frame())) return false;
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
    if (!leads_to_live(view, (*frame)->header())) return false;
    const bool is_late = view.source_now - (*frame)->header().captured > 150ms;
    if (view.now >= spine_held_until_ && view.sender.find((*frame)->tag()) == nullptr) {
      view.sender.set_need(view.now, need_for(view, **frame));
      view.sender.start(*clearance, is_late ? Stakes::kReplay : Stakes::kUsual);
    }
    return true;
  }
  return false;
}

// The rate that brings this spine frame in half a step, or in a quarter if the next is waiting already.
double Feed::need_for(const View& view, const CutFrame& spine) {
  const FrameCache& cache = view.stream.cache;
  const auto bytes = static_cast<double>(std::max<std::size_t>(spine.bytes(), cache.mean_spine_bytes()));
  return (cache.newest_spine() > spine.header().id ? 4 : 2) * bytes / to_seconds(spine_period(view));
}

// A hole in the cache may yet be filled, so it rules out only a replay that a key could replace.
bool Feed::leads_to_live(const View& view, const FrameHeader& step) {
  const Duration age = view.stream.cache.newest_captured() - step.captured;
  return age <= (step.id < view.stream.cache.chain_from() ? kAlwaysReplayed : kFarthestReplay);
}

void Feed::add_inner_frames(const View& view) {
  const auto& inner = view.stream.cache.inner();
  const SourceTime oldest = view.source_now - inner_life(view) - view.stream.bulletin.spine_period;
  for (auto first = inner.rbegin(); first != inner.rend();) {
    const FrameHeader& header = (*first)->header();
    if (header.id <= view.decoded || header.captured < oldest) break;
    const auto last = std::find_if(first, inner.rend(),
                                   [&](const SharedFrame& each) { return each->header().id != header.id; });
    if (!view.gate.holds(header.epoch, header.id)) add_capture(view, {first, last});
    first = last;
  }
}

// The smallest version that the gate admits. So a viewer stays on the chain for as long as its confirmations
// come in time, with nothing to estimate.
void Feed::add_capture(const View& view, Versions versions) {
  const bool is_far = view.sender.path().least_round_trip() > kFarRoundTrip;
  const SharedFrame* best = nullptr;
  for (const SharedFrame& frame : versions) {
    if (view.sender.find(frame->tag()) != nullptr) return;
    const FrameHeader& header = frame->header();
    const bool is_usable = (is_far || header.version != kFlatVersion) &&
                           header.level <= view.stream.deepest_level && view.gate.is_open_to(header) &&
                           can_decode(view.gate.report(), header) && !is_expired(view, header);
    if (is_usable && (best == nullptr || frame->bytes() < (*best)->bytes())) best = &frame;
  }
  if (best == nullptr || !has_time_for(view, **best)) return;
  if (const std::optional<Clearance> clearance = view.gate.clear(*best)) view.sender.start(*clearance);
}

bool Feed::has_time_for(const View& view, const CutFrame& inner) {
  const Duration sending = from_seconds(inner.bytes() / view.sender.bytes_per_second());
  const bool holds_up_spine = view.stream.cache.newest_spine() > view.position && sending > kLongestSpineWait;
  return !holds_up_spine && view.sender.backlog() + sending <= kBacklogLimit[inner.header().level];
}

void Feed::recover(const View& view, bool can_replay) {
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
  blank_since_ = has_picture ? kNever : std::min(blank_since_, view.now);
  const std::optional<FrameId> passed_over = std::exchange(passed_over_key_, std::nullopt);
  const bool has_just_begun_key = view.now - keys_.started_at() < 300ms && picture_key_ != FrameId{};
  if (has_picture && behind == Duration{} && !has_just_begun_key) return;

  RecoveryCase known = recovery_case(view, behind, can_replay);
  too_slow_ = behind > 1500ms && replay_load(known) >= 1;
  // One joiner is seldom alone, so the next key is asked for before this one is too old to use.
  wants_new_key_ = has_just_begun_key && known.cached_key.age > kAgingKey;
  // A link that can never keep up would ask for keys without end, so it makes do with those that others
  // cause.
  if (can_replay && replay_load(known) >= 1) known.may_use_next_key = false;
  // Nobody waits for two keys in a row.
  if (passed_over && cache.newest_key_id() > *passed_over && known.may_use_cached_key)
    known.may_use_next_key = false;
  if (!is_present(view)) return;

  switch (choose_remedy(known)) {
    case Remedy::kReplay:
      break;
    case Remedy::kAnchor:
      wants_anchor_ = true;
      break;
    case Remedy::kCachedKey:
      keys_.start(view.now, cache.newest_key(), KeyDelivery::Purpose::kPicture, view.gate, view.sender);
      picture_key_ = cache.newest_key_id();
      is_picture_key_old_ = known.cached_key.age >= kOldestKey;
      break;
    case Remedy::kNextKey:
      passed_over_key_ = cache.newest_key_id();
      wants_new_key_ = true;
      break;
  }
}

RecoveryCase Feed::recovery_case(const View& view, Duration behind, bool can_replay) const {
  const FrameCache& cache = view.stream.cache;
  const SharedFrame& key = cache.newest_key();
  const RecoveryCase::Key cached =
      key ? RecoveryCase::Key{view.source_now - key->header().captured, static_cast<double>(key->bytes())}
          : RecoveryCase::Key{.age = kOldestKey};
  // Only lost ground counts, so one that is still catching up from a key is not sent another.
  const bool is_owed_key = view.position == FrameId{} || behind > least_behind_ + kAlwaysReplayed;
  const bool may_use_key = is_owed_key && keys_.may_start(view.now, KeyDelivery::Purpose::kPicture);
  const bool has_waited =
      blank_since_ < view.now - kLongestKeyWait && key && cache.chain_from() <= key->header().id;
  return {.round_trip = view.sender.path().round_trip(),
          .bytes_per_second = view.sender.bytes_per_second(),
          .spine_period = spine_period(view),
          .spine_bytes = static_cast<double>(cache.mean_spine_bytes()),
          .cached_key = cached,
          .behind = can_replay ? std::optional(behind) : std::nullopt,
          .may_use_anchor = view.gate.holds(cache.epoch(), view.stream.bulletin.common),
          .may_use_cached_key =
              may_use_key && (cached.age < kOldestKey || has_waited) && cache.newest_key_id() > view.position,
          .may_use_next_key = may_use_key && !has_waited};
}

// Any key will do that the viewer is past, so its picture goes on undisturbed and the encoder makes nothing.
void Feed::earn_membership(const View& view) {
  const FrameCache& cache = view.stream.cache;
  const wire::ViewerReport& report = view.gate.report();
  if (keys_.is_keyed() || !report.settled || report.leaving || view.stream.is_cut_off(view.now)) return;
  if (view.position == FrameId{} || view.position < cache.newest_key_id() || !is_present(view)) return;
  if (!cache.newest_key()) {
    wants_new_key_ = true;
  } else if (keys_.may_start(view.now, KeyDelivery::Purpose::kMembership)) {
    keys_.start(view.now, cache.newest_key(), KeyDelivery::Purpose::kMembership, view.gate, view.sender);
  }
}

// A hello from far behind may itself have waited that long, in the jammed uplink that made the viewer send
// it.
bool Feed::is_out_of_touch(const View& view) {
  const FrameCache& cache = view.stream.cache;
  const bool is_doubtful = !view.sender.path().is_measured() && view.position != FrameId{} &&
                           cache.spine_trail(view.position, cache.newest_captured()) > kOldestHello;
  return is_doubtful || view.sender.is_unanswered(view.now);
}

// A viewer that does not answer may be gone, and must cause nothing. Nor is a key of use with no stream.
bool Feed::is_present(const View& view) {
  // The hello to a spare may have waited for seconds in the jammed uplink that made the viewer send it.
  if (!view.gate.report().settled && !view.sender.path().is_measured()) return false;
  return view.now - view.sender.reached_at() < 400ms + 2 * view.sender.path().round_trip() &&
         !view.stream.is_starved(view.now) && view.stream.bulletin.source == SourceState::kLive;
}

Duration Feed::spine_period(const View& view) {
  return std::max<Duration>(view.stream.bulletin.spine_period, 1ms);
}

Duration Feed::inner_life(const View& view) {
  return 300ms + 2 * view.sender.path().least_round_trip();
}

// The rest of a step hangs on the heads of its groups, so they are of use until the next step is confirmed.
bool Feed::is_expired(const View& view, const FrameHeader& inner) {
  if (term_of(inner.id) < term_of(view.position)) return true;
  return (inner.level > 1 || inner.id < view.position) && view.source_now - inner.captured > inner_life(view);
}

}  // namespace holdfast
