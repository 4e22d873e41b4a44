#pragma once

#include "relay/gate.h"
#include "relay/stream.h"
#include "repair/sender.h"

namespace holdfast {

// Chooses what one viewer is sent: the next spine frame that its gate admits, the inner frames that can still
// be shown, and a key only when replay cannot do.
class Feed {
 public:
  // Comes after every report and every new frame, and before anything is sent.
  void plan(Instant now, const Stream& stream, const Gate& gate, Sender& sender);

  // Whether it has earned membership in the relay's session: by a key, or by being vouched for.
  [[nodiscard]] bool is_keyed() const { return keyed_; }
  void set_keyed(bool keyed);

  [[nodiscard]] bool wants_new_key() const { return wants_new_key_; }
  [[nodiscard]] bool wants_anchor() const { return wants_anchor_; }
  [[nodiscard]] bool is_too_slow() const { return too_slow_; }

 private:
  struct View {
    Instant now;
    SourceTime source_now;
    const Stream& stream;
    const Gate& gate;
    Sender& sender;
    FrameId position;
    FrameId decoded;
  };

  void finish_key(const View& view);
  void cancel_useless(const View& view);
  bool continue_spine(const View& view) const;
  static void add_inner_frames(const View& view);
  void consider_key(const View& view, bool spine_continues);
  void send_key(const View& view);
  static Duration key_age(const View& view);
  static Duration inner_life(const View& view);
  static bool is_expired(const View& view, const FrameHeader& inner);
  static double replay_cost(const View& view);

  bool keyed_ = false;
  SharedFrame key_;                         // the one being sent
  std::optional<FrameId> passed_over_key_;  // too old, so it waits for the next
  std::uint32_t keys_verified_before_ = 0;
  Instant key_started_at_ = kLongAgo;
  Instant spine_held_until_ = kLongAgo;
  bool wants_new_key_ = false;
  bool wants_anchor_ = false;
  bool too_slow_ = false;
};

}  // namespace holdfast
