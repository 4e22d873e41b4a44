#pragma once

#include <array>

#include "core/repair/feedback_timer.h"

namespace holdfast::inline core {

// When a viewer reports to the relay of one seat.
class ReportPace {
 public:
  // How the relay answers.
  struct Hearing {
    Instant answered_at;    // the newest report that it is known to have heard
    Instant answer_due_at;  // for the next
    Instant woken_at;       // before this, the viewer itself was not running
    Duration round_trip;
    bool has_window;  // the carrier stops sending when too much is unanswered
  };

  void request(Instant by) { timer_.request(by); }
  void on_piece(Instant now) { timer_.on_piece(now); }
  // Parity trails a frame closely. Anything later is a probe, so the last report was lost.
  void on_needless_piece(Instant now);
  // A whole step waits for its confirmation, so that is never held back.
  void on_spine_frame(Instant now) { urgent_at_ = now; }
  // Nothing waits for a leaf, so it is confirmed with the next frame.
  void on_leaf(Instant now);
  // The relay has waited a long time for this, so it is said twice.
  void on_end_of_pause(Instant now);
  void announce(Instant now, int repeats);
  void on_sent(Instant now);

  [[nodiscard]] Instant sent_at() const { return sent_at_; }
  [[nodiscard]] Instant due(const Hearing& hearing) const;

 private:
  FeedbackTimer timer_;
  Instant urgent_at_ = kLongAgo;
  Instant sent_at_ = kLongAgo;
  std::array<Instant, 32> sent_{};  // and the times before
  std::size_t sent_count_ = 0;
  int repeats_ = 0;  // of the newest confirmation, still to send
  Duration repeat_wait_{};
};

}  // namespace holdfast::inline core
