#include "core/viewer/playout/presenter.h"

#include <utility>

#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kLongestGap = 95ms;       // with a frame in hand
constexpr Duration kRefreshInterval = 16ms;  // a screen shows no more than this
constexpr Duration kFrameInterval = 33ms;
constexpr Duration kReplayInterval = 50ms;
constexpr Duration kReserve = 200ms;
constexpr Duration kHoleWait = 40ms;
constexpr Duration kHopeless = 10s;
constexpr Duration kOldestOnSlowLink = 2 * wire::kAlwaysReplayed;
}  // namespace

void Presenter::on_notice(Instant now, const wire::Notice& notice, Carrier carrier) {
  welcomed_at_ = std::min(welcomed_at_, now);
  set_clock(now, notice.epoch, notice.source_now);
  delay_.on_link(now, notice.round_trip, notice.playout, carrier);
  absence_.on_notice(now, clock_.at(now) - notice.source_now);
  absence_.set_round_trip(delay_.round_trip());
}

void Presenter::set_clock(Instant now, Epoch epoch, SourceTime reading) {
  if (std::exchange(clock_epoch_, epoch) != epoch) {
    clock_ = {};
    newest_captured_ = {};
    displayed_ = {};
    displayed_captured_ = {};
  }
  clock_.observe(now, reading);
}

void Presenter::on_clock_step(Instant now, Epoch epoch, SourceTime reading) {
  if (epoch != clock_epoch_) return;
  clock_ = {};
  clock_.observe(now, reading);
}

void Presenter::on_arrival(Instant now, const FrameHeader& header, std::size_t bytes) {
  if (header.epoch != clock_epoch_) set_clock(now, header.epoch, header.captured);
  newest_captured_ = std::max(newest_captured_, header.captured);
  if (store_.queue().size() == 1) resumed_at_ = now;
  if (header.id == store_.newest_spine()) shift_.on_step(now, bytes, lateness(now, header));
  if (!is_replayed(now, header)) delay_.on_arrival(lateness(now, header));
}

std::optional<Duration> Presenter::on_displayed(Instant at, const FrameHeader& header) {
  const Duration gap = at - std::exchange(displayed_at_, at);
  displayed_ = header.id;
  displayed_captured_ = header.captured;
  absence_.on_displayed(at);
  if (gap_counts_ && !is_replayed(at, header)) usual_gap_ += (std::min(gap, kFreeze) - usual_gap_) / 64;
  return std::exchange(gap_counts_, true) ? std::optional(gap) : std::nullopt;
}

void Presenter::set_visible(bool visible) {
  visible_ = visible;
  gap_counts_ = gap_counts_ && visible;
}

Instant Presenter::due_at(Instant now) const {
  // Seconds of frames are in hand, and one that went early would shut out those still to come before it.
  if (is_shifted()) return std::max(now + delay() - lateness(now, first()), displayed_at_ + kRefreshInterval);
  if (const std::optional<Instant> at = restart_at(now)) return *at;
  // A link that carries few frames has longer holes to cover.
  const Duration longest = std::clamp(2 * usual_gap_, kLongestGap, kFreeze);
  // A large frame that is trickling in shows how long the hole will last.
  const Duration rest = from_seconds(still_to_come_ * to_seconds(overdue(now)));
  const Duration hole = std::max(std::min(3 * overdue(now), longest), is_replayed(now, first()) ? 0ms : rest);
  const Duration spread = std::min(hole / std::ssize(store_.queue()), longest);
  const Duration spacing = std::max(spread, is_replayed(now, first()) ? kReplayInterval : kRefreshInterval);
  const Instant on_time =
      now + delay_.value() - lateness(now, first()) + (store_.has_hole() ? kHoleWait : 0ms);
  const Instant latest = gap_counts_ ? displayed_at_ + longest : kNever;
  return std::max(std::min(on_time, latest), displayed_at_ + spacing);
}

// Nothing can follow a first frame until its confirmation has been to the relay and back, so it waits a
// little for company.
std::optional<Instant> Presenter::restart_at(Instant now) const {
  if (store_.queue().size() > 1) return std::nullopt;
  const Duration round_trip = delay_.round_trip();
  // Once that time has passed, either a fault has put it off or haste cannot keep the promise.
  const Instant due_at = absence_.deadline(now);
  Instant promised_at = resumed_at_ < due_at + kFreeze ? due_at - kRefreshInterval : kNever;
  // The deadline only guesses at blocks, so a joiner that has been seated that long waits for nothing.
  if (displayed_at_ < welcomed_at_)
    promised_at = std::min(promised_at, std::min(welcomed_at_, resumed_at_) + kAnswerDue - kFreeze);
  if (displayed_ == FrameId{}) return std::min(resumed_at_ + round_trip + kFreeze, promised_at);
  if (first().on_spine() && resumed_at_ - displayed_at_ > kLongestGap) return resumed_at_ + round_trip / 4;
  return std::nullopt;
}

Presenter::Action Presenter::action(Instant now, bool may_never_catch_up) const {
  const auto& queue = store_.queue();
  const auto not_due = std::ranges::find_if(queue, [&](const ReferenceStore::Queued& each) {
    return lateness(now, each.frame.header()) < delay();
  });
  // A replay keeps only the frames that it needs to last through a burst of loss, and passes over none of
  // those.
  const auto reserve = std::max<std::ptrdiff_t>(2, kReserve / std::max(kReplayInterval, usual_gap_));
  const auto first_kept = not_due - std::min(reserve, not_due - queue.begin());
  const bool is_worth_showing =
      first_kept == queue.begin() || !is_replayed(now, first()) || (may_never_catch_up && first().on_spine());
  // Another leader's line can begin further back. A last picture from the future is of a clock that has
  // stepped.
  const bool goes_back = first().captured < displayed_captured_ && displayed_captured_ <= clock_.at(now);
  const bool is_new = first().id > displayed_ && !goes_back;
  if (visible_ && !is_unseen(now) && is_new && is_worth_showing) return Action::kDisplay;
  if (first().is_leaf()) return Action::kPassOver;
  const auto spine =
      std::ranges::find_if(queue, [](const auto& each) { return each.frame.header().on_spine(); });
  return !first().on_spine() && spine <= first_kept ? Action::kPassOverToSpine : Action::kDecodeOnly;
}

// In case no other comes by the deadline.
std::optional<Instant> Presenter::kept_until(Instant now) const {
  if (store_.queue().size() > 1 || !is_unseen(now)) return std::nullopt;
  return std::max(absence_.deadline(now), now + kRefreshInterval);
}

bool Presenter::is_unseen(Instant now) const {
  // A joiner is glad of any picture, and its key has aged on the way. One who returns may have old frames in
  // hand, which nothing can follow yet.
  const Duration oldest = displayed_ == FrameId{}
                              ? wire::kOldestKey + absence_.key_time() + delay_.round_trip() + kFreeze
                          : absence_.is_only_slow(now) ? kOldestOnSlowLink
                                                       : wire::kAlwaysReplayed * 2 / 3;
  const Duration late = lateness(now, first()) - shift_.value();
  if (absence_.state(now) != Absence::State::kShowing)
    return absence_.state(now) == Absence::State::kDark && late > oldest;
  // A replay from so far back that has been broken off will give way to a key.
  return late > kHopeless && resumed_at_ - displayed_at_ > 2 * kLongestGap && !absence_.is_only_slow(now);
}

Duration Presenter::overdue(Instant now) const {
  return clock_.at(now) - newest_captured_ - std::max(kFrameInterval, usual_gap_) - delay_.usual();
}

// The viewer is catching up, and the frame is not merely late.
bool Presenter::is_replayed(Instant now, const FrameHeader& header) const {
  return lateness(now, header) > delay() + 300ms;
}

Duration Presenter::age(Instant now, const FrameHeader& header) const {
  return lateness(now, header) + delay_.round_trip() / 2;
}

Duration Presenter::lateness(Instant now, const FrameHeader& header) const {
  return clock_.at(now) - header.captured;
}

}  // namespace holdfast::inline core
