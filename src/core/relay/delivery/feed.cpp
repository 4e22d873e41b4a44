#include "core/relay/delivery/feed.h"

#include <cmath>
#include <ranges>

namespace holdfast::inline core {
namespace {

// From any farther back, the cache could drop the next step while the viewer fetches this one.
constexpr Duration kFarthestReplay = FrameCache::kSpineKept - 5s;
constexpr Duration kNearlyLive = 900ms;
constexpr Duration kLongestReturn = 4s;
constexpr Duration kLongestLoneKey = 1s;
constexpr Duration kLongestSharedKey = 5s;
constexpr Duration kThinAfterSharedKey = 2s;
constexpr double kOverflowLoss = 0.12;  // links are promised up to 8%
constexpr Duration kOldestHello = 2s;
constexpr Duration kJammedQueue = 120ms;
// A frame that arrived whole and was not confirmed is sent again, but not as fast as a liar could ask.
constexpr Duration kSpineRetry = 250ms;

// Divided by a frame's level, so a link that falls behind first loses the frames that fewest others need.
constexpr Duration kLongestBacklog = 210ms;
constexpr Duration kLongestSpineWait = 20ms;  // behind one inner frame

// What a leaf that has waited must still have to spare, after its way to the viewer and one resend.
constexpr Duration kLeafReserve = 40ms;

// For a slow decoder: the tree's levels add up to 2.5, 7.5, 15 and 30 frames a second. The last level
// that it gets is thinned evenly to fit, except the first, whose frames form a chain.
bool can_decode(const wire::ViewerReport& viewer, const FrameHeader& inner) {
  const std::uint64_t fps = viewer.decode_fps;
  if (fps == 0) return true;
  if (fps < 7) return false;
  if (inner.level == 1) return true;
  const std::uint64_t before = inner.level == 2 ? 7 : 15;
  const std::uint64_t turn = capture_of(inner.id) / (inner.level == 2 ? 4 : 2);
  return fps > before && turn * (fps - before) % (before + 1) < fps - before;
}

// A whole building is sent a new slide at once. One who still lacks it after a step has had less than its
// share of their link, which the others have now left.
bool is_last_with_a_slide(const FeedView& view, const CutFrame& spine) {
  const FrameCache& cache = view.stream.cache;
  return view.stream.has_crowd() && view.gate.report().settled &&
         spine.bytes() > 2 * cache.mean_spine_bytes() && cache.newest_spine() > spine.header().id &&
         view.sender.bytes_per_second() * to_seconds(view.spine_period()) < 2.0 * spine.bytes();
}

// A key or an anchor has taken a viewer who watches late past this spine frame, which it can still show.
bool fills_hole(const FeedView& view, const FrameHeader& spine) {
  const wire::ViewerReport& report = view.gate.report();
  return view.is_shifted() && spine.id > report.decoded && !is_key(spine.kind) &&
         term_of(spine.id) == term_of(view.position) &&
         view.source_now - spine.captured < std::min(report.shift, FrameCache::kInnerKept);
}

}  // namespace

void Feed::plan(Instant now, const Stream& stream, Attendee& attendee, Sender& sender) {
  const Gate& gate = attendee.gate();
  const FrameId position = gate.position(stream.cache.epoch());
  const FeedView view{.now = now,
                      .source_now = stream.clock.at(now),
                      .stream = stream,
                      .attendee = attendee,
                      .gate = gate,
                      .sender = sender,
                      .position = position};
  is_held_by_gate_ = is_returning_ = false;
  sender.set_shifted(view.is_shifted());
  sender.set_in_crowd(stream.has_crowd());
  if (gate.report().sound_only) {
    sender.cancel_if([](const Transfer& /*transfer*/) { return true; });
    catch_up_.give_up();
    return;
  }
  if (sender.is_unanswered(now)) away_at_ = now;
  is_returning_ = hurries_back(view) && !sends_key();
  // What it needs is decided afresh once it answers again, or once the leader has reached a term that it can
  // follow.
  if (is_out_of_touch(view) ||
      std::max(gate.least_term(stream.cache.epoch()), term_of(position)) > term_of(stream.cache.newest())) {
    put_off_key(sender);
    sender.cancel_if([](const Transfer& /*transfer*/) { return true; });
    // A key is only put off by a queue or a change of connection.
    if (sender.is_unanswered(now) || !is_out_of_touch(view)) catch_up_.give_up();
    return;
  }
  catch_up_.review_key(view);
  cancel_useless(view);
  // A long replay would take the link from the key that is to replace it, so it only keeps the picture
  // moving. The steps that follow the key wait for nothing.
  const bool yields_to_key =
      sends_key() && stream.cache.spine_trail(position, view.source_now) > CatchUp::kLongestReplay;
  if (!yields_to_key) replay_held_until_ = kLongAgo;
  if (yields_to_key && position != FrameId{} && stream.has_crowd() && !sends_membership_key())
    share_return(view);
  const bool can_replay = position != FrameId{} && continue_spine(view);
  is_replaying_ = can_replay;
  if (yields_to_key && now >= replay_held_until_) replay_held_until_ = now + kSpineRetry;
  is_held_by_gate_ = can_replay && sender.path().least_round_trip() > kFarRoundTrip && !is_too_slow() &&
                     stream.cache.spine_trail(position, view.source_now) > 2 * sender.path().round_trip();
  if (view.is_shifted()) fill_in_spine(view);
  if (!can_replay || !hurries_back(view)) add_inner_frames(view);
  catch_up_.plan(view, can_replay);
}

void Feed::cancel_useless(const FeedView& view) {
  view.sender.cancel_if([&](const Transfer& transfer) {
    const FrameHeader& frame = transfer.frame().header();
    if (catch_up_.keys().is_sending(transfer.frame())) return false;
    if (frame.kind == FrameKind::kJoinKey || frame.epoch != view.stream.cache.epoch()) return true;
    if (view.position == FrameId{} || !view.gate.is_open_to(frame) ||
        view.gate.holds(frame.epoch, frame.id)) {
      return true;
    }
    // One that is past all that the viewer holds will be its first picture after an outage, however old.
    if (!frame.on_spine()) {
      return frame.id <= view.gate.report().decoded ||
             (frame.id < view.gate.report().confirmed.newest && is_expired(view, frame));
    }
    if (transfer.is_delivered()) spine_held_until_ = view.now + kSpineRetry;
    const bool is_passed = frame.id <= view.position && !fills_hole(view, frame);
    return is_passed || transfer.is_delivered();
  });
}

// The newest spine frame that the gate admits is the next step of a replay, or an anchor that cuts it short.
bool Feed::continue_spine(const FeedView& view) const {
  const auto& spine = view.stream.cache.spine();
  for (auto frame = spine.rbegin(); frame != spine.rend() && (*frame)->header().id > view.position; ++frame) {
    const std::optional<Clearance> clearance = view.gate.clear(*frame);
    if (!clearance) continue;
    if (view.gate.holds((*frame)->header().epoch, (*frame)->header().id)) return true;
    if (!leads_to_live(view, (*frame)->header())) return false;
    if (view.now >= std::max(spine_held_until_, replay_held_until_) &&
        view.sender.find((*frame)->tag()) == nullptr) {
      // A spare that only helps takes a standing queue for the path, and would push into it.
      if (view.gate.report().settled) view.sender.set_need(view.now, need_for(view, **frame));
      view.sender.start(*clearance);
    } else if (is_last_with_a_slide(view, **frame)) {
      view.sender.set_need(view.now, need_for(view, **frame));
    }
    return true;
  }
  return false;
}

// The rate that brings this spine frame in half a step, and sooner for each of two steps that wait behind it.
double Feed::need_for(const FeedView& view, const CutFrame& spine) const {
  const FrameCache& cache = view.stream.cache;
  const auto bytes = static_cast<double>(std::max<std::size_t>(spine.bytes(), cache.mean_spine_bytes()));
  const double period = to_seconds(view.spine_period());
  const double waiting =
      std::ceil(to_seconds(cache.spine_trail(spine.header().id, view.source_now)) / period);
  // From afar the gate takes most of each step, and the link is idle meanwhile.
  const bool counts_all = hurries_back(view) && view.sender.path().least_round_trip() > kFarRoundTrip;
  return 2 * (1 + (counts_all ? waiting : std::min(waiting, 2.0))) * bytes / period;
}

// A hole in the cache may yet be filled, so it rules out only a replay that a key could replace.
bool Feed::leads_to_live(const FeedView& view, const FrameHeader& step) const {
  const Duration age = view.stream.cache.newest_captured() - step.captured;
  // One who needs a key to count again goes on from that key, since a long replay costs as much again.
  // A link that could never be live keeps its slide show.
  const bool gets_key =
      !view.attendee.is_keyed() && view.stream.can_get_key(view.now) && (sends_key() || !is_too_slow());
  if (age > CatchUp::kLongestReplay && gets_key) return false;
  return age <= (step.id < view.stream.cache.chain_from() ? wire::kAlwaysReplayed : kFarthestReplay);
}

void Feed::fill_in_spine(const FeedView& view) const {
  if (view.now < spine_held_until_) return;
  for (const SharedFrame& frame : view.stream.cache.spine()) {
    const FrameHeader& header = frame->header();
    if (header.id >= view.position) break;
    if (!fills_hole(view, header) || view.gate.holds(header.epoch, header.id) ||
        view.sender.find(frame->tag()) != nullptr)
      continue;
    if (const std::optional<Clearance> clearance = view.gate.clear(frame)) view.sender.start(*clearance);
  }
}

// When many return together, each inner frame of their replays keeps them all from being live for longer.
bool Feed::hurries_back(const FeedView& view) const {
  return view.now < away_at_ + kLongestReturn && view.stream.has_crowd() && !view.is_shifted() &&
         view.sender.path().least_round_trip() < view.spine_period() / 2 &&
         view.stream.cache.spine_trail(view.position, view.source_now) > kNearlyLive;
}

// After a building's long outage all need a key through one link, and the last is live only if the first
// leave it the room.
void Feed::share_return(const FeedView& view) {
  away_at_ = view.now;
  // Its frames would be too old to show.
  if (!is_replaying_ && replay_held_until_ == kLongAgo) replay_held_until_ = view.now + kLongestSharedKey;
  // One burst of a radio's loses as much, but the key is then soon through.
  if (view.sender.path().loss() < kOverflowLoss || view.now < key_begun_at() + kLongestLoneKey) return;
  view.sender.set_need(view.now, catch_up_.keys().need(view.now));
  thin_until_ = view.now + kThinAfterSharedKey;
}

void Feed::add_inner_frames(const FeedView& view) const {
  if (view.position == FrameId{}) return;
  for (const SharedFrame& frame : std::views::reverse(view.stream.cache.inner())) {
    if (frame->header().id <= view.gate.report().decoded) break;
    if (view.now >= thin_until_ || frame->header().level == 1) offer_inner(view, frame);
  }
}

void Feed::offer_inner(const FeedView& view, const SharedFrame& frame) {
  const FrameHeader& header = frame->header();
  if (view.gate.holds(header.epoch, header.id) || view.sender.find(frame->tag()) != nullptr) return;
  if (awaits_next_frame(view, header)) return;
  const std::optional<Clearance> clearance = view.gate.clear(frame);
  if (clearance && header.level <= view.stream.deepest_level && can_decode(view.gate.report(), header) &&
      !is_expired(view, header) && has_time_for(view, *frame))
    view.sender.start(*clearance);
}

// Nothing is predicted from a leaf, and the next frame does not wait for it, so the two can share a batch.
bool Feed::awaits_next_frame(const FeedView& view, const FrameHeader& inner) {
  const Sender& sender = view.sender;
  if (!sender.sends_batches() || !inner.is_leaf() || inner.id != view.stream.cache.newest()) return false;
  const Duration wait = sender.pause_ends_at() - view.now;
  const Duration time_left = view.stream.stream_status.playout - (view.source_now - inner.captured);
  return wait > 0ms && wait + 2 * sender.path().round_trip() + kLeafReserve < time_left;
}

bool Feed::has_time_for(const FeedView& view, const CutFrame& inner) {
  const Duration sending = from_seconds(inner.bytes() / view.sender.bytes_per_second());
  const bool holds_up_spine =
      !view.is_shifted() && view.stream.cache.newest_spine() > view.position && sending > kLongestSpineWait;
  return !holds_up_spine && (view.sender.backlog() + sending) * inner.header().level <= kLongestBacklog;
}

// A spare adds nothing to a queue on the viewer's own link. And a hello from far behind may itself have
// waited that long in one.
bool Feed::is_out_of_touch(const FeedView& view) {
  if (view.sender.is_unanswered(view.now)) return true;
  if (view.position == FrameId{}) return false;
  const FrameCache& cache = view.stream.cache;
  const Path& path = view.sender.path();
  if (!path.is_measured()) return cache.spine_trail(view.position, cache.newest_captured()) > kOldestHello;
  return !view.gate.report().settled && path.beyond_guess() > kJammedQueue;
}

Duration Feed::inner_life(const FeedView& view) {
  if (view.is_shifted()) return view.gate.report().shift;
  return view.stream.stream_status.playout + 160ms + 2 * view.sender.path().least_round_trip();
}

// The rest of a step hangs on the heads of its groups, so they are of use until the next step is confirmed.
bool Feed::is_expired(const FeedView& view, const FrameHeader& inner) {
  if (term_of(inner.id) < term_of(view.position)) return true;
  return (inner.level > 1 || inner.id < view.position) && view.source_now - inner.captured > inner_life(view);
}

}  // namespace holdfast::inline core
