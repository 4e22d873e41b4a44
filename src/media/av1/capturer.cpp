#include "media/av1/capturer.h"

#include <algorithm>
#include <utility>

#include "media/av1/scroll_denoiser.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline media {
namespace {

// Past this the oldest is dropped, and the next one answers for its change.
constexpr std::size_t kMaxUntaken = 64;
// Half a second, for a new leader to code what the old one never sent. At 2560x1440 they take up to 88 MB.
constexpr std::size_t kMaxPictures = 16;

}  // namespace

Capturer::Capturer(std::function<void()> wake)
    : wake_(std::move(wake)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Capturer::show(SharedPicture picture, Instant at, std::optional<Made> made, const SenderStamp& stamp) {
  const std::scoped_lock lock(mutex_);
  made_ = made;
  stamp_ = stamp;
  fresh_ = std::move(picture);
  is_connected_ = true;
  fresh_shown_ = monotonic_now();
  fresh_at_ = std::min(at, fresh_shown_);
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
  const Instant origin = fresh_shown_;
  lock.unlock();

  SharedPicture input;
  Step step;
  Instant last_at = kLongAgo;
  for (std::int64_t period = 0;; ++period) {
    period = std::max(period, ((monotonic_now() - origin) / kCapturePeriod) - 2);  // the process was paused
    // Each capture takes the first picture to come within a period of its time. One that came earlier gives
    // way to the next, so that an input that runs ahead loses one picture instead of delaying them all.
    const Instant nominal = origin + (period * kCapturePeriod);
    lock.lock();
    shown_.wait_until(lock, stop, to_steady(nominal + kCapturePeriod),
                      [&] { return fresh_ != nullptr && fresh_shown_ >= nominal - kCapturePeriod; });
    last_at = std::max(fresh_ ? fresh_at_ : monotonic_now(), last_at + Duration{1});
    if (fresh_ && is_connected_) live_since_ = std::min(live_since_.load(), last_at);
    if (fresh_) input = std::exchange(fresh_, nullptr);
    const SenderStamp stamp = stamp_;
    Made made{last_at, last_at};
    if (made_) {
      made.latest = made_->latest + (last_at - fresh_at_);
      made.earliest = std::min(made_->earliest, made.latest);
    }
    lock.unlock();
    if (stop.stop_requested()) return;

    step = take_step(step.picture, input);
    offer({{.id = FrameId{static_cast<std::uint64_t>(period) + 1},
            .at = last_at,
            .change_bytes = step.change_bytes,
            .stamp = stamp},
           step.picture,
           made});
  }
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
