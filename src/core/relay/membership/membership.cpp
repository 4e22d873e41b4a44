#include "core/relay/membership/membership.h"

#include <utility>

#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

using wire::Claim;
using wire::Stage;

constexpr Duration kOldestCommonForJoining = 3s;
// A viewer speaks to the relay that counts it several times as often.
constexpr Duration kSilent = 300ms;
// It may have accepted, and would take a key at the end of its lease. Word of its release must come sooner.
constexpr Duration kInvitationLasts = 1s;
// A frame's way to a far viewer, and its confirmation's way back.
constexpr Duration kLiveTrail = 200ms;
// A viewer goes back to its counter once that has answered well for 1.9 s, or twice that if it has just
// tried.
constexpr Duration kReturnTakes = 4300ms;

// The root may be counting it.
bool is_lost_with_relay(const Attendee& viewer) {
  return viewer.is_member() || viewer.stage() == Stage::kClosing;
}

}  // namespace

bool Membership::hear(Instant now, Attendee& viewer, const wire::ViewerReport& report) {
  const wire::ViewerReport& last = viewer.gate().report();
  const bool begins_tenure = report.tenure != last.tenure;
  const bool has_withdrawn = report.confirmed.withdrawals != last.confirmed.withdrawals;
  const bool has_progressed = report.confirmed.newest != last.confirmed.newest;
  if (!viewer.gate_.hear(report)) return false;
  viewer.heard_at_ = now;
  viewer.fed_elsewhere_since_ = report.settled ? kNever : std::min(viewer.fed_elsewhere_since_, now);
  if (has_progressed) viewer.progressed_at_ = now;
  if (begins_tenure) {
    // One that it knows nothing of may have counted here before a restart.
    move(now, viewer, report.claim == Claim::kOpen ? Stage::kGuest : Stage::kDropped);
    viewer.leased_until_ = kLongAgo;
    viewer.credited_key_ = {};
    viewer.was_invited_ = false;
  }
  viewer.leased_until_ =
      std::max(viewer.leased_until_, std::min(viewer.met_at_ + report.lease, now + wire::kLease));
  settle_claim(now, viewer);
  if (has_withdrawn) let_go(now, viewer);
  return true;
}

void Membership::settle_claim(Instant now, Attendee& viewer) {
  const wire::ViewerReport& report = viewer.gate().report();
  if (viewer.is_candidate() && report.claim != Claim::kOpen) {
    const bool is_paid = report.claim != Claim::kAccepted || takes_credit(viewer);
    move(now, viewer, is_paid ? Stage::kAccepted : Stage::kDropped);
    viewer.paid_ = report.credit;
    viewer.issued_ = {};
  }
  if (viewer.stage() == Stage::kAccepted && report.credit.serial > viewer.paid_.serial &&
      takes_credit(viewer))
    viewer.paid_ = report.credit;
  if (viewer.stage() == Stage::kOnProbation && ends_probation(viewer) && takes_credit(viewer)) {
    viewer.paid_ = report.credit;
    move(now, viewer, Stage::kMember);
  }
  if (report.claim == Claim::kLeft || (report.claim == Claim::kLeaving && !viewer.is_member()))
    let_go(now, viewer);
}

// Had its old relay been lost before this one counted it, it would owe a key.
bool Membership::ends_probation(const Attendee& viewer) const {
  const wire::Credit& credit = viewer.gate().report().credit;
  // This relay reads the stream's clock late by its distance from the root, and its report must get there
  // too.
  const Duration from_root = (kRootLagLimit - stream_.lag_limit) / 2;
  return !credit.is_handover() || credit.well_at > stream_.clock.at(viewer.staged_at_) + from_root;
}

bool Membership::takes_credit(const Attendee& viewer) const {
  const wire::ViewerReport& report = viewer.gate().report();
  return report.credit.serial > viewer.spent_serial_ &&
         notary_.honours(viewer.viewer(), stream_.cache.epoch(), report);
}

void Membership::let_go(Instant now, Attendee& viewer) {
  if (viewer.is_member()) move(now, viewer, Stage::kClosing);
  if (viewer.stage() == Stage::kAccepted) move(now, viewer, Stage::kReleased);
}

void Membership::on_key_sent(Attendee& viewer, FrameId key) {
  if (std::exchange(viewer.credited_key_, key) == key) return;
  const wire::ViewerReport& report = viewer.gate().report();
  // A release is as good, and needs no key.
  if (viewer.stage() == Stage::kReleased && viewer.issued_.proof != 0) return;
  viewer.issued_ = notary_.signed_for(viewer.viewer(), stream_.cache.epoch(),
                                      {.serial = report.number, .keys = report.keys_verified + 1});
}

// Its feeder is beyond a split. It would soon trail here, and count nowhere until its release.
bool Membership::is_on_another_line(const Attendee& viewer) const {
  const wire::ViewerReport& report = viewer.gate().report();
  return !report.settled && term_of(report.confirmed.newest) != term_of(stream_.cache.newest()) &&
         viewer.progressed_at_ > stream_.resumed_at + kSilent;
}

// It has not come back, and a break between the two would leave it out while its picture goes on. Each
// handover holds the common frame back a little, so none begins while that is old.
bool Membership::has_moved_away(Instant now, const Attendee& viewer) const {
  // Those who left it in an overload stay counted here, so that they come back when there is room.
  if (viewer.fed_elsewhere_since_ < shed_at_ + kReturnTakes) return false;
  if (viewer.fed_elsewhere_since_ > now - kReturnTakes || stream_.is_cut_off(now)) return false;
  return viewer.gate().report().claim == Claim::kLeaving ||
         (common_age_ < kRootLagLimit && !stream_.is_starved(now));
}

wire::Statement Membership::state(Instant now, const Attendee& viewer, bool hands_over) const {
  const wire::ViewerReport& report = viewer.gate().report();
  wire::Statement statement{report.tenure, viewer.stage(), now - viewer.met_at_, viewer.issued_};
  if (viewer.stage() != Stage::kReleased && !viewer.is_member())
    statement.former = former_release(viewer.viewer(), report);
  if ((hands_over || is_on_another_line(viewer) || has_moved_away(now, viewer)) &&
      viewer.stage() == Stage::kMember && stream_.reached_root_at != kLongAgo) {
    const SourceTime well_at = std::max<SourceTime>(stream_.clock.at(stream_.reached_root_at), 1us);
    statement.credit = notary_.signed_for(viewer.viewer(), stream_.cache.epoch(),
                                          {.serial = report.number, .well_at = well_at});
    recorder_.record({.kind = EventKind::kHandedOver, .viewer = viewer.viewer()});
  }
  return statement;
}

wire::PassedRelease Membership::former_release(ViewerId viewer, const wire::ViewerReport& report) const {
  const Release* release = releases_.find(viewer);
  if (release == nullptr || (report.tenure > release->tenure && report.claim != Claim::kOpen)) return {};
  if (release->serial == 0) return {release->tenure};
  return {release->tenure, notary_.signed_for(viewer, stream_.cache.epoch(), {.serial = release->serial})};
}

bool Membership::are_most_members_silent(Instant now, std::span<Attendee* const> viewers, Hearing others) {
  std::size_t members = 0;
  std::size_t silent = 0;
  for (const Attendee* viewer : viewers) {
    members += viewer->is_member() ? 1 : 0;
    silent += viewer->is_member() && viewer->heard_at_ < now - kSilent ? 1 : 0;
  }
  hearing_ = {members, silent};
  return silent + others.silent > std::max<std::size_t>((members + others.members) / 2, 1);
}

void Membership::on_running(Instant now) {
  if (std::exchange(ran_at_, now) < now - kSilent) woken_at_ = now;
}

wire::Holdings Membership::review(Instant now, std::span<Attendee* const> viewers, Hearing others) {
  const Epoch epoch = stream_.cache.epoch();
  const SourceTime source_now = stream_.clock.at(now);
  const Spine live = survey_spine(source_now);
  reviewed_at_ = now;
  if (are_most_members_silent(now, viewers, others)) deaf_at_ = now;

  wire::Holdings holdings;
  FrameId slowest_guest{};
  std::vector<FrameId> unreported;
  for (const FrameHeader* frame : live) {
    if (!is_reported(frame->id)) unreported.push_back(frame->id);
  }
  bool is_in_doubt = false;
  for (Attendee* viewer : viewers) {
    if (viewer->stage() == Stage::kClosing && viewer->staged_at_ < stream_.reached_root_at)
      move(now, *viewer, Stage::kReleased);
    // With no new frames nobody trails, but one whose lease is out may soon count elsewhere.
    if (now > viewer->leased_until_) let_go(now, *viewer);
    if (viewer->is_candidate() && viewer->was_invited_ && !viewer->needs_key() &&
        viewer->heard_at_ < now - kInvitationLasts)
      move(now, *viewer, Stage::kReleased);
    const bool trails = !keeps_up(*viewer, live, source_now);
    const bool is_fit = !trails && may_count(now, *viewer, live);
    if (viewer->is_candidate()) move(now, *viewer, is_fit ? Stage::kInvited : Stage::kGuest);
    if (trails && may_be_unheard(now, *viewer)) {
      holdings.abstains = false;
      is_in_doubt = true;
      unreported.clear();
      continue;
    }
    if (trails) {
      let_go(now, *viewer);
      continue;
    }
    if (is_fit && viewer->stage() == Stage::kAccepted) promote(now, *viewer);
    is_in_doubt = is_in_doubt || viewer->stage() == Stage::kOnProbation;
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
  releases_.review(now, stream_.stream_status.fleet.releases);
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

void Membership::promote_if_accepted(Instant now, Attendee& viewer) {
  if (viewer.stage() != Stage::kAccepted || viewer.staged_at_ != now || now > viewer.leased_until_) return;
  const SourceTime source_now = stream_.clock.at(now);
  const Spine live = survey_spine(source_now);
  if (keeps_up(viewer, live, source_now) && may_count(now, viewer, live)) promote(now, viewer);
}

// A probation holds back the common frame, so none begins on the word of a relay that may be long gone.
void Membership::promote(Instant now, Attendee& viewer) {
  if (!viewer.paid_.is_handover()) {
    move(now, viewer, Stage::kMember);
  } else if (stream_.clock.at(now) - viewer.paid_.well_at < wire::kLease) {
    move(now, viewer, Stage::kOnProbation);
  }
}

// A relay that is cut off cannot tell who keeps up, and a viewer at the limit would be demoted again at once.
bool Membership::may_count(Instant now, const Attendee& viewer, const Spine& live) const {
  return is_common_young_ && viewer.has_tenure() && viewer.stage() <= Stage::kAccepted &&
         !stream_.is_cut_off(now) &&
         stream_.cache.trail(viewer.gate().report().confirmed.newest, stream_.clock.at(now)) <=
             stream_.lag_limit - kPromotionMargin &&
         holds_all_in_use(viewer, live);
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
  if (common_age_ > (viewer.stage() == Stage::kOnProbation ? kOldestHeldCommon : kOldestCommonForMembers))
    return false;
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
  const bool is_deaf = deaf_at_ >= now - 2 * kReportInterval && viewer.heard_at_ < now - kSilent &&
                       viewer.progressed_at_ > now - kRootLagLimit && trail < kRootLagLimit + kLiveTrail;
  // After this relay stood still, what they have said is yet to be read.
  return viewer.is_member() && (is_deaf || woken_at_ > now - kReportInterval) &&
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

bool Membership::is_reported(FrameId id) const {
  return std::find(reported_.begin(), reported_.end(), id) != reported_.end();
}

// Every change of a stage comes through here, but for the end of a session.
void Membership::move(Instant now, Attendee& viewer, Stage stage) {
  const Stage before = std::exchange(viewer.stage_, stage);
  viewer.staged_at_ = now;
  if (wire::is_counted(stage) != wire::is_counted(before)) change(viewer, wire::is_counted(stage));
  if (wire::is_counted(stage)) viewer.spent_serial_ = viewer.paid_.serial;
  if (stage == Stage::kClosing) viewer.credited_key_ = {};
  if (before == Stage::kClosing && stage == Stage::kReleased) {
    viewer.issued_ =
        notary_.signed_for(viewer.viewer(), stream_.cache.epoch(), {.serial = viewer.gate().report().number});
  }
  if (stage == Stage::kInvited) viewer.was_invited_ = true;
  if (stage == Stage::kReleased) post_release(now, viewer, before == Stage::kClosing);
}

// When most members are silent the fault is this relay's, and they are too many for its reports.
void Membership::post_release(Instant now, const Attendee& viewer, bool was_counted) {
  if (viewer.heard_at_ >= now - kSilent || (was_counted && deaf_at_ > now - kCutOffAfter)) return;
  releases_.post(viewer.viewer(), viewer.gate().report().tenure, was_counted ? viewer.issued_.serial : 0);
}

void Membership::change(const Attendee& viewer, bool member) {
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
  for (Attendee* viewer : viewers) let_go(reviewed_at_, *viewer);
  reported_.clear();
}

void Membership::drop_all(Instant now, std::span<Attendee* const> viewers) {
  for (Attendee* viewer : viewers) {
    if (is_lost_with_relay(*viewer)) move(now, *viewer, Stage::kDropped);
  }
}

void Membership::end_session(std::span<Attendee* const> viewers) {
  for (Attendee* viewer : viewers) {
    if (is_lost_with_relay(*viewer)) viewer->stage_ = Stage::kDropped;
  }
  reported_.clear();
  view_ = 0;
}

}  // namespace holdfast::inline core
