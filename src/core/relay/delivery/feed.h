#pragma once

#include <ranges>

#include "core/relay/delivery/catch_up.h"

namespace holdfast::inline core {

// Chooses what one viewer is sent: the next spine frame that its gate admits, the inner frames that can still
// be shown, and a key only when replay cannot do.
class Feed {
 public:
  // Comes after every report and every new frame, and before anything is sent.
  void plan(Instant now, const Stream& stream, Attendee& attendee, Sender& sender);

  void put_off_key(const Sender& sender) { catch_up_.put_off_key(sender); }

  [[nodiscard]] bool sends_key() const { return catch_up_.keys().is_sending(); }
  [[nodiscard]] bool wants_new_key() const { return catch_up_.wants().new_key; }
  [[nodiscard]] bool wants_anchor() const { return catch_up_.wants().anchor; }
  [[nodiscard]] bool sends_membership_key() const { return catch_up_.keys().is_for_membership(); }
  [[nodiscard]] Instant key_begun_at() const { return catch_up_.keys().started_at(); }
  [[nodiscard]] bool lacks_key() const { return catch_up_.wants().impossible_key; }
  [[nodiscard]] bool is_too_slow() const { return catch_up_.wants().faster_link; }
  // The viewer is far away and catching up, so each step of its picture takes a round trip.
  [[nodiscard]] bool is_held_by_gate() const { return is_held_by_gate_; }
  // It is one of many who replay what an outage has cost them.
  [[nodiscard]] bool is_returning() const { return is_returning_; }

 private:
  void cancel_useless(const FeedView& view);
  bool continue_spine(const FeedView& view) const;
  [[nodiscard]] double need_for(const FeedView& view, const CutFrame& spine) const;
  [[nodiscard]] bool hurries_back(const FeedView& view) const;
  [[nodiscard]] bool leads_to_live(const FeedView& view, const FrameHeader& step) const;
  void fill_in_spine(const FeedView& view) const;
  void share_return(const FeedView& view);
  void add_inner_frames(const FeedView& view) const;
  static void offer_inner(const FeedView& view, const SharedFrame& frame);
  static bool awaits_next_frame(const FeedView& view, const FrameHeader& inner);
  static bool has_time_for(const FeedView& view, const CutFrame& inner);
  static bool is_out_of_touch(const FeedView& view);
  static Duration inner_life(const FeedView& view);
  static bool is_expired(const FeedView& view, const FrameHeader& inner);

  CatchUp catch_up_;
  Instant spine_held_until_ = kLongAgo;
  Instant replay_held_until_ = kLongAgo;
  Instant away_at_ = kLongAgo;  // when it last did not answer, or waited for the key of its return
  Instant thin_until_ = kLongAgo;
  bool is_replaying_ = false;
  bool is_held_by_gate_ = false;
  bool is_returning_ = false;
};

}  // namespace holdfast::inline core
