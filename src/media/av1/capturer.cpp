#include "media/av1/capturer.h"

#include <algorithm>
#include <utility>

#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline media {
namespace {

// Past this the oldest is dropped, and the next one answers for its change.
constexpr std::size_t kMaxUntaken = 64;
// Half a second, for a new leader to code what the old one never sent. At 2560x1440 they take up to 88 MB.
constexpr std::size_t kMaxPictures = 16;
// One large change is the turn of a page, and is forgotten in so many captures.
constexpr int kUnrestOfOne = 3;

}  // namespace

Capturer::Capturer(std::function<void()> wake)
    : wake_(std::move(wake)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Capturer::show(SharedPicture picture, Instant at, std::optional<Made> made, const SenderStamp& stamp) {
  const std::scoped_lock lock(mutex_);
  made_ = made;
  stamp_ = stamp;
  fresh_ = std::move(picture);
  is_connected_ = true;
  is_resting_ = false;
  fresh_shown_ = monotonic_now();
  fresh_at_ = std::min(at, fresh_shown_);
  shown_.notify_one();
}

void Capturer::rest() {
  const std::scoped_lock lock(mutex_);
  past_.clear();
  has_missed_pictures_ = true;
  if (!std::exchange(is_resting_, true)) shown_.notify_one();
}

void Capturer::show_past(Past past) {
  const std::scoped_lock lock(mutex_);
  if (!is_resting_ || !is_connected_) return;
  fresh_ = nullptr;
  past.at = std::min(past.at, monotonic_now());
  past_.push_back(std::move(past));
  if (past_.size() > kMaxPictures) past_.pop_front();
  shown_.notify_one();
}

void Capturer::confirm(Instant at) {
  const std::scoped_lock lock(mutex_);
  if (made_) made_->earliest = std::max(made_->earliest, at);
}

void Capturer::disconnect() {
  const std::scoped_lock lock(mutex_);
  is_connected_ = false;
  live_since_ = kNever;
}

void Capturer::stop() {
  thread_.request_stop();
}

std::optional<Capturer::Taken> Capturer::take(Instant until) {
  const std::scoped_lock lock(mutex_);
  if (untaken_.empty() || untaken_.front().capture.at > until) return std::nullopt;
  Taken taken = untaken_[untaken_.size() - std::min(untaken_.size(), kMaxPictures)];
  const SenderStamp stamp = std::exchange(taken.capture, untaken_.front().capture).stamp;
  taken.capture.stamp = stamp;
  untaken_.pop_front();
  return taken;
}

void Capturer::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!shown_.wait(lock, stop, [this] { return fresh_ != nullptr; })) return;
  origin_ = fresh_shown_;
  lock.unlock();

  while (true) {
    sit_out_rest(stop);
    period_ = std::max(period_, period_at(monotonic_now()) - 2);  // it has rested, or the process was paused
    // Each capture takes the first picture to come within a period of its time. One that came earlier gives
    // way to the next, so that an input that runs ahead loses one picture instead of delaying them all.
    const Instant nominal = time_of(period_);
    lock.lock();
    shown_.wait_until(lock, stop, to_steady(nominal + kCapturePeriod), [&] {
      return is_resting_ || !past_.empty() || (fresh_ != nullptr && fresh_shown_ >= nominal - kCapturePeriod);
    });
    if (stop.stop_requested()) return;
    if (!past_.empty() || (is_resting_ && !fresh_)) {
      lock.unlock();
      continue;
    }
    const Instant at = std::max(fresh_ ? fresh_at_ : monotonic_now(), last_at_ + Duration{1});
    if (fresh_ && is_connected_) live_since_ = std::min(live_since_.load(), at);
    input_ = {fresh_ ? std::exchange(fresh_, nullptr) : input_.picture, fresh_at_, made_, stamp_};
    lock.unlock();
    capture(at);
  }
}

// It goes by the same rule as run(), but by the pictures' times and not by the clock.
void Capturer::sit_out_rest(const std::stop_token& stop) {
  for (bool has_past = false;; has_past = true) {
    std::unique_lock lock(mutex_);
    shown_.wait(lock, stop, [this] { return !is_resting_ || fresh_ != nullptr || !past_.empty(); });
    if (std::exchange(has_missed_pictures_, false)) has_past = false;
    if (past_.empty()) {
      const Instant next_at = fresh_at_;
      lock.unlock();
      if (has_past) repeat_until(next_at);
      return;
    }
    Past past = std::move(past_.front());
    past_.pop_front();
    lock.unlock();

    period_ = std::max(period_, period_at(monotonic_now()) - static_cast<std::int64_t>(kMaxPictures) + 2);
    if (has_past) {
      repeat_until(past.at);
    } else {
      period_ = std::max(period_, period_at(past.at));
    }
    input_ = std::move(past);
    if (input_.at >= time_of(period_ - 1)) capture(input_.at);
  }
}

void Capturer::repeat_until(Instant at) {
  while (time_of(period_ + 1) < at) capture(time_of(period_));
}

void Capturer::capture(Instant at) {
  last_at_ = std::max(at, last_at_ + Duration{1});
  Made made{last_at_, last_at_};
  if (input_.made) {
    made.latest = input_.made->latest + (last_at_ - input_.at);
    made.earliest = std::min(input_.made->earliest, made.latest);
  }
  step_ = take_step(step_.picture, input_.picture);
  unrest_ = std::clamp(unrest_ + (step_.motion == Motion::kLittle ? -1 : kUnrestOfOne), 0, 4 * kUnrestOfOne);
  motion_ = unrest_ > kUnrestOfOne ? std::max(motion_, step_.motion) : Motion::kLittle;
  offer({{.id = FrameId{static_cast<std::uint64_t>(++period_)},
          .at = last_at_,
          .change_bytes = step_.change_bytes,
          .stamp = input_.stamp},
         step_.picture,
         made,
         motion_});
}

void Capturer::offer(Taken taken) {
  {
    const std::scoped_lock lock(mutex_);
    untaken_.push_back(std::move(taken));
    if (untaken_.size() > kMaxPictures) untaken_[untaken_.size() - kMaxPictures - 1].picture = nullptr;
    if (untaken_.size() > kMaxUntaken) {
      std::uint32_t& change_bytes = untaken_[1].capture.change_bytes;
      change_bytes = std::max(untaken_[0].capture.change_bytes, change_bytes);
      untaken_.pop_front();
    }
  }
  wake_();
}

}  // namespace holdfast::inline media
