#include "core/relay/membership/membership.h"

#include <utility>

#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

// A viewer may trail because its relay is being cut off, which the relay knows only this much later.
constexpr Duration kRestAfterLag = kCutOffAfter + kReportInterval;
constexpr Duration kOldestCommonForJoining = 3s;
// A viewer speaks to the relay that counts it several times as often.
constexpr Duration kSilent = 300ms;
// A frame's way to a far viewer, and its confirmation's way back.
constexpr Duration kLiveTrail = 200ms;

bool are_most_members_silent(Instant now, std::span<Attendee* const> viewers) {
  std::size_t members = 0;
  std::size_t silent = 0;
  for (const Attendee* viewer : viewers) {
    members += viewer->is_member() ? 1 : 0;
    silent += viewer->is_member() && viewer->heard_at() < now - kSilent ? 1 : 0;
  }
  return silent > std::max<std::size_t>(members / 2, 1);
}

bool fails_probation(Instant now, Attendee& viewer) {
  viewer.resume_probation_if_let_go(now);
  return viewer.is_on_probation() && now - viewer.vouched_at() > kHandoverLife;
}

bool has_accepted(const Attendee& viewer) {
  return viewer.is_invited() && viewer.is_keyed() && !viewer.gate().report().catching_up;
}

}  // namespace

wire::Holdings Membership::review(Instant now, std::span<Attendee* const> viewers) {
  const Epoch epoch = stream_.cache.epoch();
  const SourceTime source_now = stream_.clock.at(now);
  const Spine live = survey_spine(source_now);
  std::erase_if(lagged_at_, [&](const auto& each) { return now - each.second >= kRestAfterLag; });
  if (are_most_members_silent(now, viewers)) deaf_at_ = now;

  wire::Holdings holdings;
  FrameId slowest_guest{};
  std::vector<FrameId> unreported;
  for (const FrameHeader* frame : live) {
    if (!is_reported(frame->id)) unreported.push_back(frame->id);
  }
  bool is_in_doubt = false;
  for (Attendee* viewer : viewers) {
    if (fails_probation(now, *viewer)) drop_all({&viewer, 1});
    // With no new frames nobody trails, but one that has gone may soon count elsewhere.
    const bool trails = !keeps_up(*viewer, live, source_now) || viewer->heard_at() < now - kRootLagLimit;
    viewer->set_invited(!trails && may_count(now, *viewer, live));
    if (trails && may_be_unheard(now, *viewer)) {
      viewer->note_review(now);
      holdings.abstains = false;
      is_in_doubt = true;
      unreported.clear();
      continue;
    }
    if (trails) {
      if (viewer->is_member()) lagged_at_[viewer->viewer()] = now;
      demote(*viewer);
      continue;
    }
    if (has_accepted(*viewer)) promote(now, *viewer);
    viewer->note_review(now);
    is_in_doubt = is_in_doubt || (viewer->is_member() && viewer->is_on_probation());
    holdings.abstains = false;
    // A guest near the live edge holds back new frames too, or a far one could never hold all that are
    // reported.
    const Gate& gate = viewer->gate();
    std::erase_if(unreported, [&](FrameId id) {
      return viewer->is_member() ? !gate.holds(epoch, id) : gate.position(epoch) < id;
    });
    const FrameId newest = std::min(gate.report().confirmed.newest, stream_.cache.newest());
    FrameId& slowest = viewer->is_member() ? holdings.slowest : slowest_guest;
    if (slowest == FrameId{} || newest < slowest) slowest = newest;
  }
  // Only the parent can tell how far they trail if it is this relay that lacks the frames.
  if (holdings.slowest == FrameId{}) holdings.slowest = slowest_guest;

  if (holdings.abstains) {
    reported_.clear();
    return holdings;
  }
  add_reported(unreported);
  // No declaration may count a member on probation, or one that may trail.
  if (!is_in_doubt) holdings.frames = reported_;
  return holdings;
}

void Membership::promote_if_invited(Instant now, Attendee& viewer) {
  if (!has_accepted(viewer)) return;
  const SourceTime source_now = stream_.clock.at(now);
  const Spine live = survey_spine(source_now);
  if (keeps_up(viewer, live, source_now) && may_count(now, viewer, live)) promote(now, viewer);
  viewer.set_invited(false);
}

// A relay that is cut off cannot tell who keeps up, and a viewer at the limit would be demoted again at once.
bool Membership::may_count(Instant now, const Attendee& viewer, const Spine& live) const {
  return is_common_young_ && !viewer.is_member() && viewer.asks_to_count() && !stream_.is_cut_off(now) &&
         !lagged_at_.contains(viewer.viewer()) &&
         stream_.cache.trail(viewer.gate().report().confirmed.newest, stream_.clock.at(now)) <=
             stream_.lag_limit - kPromotionMargin &&
         holds_all_in_use(viewer, live);
}

void Membership::promote(Instant now, Attendee& viewer) {
  change(viewer, true);
  viewer.set_invited(false);
  viewer.note_promotion(now);
  viewer.note_review(now);
}

Membership::Spine Membership::survey_spine(SourceTime source_now) {
  const FrameId common = stream_.stream_status.common;
  Spine live = stream_.cache.live_spine(common);
  measure_common_age(live, source_now);
  // A relay that has just started may lack the common frame, and so not know how old it is.
  is_common_young_ = !live.empty() && common_age_ <= kOldestCommonForJoining &&
                     (live.front()->id == common || live.front()->kind == FrameKind::kSharedKey);
  forget_old_frames(live);
  return live;
}

void Membership::measure_common_age(const Spine& live, SourceTime source_now) {
  // A new term may take the common frame out of the cache.
  const FrameId common = stream_.stream_status.common;
  if (common == FrameId{} || std::exchange(common_, common) != common)
    common_captured_ = source_now - stream_.cache.spine_age(common, source_now);
  common_age_ = source_now - std::min(common_captured_, live.empty() ? source_now : live.front()->captured);
}

void Membership::forget_old_frames(Spine& live) {
  // A viewer forgets its confirmations of an earlier term, whose frames can no longer become common.
  std::erase_if(
      live, [&](const FrameHeader* frame) { return term_of(frame->id) < term_of(stream_.cache.newest()); });
  std::erase_if(reported_, [&](FrameId id) {
    return std::none_of(live.begin(), live.end(), [&](const FrameHeader* frame) { return frame->id == id; });
  });
}

void Membership::add_reported(const std::vector<FrameId>& frames) {
  for (const FrameId id : frames) {
    if (reported_.size() < wire::Holdings::kMaxFrames) reported_.push_back(id);
  }
  std::sort(reported_.begin(), reported_.end());
}

// A member is judged on each spine frame that it lacks, so that skipping one cannot hold up the common frame.
bool Membership::keeps_up(const Attendee& viewer, const Spine& live, SourceTime now) const {
  const Epoch epoch = stream_.cache.epoch();
  const Gate& gate = viewer.gate();
  // Guests then have no say either, so that the encoder can declare a recent frame.
  if (common_age_ > (viewer.is_on_probation() ? kOldestHeldCommon : kOldestCommonForMembers)) return false;
  if (gate.position(epoch) == FrameId{} ||
      stream_.cache.trail(gate.report().confirmed.newest, now) > stream_.lag_limit) {
    return false;
  }
  if (!viewer.is_member()) return stream_.cache.spine_trail(gate.position(epoch), now) <= stream_.lag_limit;
  return std::none_of(live.begin(), live.end(), [&](const FrameHeader* frame) {
    return now - frame->captured > stream_.lag_limit && !is_reported(frame->id) &&
           !gate.holds(epoch, frame->id);
  });
}

// When most fall silent together it is this relay that is cut off, and another may be feeding them. They stay
// for as long as a viewer may stall, from their last progress, if they were live then.
bool Membership::may_be_unheard(Instant now, const Attendee& viewer) const {
  const Duration trail = stream_.cache.trail(viewer.gate().report().confirmed.newest, stream_.clock.at(now));
  return viewer.is_member() && deaf_at_ >= now - 2 * kReportInterval && viewer.heard_at() < now - kSilent &&
         viewer.progressed_at() > now - kRootLagLimit && trail < kRootLagLimit + kLiveTrail &&
         common_age_ <= kOldestCommonForJoining;
}

bool Membership::holds_all_in_use(const Attendee& viewer, const Spine& live) const {
  const auto holds = [&](FrameId id) { return viewer.gate().holds(stream_.cache.epoch(), id); };
  const FrameId common = stream_.stream_status.common;
  if (live.empty() || !holds(live.front()->id)) return false;
  // Only a shared key or a new term takes the common frame off the live spine; otherwise it has not reached
  // this relay yet.
  const bool holds_common = common == FrameId{} || is_key(live.front()->kind) ||
                            term_of(common) < term_of(live.front()->id) || holds(common);
  return holds_common && std::all_of(reported_.begin(), reported_.end(), holds);
}

// One that the root cannot be counting keeps the key that it has earned.
bool Membership::is_lost_with_relay(const Attendee& viewer) const {
  return viewer.was_member_since(stream_.reached_root_at) || viewer.is_on_probation();
}

bool Membership::is_reported(FrameId id) const {
  return std::find(reported_.begin(), reported_.end(), id) != reported_.end();
}

void Membership::demote(Attendee& viewer) {
  if (viewer.is_member()) change(viewer, false);
}

void Membership::change(Attendee& viewer, bool member) {
  viewer.set_member(member);
  recorder_.record({.kind = member ? EventKind::kPromoted : EventKind::kDemoted,
                    .viewer = viewer.viewer(),
                    .session = stream_.session,
                    .view = ++view_});
}

void Membership::carry_over(std::span<Attendee* const> viewers) {
  view_ = 0;
  for (Attendee* viewer : viewers) {
    if (viewer->is_member()) change(*viewer, true);
  }
}

void Membership::end_epoch(std::span<Attendee* const> viewers) {
  common_ = {};
  for (Attendee* viewer : viewers) demote(*viewer);
  reported_.clear();
}

void Membership::drop_all(std::span<Attendee* const> viewers) {
  for (Attendee* viewer : viewers) {
    if (is_lost_with_relay(*viewer)) viewer->set_keyed(false);
    demote(*viewer);
  }
}

void Membership::end_session(std::span<Attendee* const> viewers) {
  for (Attendee* viewer : viewers) {
    if (is_lost_with_relay(*viewer)) viewer->set_keyed(false);
    viewer->set_member(false);
  }
  reported_.clear();
  view_ = 0;
}

}  // namespace holdfast::inline core
