#pragma once

#include "core/relay/delivery/feed_view.h"
#include "core/relay/delivery/key_delivery.h"
#include "core/relay/delivery/recovery.h"
#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {

// Gets a viewer what replay cannot give it: the remedy that choose_remedy() names, and a key for membership.
class CatchUp {
 public:
  // Within 10 s a viewer is promised a fresh picture or a refusal.
  static constexpr Duration kLongestReplay = 7s;

  struct Wants {
    bool new_key = false;
    bool anchor = false;
    bool faster_link = false;
    bool impossible_key = false;  // only a new key would do, and none can be made
  };

  void review_key(const FeedView& view) {
    if (view.gate.report().holds_key) keys_.abandon();
    keys_.review(view.now, view.stream.cache.epoch(), view.attendee, view.sender);
  }
  void plan(const FeedView& view, bool can_replay);
  void give_up();
  void put_off_key(const Sender& sender) { keys_.put_off(sender); }

  [[nodiscard]] const KeyDelivery& keys() const { return keys_; }
  [[nodiscard]] const Wants& wants() const { return wants_; }

 private:
  void recover(const FeedView& view, bool can_replay);
  [[nodiscard]] RecoveryCase recovery_case(const FeedView& view, Duration behind, bool can_replay) const;
  void earn_membership(const FeedView& view, bool can_replay);
  static bool leaves_room_for_key(const FeedView& view, const CutFrame& key, bool can_replay);
  static bool is_present(const FeedView& view);

  KeyDelivery keys_;
  std::optional<FrameId> passed_over_key_;  // it is waiting for a newer one
  FrameId position_{};
  Instant stepped_at_ = kLongAgo;  // when that last changed
  FrameId picture_key_{};          // one that it is to go on from, and has not reached
  Duration least_behind_{};        // since it last went on from a key
  bool is_picture_key_old_ = false;
  Wants wants_;
};

}  // namespace holdfast::inline core
