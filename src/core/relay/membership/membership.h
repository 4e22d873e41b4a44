#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/relay/membership/attendee.h"
#include "core/relay/stream.h"

namespace holdfast::inline core {

// Who counts in a relay's session, and which spine frames they all hold.
// Within a session it never takes back a frame that it has reported while that frame may still be used.
class Membership {
 public:
  Membership(const Stream& stream, Recorder& recorder) : stream_(stream), recorder_(recorder) {}

  // Demotes, promotes, and returns what the new view holds.
  wire::Holdings review(Instant now, std::span<Attendee* const> viewers);
  // For one that answers its invitation. Until then it would need no key if this relay were lost, and from
  // then on it must assume that it does.
  void promote_if_invited(Instant now, Attendee& viewer);
  // For a viewer that leaves, or no longer holds what it confirmed.
  void demote(Attendee& viewer);
  // Into the session that has just replaced the last, before its members could be dropped.
  void carry_over(std::span<Attendee* const> viewers);
  void end_epoch(std::span<Attendee* const> viewers);
  // Each member must earn its membership again.
  void end_session(std::span<Attendee* const> viewers);
  // The session goes on, but each member needs a key again.
  void drop_all(std::span<Attendee* const> viewers);

  [[nodiscard]] bool is_lost_with_relay(const Attendee& viewer) const;
  [[nodiscard]] std::uint32_t view() const { return view_; }

 private:
  using Spine = std::vector<const FrameHeader*>;

  [[nodiscard]] bool is_reported(FrameId id) const;
  [[nodiscard]] bool keeps_up(const Attendee& viewer, const Spine& live, SourceTime now) const;
  [[nodiscard]] bool may_be_unheard(Instant now, const Attendee& viewer) const;
  [[nodiscard]] bool may_count(Instant now, const Attendee& viewer, const Spine& live) const;
  void promote(Instant now, Attendee& viewer);
  [[nodiscard]] bool holds_all_in_use(const Attendee& viewer, const Spine& live) const;
  Spine survey_spine(SourceTime source_now);
  void measure_common_age(const Spine& live, SourceTime source_now);
  void forget_old_frames(Spine& live);
  void add_reported(const std::vector<FrameId>& frames);
  void change(Attendee& viewer, bool member);

  const Stream& stream_;
  Recorder& recorder_;
  std::uint32_t view_ = 0;
  FrameId common_{};
  SourceTime common_captured_{};
  Duration common_age_{};  // at the last review
  bool is_common_young_ = false;
  Instant deaf_at_ = kLongAgo;  // when most members were last found silent
  std::vector<FrameId> reported_;
  std::map<ViewerId, Instant> lagged_at_;  // those demoted for trailing, lately
};

}  // namespace holdfast::inline core
