#pragma once

#include "viewer/playout_delay.h"
#include "viewer/reference_store.h"

namespace holdfast {

// The playout's pacing: when each frame is shown, and which are not. It only reads the store, so no mistake
// here can give a wrong picture.
class Presenter {
 public:
  enum class Action : std::uint8_t { kDisplay, kDecodeOnly, kPassOver, kPassOverToSpine };

  explicit Presenter(const ReferenceStore& store) : store_(store) {}

  void on_source_clock(Instant now, Epoch epoch, SourceTime reading, Duration round_trip);
  void on_clock_step(Instant now, Epoch epoch, SourceTime reading);
  void expect_loss(double loss) { delay_.expect_loss(loss); }
  // `is_restart` is for a key that it goes on from, whose lateness says nothing of the link.
  void on_arrival(Instant now, const FrameHeader& header, bool is_restart);
  // Returns the gap that this ends, unless the page was hidden in it.
  std::optional<Duration> on_displayed(Instant now, const FrameHeader& header);

  void set_visible(bool visible);
  // After a long sleep it resumes at the live edge, and not with the pictures on the way there. A gap that it
  // slept through is no freeze of the stream.
  void on_woken(Instant now) {
    hides_replay_until_ = now + 2500ms;
    gap_counts_ = false;
  }
  void set_source_lost(bool lost);

  // Both are about the first frame in the store's queue.
  [[nodiscard]] Instant due_at(Instant now) const;
  [[nodiscard]] Action action(Instant now, bool may_never_catch_up) const;

  // The playout point is `delay` behind the source's clock.
  [[nodiscard]] SourceTime source_now(Instant now) const { return clock_.at(now); }
  [[nodiscard]] Duration delay() const { return delay_.value(); }
  // An estimate of the time since its capture.
  [[nodiscard]] Duration age(Instant now, const FrameHeader& header) const;
  [[nodiscard]] Epoch clock_epoch() const { return clock_epoch_; }
  [[nodiscard]] Instant displayed_at() const { return displayed_at_; }

 private:
  [[nodiscard]] Duration lateness(Instant now, const FrameHeader& header) const;
  [[nodiscard]] bool is_hidden(Instant now) const;
  [[nodiscard]] bool is_replayed(Instant now, const FrameHeader& header) const;
  [[nodiscard]] std::size_t most_shown_in_a_row(Instant now) const;
  [[nodiscard]] Duration spacing(Instant now) const;
  [[nodiscard]] const FrameHeader& first() const { return store_.queue().front().frame.header(); }
  [[nodiscard]] const FrameHeader& last() const { return store_.queue().back().frame.header(); }

  const ReferenceStore& store_;
  Epoch clock_epoch_{};
  SourceClock clock_;
  SourceTime newest_news_{};  // the latest reading of the clock, or capture, that has arrived
  Duration round_trip_{};
  PlayoutDelay delay_;
  Epoch epoch_{};  // of the frames
  FrameId displayed_{};
  Instant displayed_at_ = kLongAgo;
  Duration displayed_lateness_{};
  bool gap_counts_ = false;  // it has been visible since the last picture
  bool visible_ = true;
  bool holds_replay_ = false;
  Instant hides_replay_until_ = kLongAgo;
};

}  // namespace holdfast
