#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace holdfast::inline core {

// From asking to a picture or a refusal. The promise adds three round trips and the time of a key.
inline constexpr Duration kAnswerDue = 2500ms;

// The time that a viewer has been without a picture, and the deadline by which it must show another. Until
// then it catches up unseen, by whatever means, in place of showing a stale picture that a key then replaces.
class Absence {
 public:
  enum class State : std::uint8_t {
    kShowing,
    kDark,     // it shows no stale frame
    kOverdue,  // it shows whatever it has
  };

  // One who holds a refusal has had its answer, and has no deadline until it asks again.
  void on_asked(Instant at, bool holds_refusal = false);
  void on_displayed(Instant at);
  // A relay was heard that has the stream, or that lacks it.
  void on_served(Instant now);
  void on_starved(Instant now);
  void on_slept(Duration span) { starved_for_ += span; }
  // A relay shows that it hears the viewer promptly.
  void on_answered(Instant now);
  // The promise adds the time that a key takes.
  void on_key_piece(Instant now);
  // It has `waited` so much longer than the quickest.
  void on_notice(Instant now, Duration waited);
  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }

  [[nodiscard]] State state(Instant now) const;
  // Its link has slowed to a trickle, or has a long queue. It has not been away, so its picture is not
  // hidden.
  [[nodiscard]] bool is_only_slow(Instant now) const;
  // A joiner's allows only for the blocks that it was told of, since any picture is better than none.
  [[nodiscard]] Instant deadline(Instant now) const;
  // What a relay has for a remedy, from when it hears this.
  [[nodiscard]] Duration time_left(Instant now) const;
  // How long the last key took to arrive.
  [[nodiscard]] Duration key_time() const { return key_piece_at_ - key_began_at_; }

 private:
  [[nodiscard]] Instant likely_deadline(Instant now) const;
  // Time with no relay that serves it is likely a block, which the promises leave out, beyond what finding
  // one may take.
  [[nodiscard]] Duration blocked_until(Instant now) const;

  Instant asked_at_ = kLongAgo;
  Instant dark_from_ = kLongAgo;
  Instant due_at_ = kLongAgo;
  Instant served_at_ = kLongAgo;
  Instant answered_at_ = kNever;
  Instant key_began_at_ = kLongAgo;
  Instant key_piece_at_ = kLongAgo;
  Instant starved_at_ = kLongAgo;
  Instant late_from_ = kLongAgo;  // the first and the last of an unbroken run of late notices
  Instant late_until_ = kLongAgo;
  Duration first_wait_{};
  Instant queued_at_ = kLongAgo;
  Duration starved_for_{};
  Duration told_of_block_{};  // since its last picture
  Duration search_left_{};
  Duration round_trip_{};
  bool has_been_fed_ = false;  // with no break since its last picture
  bool holds_refusal_ = false;
};

}  // namespace holdfast::inline core
