#pragma once

#include <optional>

#include "core/base/source_clock.h"
#include "core/viewer/playout/absence.h"
#include "core/viewer/playout/playout_delay.h"
#include "core/viewer/playout/reference_store.h"
#include "core/viewer/playout/time_shift.h"
#include "core/wire/viewer_messages.h"

namespace holdfast::inline core {

// A longer gap between two pictures is a freeze.
inline constexpr Duration kFreeze = 250ms;

// When each frame is shown, and which are not. It only reads the store, so no mistake here can give a wrong
// picture.
//
// A frame is shown a fixed delay after its capture, so several are in hand. When the next ones are overdue,
// those in hand are spread out: with n of them left, the next waits kLongestGap / n. So a hole slows the
// picture down and does not stop it, and the same rule speeds it up again afterwards.
class Presenter {
 public:
  enum class Action : std::uint8_t { kDisplay, kDecodeOnly, kPassOver, kPassOverToSpine };

  explicit Presenter(const ReferenceStore& store) : store_(store) {}

  void on_notice(Instant now, const wire::Notice& notice, Carrier carrier);
  void on_clock_step(Instant now, Epoch epoch, SourceTime reading);
  void on_arrival(Instant now, const FrameHeader& header, std::size_t bytes);
  // Its frame lacks that many pieces for each that has come.
  void on_spine_piece(double still_to_come) { still_to_come_ = still_to_come; }
  // Returns the gap that this ends, unless the page was hidden or asleep in it.
  std::optional<Duration> on_displayed(Instant at, const FrameHeader& header);
  [[nodiscard]] Absence& absence() { return absence_; }
  [[nodiscard]] const Absence& absence() const { return absence_; }
  [[nodiscard]] TimeShift& shift() { return shift_; }
  [[nodiscard]] const TimeShift& shift() const { return shift_; }
  [[nodiscard]] bool is_shifted() const { return shift_.value() > Duration{}; }
  void set_visible(bool visible);
  [[nodiscard]] bool is_visible() const { return visible_; }
  void on_woken() { gap_counts_ = false; }

  // These are about the first frame in the store's queue.
  [[nodiscard]] std::optional<Instant> kept_until(Instant now) const;
  [[nodiscard]] Instant due_at(Instant now) const;
  [[nodiscard]] Action action(Instant now, bool may_never_catch_up) const;

  // The playout point is `delay` behind the source's clock.
  [[nodiscard]] SourceTime source_now(Instant now) const { return clock_.at(now); }
  [[nodiscard]] Duration delay() const { return is_shifted() ? shift_.value() : delay_.value(); }
  // An estimate of the time since its capture.
  [[nodiscard]] Duration age(Instant now, const FrameHeader& header) const;
  // How much later than usual the frame after the newest is.
  [[nodiscard]] Duration overdue(Instant now) const;
  [[nodiscard]] Epoch clock_epoch() const { return clock_epoch_; }
  [[nodiscard]] Instant displayed_at() const { return displayed_at_; }

 private:
  void set_clock(Instant now, Epoch epoch, SourceTime reading);
  [[nodiscard]] Duration lateness(Instant now, const FrameHeader& header) const;
  [[nodiscard]] std::optional<Instant> restart_at(Instant now) const;
  [[nodiscard]] bool is_unseen(Instant now) const;
  [[nodiscard]] bool is_replayed(Instant now, const FrameHeader& header) const;
  [[nodiscard]] const FrameHeader& first() const { return store_.queue().front().frame.header(); }

  const ReferenceStore& store_;
  Epoch clock_epoch_{};
  SourceClock clock_;
  PlayoutDelay delay_;
  TimeShift shift_;
  SourceTime newest_captured_{};
  Instant resumed_at_ = kLongAgo;  // when a frame last came with none in hand
  Instant welcomed_at_ = kNever;
  Absence absence_;
  FrameId displayed_{};
  SourceTime displayed_captured_{};
  Instant displayed_at_ = kLongAgo;
  Duration usual_gap_{};
  double still_to_come_ = 0;
  bool gap_counts_ = false;  // it has been visible and awake since the last picture
  bool visible_ = true;
};

}  // namespace holdfast::inline core
