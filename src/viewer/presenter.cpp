#include "viewer/presenter.h"

#include <utility>

namespace holdfast {
namespace {

constexpr Duration kRefreshInterval = 16ms;  // a screen shows no more than this
constexpr std::size_t kMaxOverdue = 3;       // frames shown in quick succession; earlier ones are passed over
constexpr Duration kReplayInterval = 130ms;  // not a fast-forward, and slow enough to keep a frame in hand
constexpr Duration kOverdue = 50ms;
constexpr Duration kStretch = 110ms;
constexpr Duration kLongestWait = 130ms;  // with a frame in hand
constexpr Duration kHoleWait = 40ms;      // for a missing frame, which is lost once a later one is decoded
constexpr Duration kNearlyLive = 900ms;
constexpr Duration kJammed = 1900ms;

}  // namespace

void Presenter::on_source_clock(Instant now, Epoch epoch, SourceTime reading, Duration round_trip) {
  if (std::exchange(clock_epoch_, epoch) != epoch) {
    clock_ = {};
    newest_news_ = {};
  }
  newest_news_ = std::max(newest_news_, reading);
  clock_.observe(now, reading);
  round_trip_ = round_trip;
  delay_.set_round_trip(round_trip);
}

void Presenter::on_clock_step(Instant now, Epoch epoch, SourceTime reading) {
  if (epoch != clock_epoch_) return;
  clock_ = {};
  clock_.observe(now, reading);
  newest_news_ = reading;
}

void Presenter::on_arrival(Instant now, const FrameHeader& header, bool is_restart) {
  if (std::exchange(epoch_, header.epoch) != header.epoch) {
    displayed_ = {};
    on_source_clock(now, header.epoch, header.captured, round_trip_);
  }
  if (header.epoch == clock_epoch_) newest_news_ = std::max(newest_news_, header.captured);
  delay_.on_arrival(now, is_restart ? Duration::max() : lateness(now, header));
}

std::optional<Duration> Presenter::on_displayed(Instant now, const FrameHeader& header) {
  const Duration gap = now - std::exchange(displayed_at_, now);
  displayed_ = header.id;
  displayed_lateness_ = lateness(now, header);
  hides_replay_until_ = kLongAgo;
  return std::exchange(gap_counts_, true) ? std::optional(gap) : std::nullopt;
}

void Presenter::set_visible(bool visible) {
  visible_ = visible;
  gap_counts_ = gap_counts_ && visible;
}

// A viewer that was live has no old pictures to hold back, and must not wait for word that the source is
// back.
void Presenter::set_source_lost(bool lost) {
  holds_replay_ = lost && (displayed_ == FrameId{} || displayed_lateness_ > delay_.limit() + round_trip_ / 2);
}

Instant Presenter::due_at(Instant now) const {
  const Duration late = lateness(now, first());
  // An old picture is worth showing only on the way to a live one.
  if (first().epoch != clock_epoch_ || (holds_replay_ && late > delay_.limit())) return kNever;
  const Instant on_time = now + (delay_.value() - late) + (store_.has_hole() ? kHoleWait : 0ms);
  // After a pause, the first frame in hand is shown early.
  const Instant due = gap_counts_ ? std::min(on_time, displayed_at_ + kLongestWait) : on_time;
  return std::max(due, displayed_at_ + spacing(now));
}

// When the next frames are overdue, the last one in hand is shown in the middle of the gap that is coming.
Duration Presenter::spacing(Instant now) const {
  if (is_replayed(now, last())) return kReplayInterval;
  const bool runs_dry = store_.queue().size() == 1 &&
                        std::max(lateness(now, last()), delay_.value()) > delay_.usual_limit() + kOverdue;
  return runs_dry ? kStretch : kRefreshInterval;
}

Presenter::Action Presenter::action(Instant now, bool may_never_catch_up) const {
  std::size_t due = 0;
  bool spine_is_due = false;
  for (const ReferenceStore::Queued& queued : store_.queue()) {
    if (lateness(now, queued.frame.header()) < delay_.value()) break;
    spine_is_due = spine_is_due || (due > 0 && queued.frame.header().on_spine());
    ++due;
  }
  const bool is_worth_showing = due <= most_shown_in_a_row(now) || (may_never_catch_up && first().on_spine());
  if (!is_hidden(now) && first().id > displayed_ && is_worth_showing) return Action::kDisplay;
  if (first().is_leaf()) return Action::kPassOver;
  return !first().on_spine() && spine_is_due ? Action::kPassOverToSpine : Action::kDecodeOnly;
}

// What trickles through a jammed link leads nowhere, since relays send nothing more until it has cleared.
bool Presenter::is_hidden(Instant now) const {
  const bool is_jammed = displayed_ != FrameId{} && clock_.at(now) - newest_news_ > kJammed;
  return !visible_ || is_jammed || (now < hides_replay_until_ && lateness(now, first()) > kNearlyLive);
}

// A replay keeps one frame in reserve, until a live one has come.
std::size_t Presenter::most_shown_in_a_row(Instant now) const {
  if (!is_replayed(now, first())) return kMaxOverdue;
  return lateness(now, last()) <= delay_.limit() ? 1 : 2;
}

bool Presenter::is_replayed(Instant now, const FrameHeader& header) const {
  return lateness(now, header) > delay_.limit() + delay_.value();
}

Duration Presenter::age(Instant now, const FrameHeader& header) const {
  return lateness(now, header) + round_trip_ / 2;
}

Duration Presenter::lateness(Instant now, const FrameHeader& header) const {
  return header.epoch == clock_epoch_ ? clock_.at(now) - header.captured : delay_.limit();
}

}  // namespace holdfast
