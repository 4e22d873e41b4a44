#pragma once

#include <span>
#include <vector>

#include "core/relay/membership/attendee.h"
#include "core/relay/membership/notary.h"
#include "core/relay/membership/release_board.h"
#include "core/relay/stream.h"

namespace holdfast::inline core {

// How well a relay hears some of its members.
struct Hearing {
  std::size_t members = 0;
  std::size_t silent = 0;
};

// Who counts in a relay's session, and which spine frames they all hold.
// Within a session it never takes back a frame that it has reported while that frame may still be used.
class Membership {
 public:
  Membership(const Stream& stream, Notary notary, Recorder& recorder)
      : stream_(stream), notary_(std::move(notary)), recorder_(recorder) {}

  // Returns false for a report that is not the newest.
  bool hear(Instant now, Attendee& viewer, const wire::ViewerReport& report);
  // Demotes, promotes, and returns what the new view holds.
  // `others` is of the relay's other sections.
  wire::Holdings review(Instant now, std::span<Attendee* const> viewers, Hearing others = {});
  // For one that has just accepted. From now on it must assume that it counts, so it does at once if it may.
  void promote_if_accepted(Instant now, Attendee& viewer);
  void on_shedding(Instant now) { shed_at_ = now; }
  // Ends a tenure that has been paid for.
  void let_go(Instant now, Attendee& viewer);
  // The credit goes along with the key, since this relay may die before it hears that the key has arrived.
  void on_key_sent(Attendee& viewer, FrameId key);
  // With `hands_over`, a member is given what it needs to be counted elsewhere before it is let go here.
  wire::Statement state(Instant now, const Attendee& viewer, bool hands_over = false) const;
  // For a viewer that is no member, and may not know that a relay has let it go.
  [[nodiscard]] wire::PassedRelease former_release(ViewerId viewer, const wire::ViewerReport& report) const;
  [[nodiscard]] const ReleaseBoard& releases() const { return releases_; }

  // Into the session that has just replaced the last, before its members could be dropped.
  void carry_over(std::span<Attendee* const> viewers);
  void end_epoch(std::span<Attendee* const> viewers);
  // Each that the root may be counting needs a key again.
  void end_session(std::span<Attendee* const> viewers);
  // Likewise, though the session goes on.
  void drop_all(Instant now, std::span<Attendee* const> viewers);

  [[nodiscard]] std::uint32_t view() const { return view_; }
  // At the last review.
  [[nodiscard]] Hearing hearing() const { return hearing_; }
  // At each turn of the relay, so that it knows when it has stood still.
  void on_running(Instant now);

 private:
  using Spine = std::vector<const FrameHeader*>;

  [[nodiscard]] bool is_reported(FrameId id) const;
  bool are_most_members_silent(Instant now, std::span<Attendee* const> viewers, Hearing others);
  [[nodiscard]] bool keeps_up(const Attendee& viewer, const Spine& live, SourceTime now) const;
  [[nodiscard]] bool may_be_unheard(Instant now, const Attendee& viewer) const;
  [[nodiscard]] bool may_count(Instant now, const Attendee& viewer, const Spine& live) const;
  void promote(Instant now, Attendee& viewer);
  void settle_claim(Instant now, Attendee& viewer);
  [[nodiscard]] bool has_moved_away(Instant now, const Attendee& viewer) const;
  [[nodiscard]] bool is_on_another_line(const Attendee& viewer) const;
  [[nodiscard]] bool ends_probation(const Attendee& viewer) const;
  [[nodiscard]] bool takes_credit(const Attendee& viewer) const;
  [[nodiscard]] bool holds_all_in_use(const Attendee& viewer, const Spine& live) const;
  Spine survey_spine(SourceTime source_now);
  void measure_common_age(const Spine& live, SourceTime source_now);
  void forget_old_frames(Spine& live);
  void add_reported(const std::vector<FrameId>& frames);
  void move(Instant now, Attendee& viewer, wire::Stage stage);
  void post_release(Instant now, const Attendee& viewer, bool was_counted);
  void change(const Attendee& viewer, bool member);

  const Stream& stream_;
  Notary notary_;
  Recorder& recorder_;
  std::uint32_t view_ = 0;
  FrameId common_{};
  SourceTime common_captured_{};
  Duration common_age_{};  // at the last review
  bool is_common_young_ = false;
  Instant reviewed_at_ = kLongAgo;
  Instant ran_at_ = kNever;
  Instant woken_at_ = kLongAgo;
  Instant shed_at_ = kLongAgo;  // when it last asked viewers to move
  Instant deaf_at_ = kLongAgo;  // when most members were last found silent
  Hearing hearing_;
  ReleaseBoard releases_;
  std::vector<FrameId> reported_;
};

}  // namespace holdfast::inline core
