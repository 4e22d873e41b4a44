#pragma once

#include <utility>

#include "core/relay/delivery/gate.h"

namespace holdfast::inline core {

// What a relay knows of a viewer that it feeds, counts, or both: what it has confirmed, and the stage of its
// tenure. Only Membership changes it.
class Attendee {
 public:
  Attendee(Instant now, ViewerId viewer, Recorder& recorder)
      : viewer_(viewer), gate_(viewer, recorder), met_at_(now) {}

  [[nodiscard]] ViewerId viewer() const { return viewer_; }
  [[nodiscard]] const Gate& gate() const { return gate_; }
  [[nodiscard]] wire::Stage stage() const { return stage_; }
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  [[nodiscard]] bool is_member() const { return wire::is_counted(stage_); }
  [[nodiscard]] bool has_tenure() const { return gate_.report().tenure != 0; }
  // It has chosen this relay, and is not counted yet.
  [[nodiscard]] bool is_candidate() const { return has_tenure() && stage_ <= wire::Stage::kInvited; }
  [[nodiscard]] bool needs_key() const { return gate_.report().asks_for_key; }
  // It has chosen this relay, and needs no key to be counted.
  [[nodiscard]] bool is_keyed() const {
    return has_tenure() && !needs_key() && stage_ != wire::Stage::kDropped;
  }
  // For the operator's figures, in which a viewer stands where it is fed.
  [[nodiscard]] bool is_member_anywhere() const {
    return is_member() || (!has_tenure() && gate_.report().member);
  }

 private:
  friend class Membership;

  ViewerId viewer_;
  Gate gate_;
  wire::Stage stage_{};
  Instant met_at_;  // its stamps count from here
  Instant staged_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
  Instant fed_elsewhere_since_ = kNever;
  Instant progressed_at_ = kLongAgo;
  Instant leased_until_ = kLongAgo;
  wire::Credit paid_;               // for this tenure
  std::uint64_t spent_serial_ = 0;  // no credit up to this one is taken again
  wire::Credit issued_;
  FrameId credited_key_{};    // in this tenure
  bool was_invited_ = false;  // likewise
};

}  // namespace holdfast::inline core
