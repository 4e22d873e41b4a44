#pragma once

#include <ranges>

#include "relay/key_delivery.h"
#include "relay/recovery.h"
#include "relay/stream.h"

namespace holdfast {

// Chooses what one viewer is sent: the next spine frame that its gate admits, the inner frames that can still
// be shown, and a key only when replay cannot do.
class Feed {
 public:
  // Comes after every report and every new frame, and before anything is sent.
  void plan(Instant now, const Stream& stream, const Gate& gate, Sender& sender);

  // Whether it has earned membership in the relay's session: by a key, or by being vouched for.
  [[nodiscard]] bool is_keyed() const { return keys_.is_keyed(); }
  void set_keyed(bool keyed) { keys_.set_keyed(keyed); }

  [[nodiscard]] bool wants_new_key() const { return wants_new_key_; }
  [[nodiscard]] bool wants_anchor() const { return wants_anchor_; }
  [[nodiscard]] bool is_too_slow() const { return too_slow_; }

 private:
  using Versions = std::ranges::subrange<std::deque<SharedFrame>::const_reverse_iterator>;  // of one capture

  struct View {
    Instant now;
    SourceTime source_now;
    const Stream& stream;
    const Gate& gate;
    Sender& sender;
    FrameId position;
    FrameId decoded;
  };

  void cancel_useless(const View& view);
  bool continue_spine(const View& view) const;
  static double need_for(const View& view, const CutFrame& spine);
  static bool leads_to_live(const View& view, const FrameHeader& step);
  static void add_inner_frames(const View& view);
  static void add_capture(const View& view, Versions versions);
  static bool has_time_for(const View& view, const CutFrame& inner);
  void recover(const View& view, bool can_replay);
  [[nodiscard]] RecoveryCase recovery_case(const View& view, Duration behind, bool can_replay) const;
  void earn_membership(const View& view);
  static bool is_out_of_touch(const View& view);
  static bool is_present(const View& view);
  static Duration spine_period(const View& view);
  static Duration inner_life(const View& view);
  static bool is_expired(const View& view, const FrameHeader& inner);

  KeyDelivery keys_;
  std::optional<FrameId> passed_over_key_;  // it is waiting for a newer one
  FrameId picture_key_{};                   // one that it is to go on from, and has not reached
  Duration least_behind_{};                 // since it last went on from a key
  Instant blank_since_ = kNever;            // it has had no picture
  Instant spine_held_until_ = kLongAgo;
  bool is_picture_key_old_ = false;
  bool wants_new_key_ = false;
  bool wants_anchor_ = false;
  bool too_slow_ = false;
};

}  // namespace holdfast
