#include "av1/capturer.h"

#include <algorithm>
#include <utility>

#include "av1/change_guess.h"
#include "av1/wait.h"
#include "net/clock.h"

namespace holdfast {
namespace {

constexpr Duration kPeriod = Duration{1s} / kCapturesPerSecond;
// Past this the oldest is dropped, and the next one answers for its change.
constexpr std::size_t kMaxUntaken = 64;

}  // namespace

Capturer::Capturer(std::function<void()> wake)
    : wake_(std::move(wake)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Capturer::show(SharedPicture picture, Instant at) {
  const std::scoped_lock lock(mutex_);
  fresh_ = std::move(picture);
  fresh_at_ = at;
  shown_.notify_one();
}

void Capturer::stop() {
  thread_.request_stop();
}

std::optional<Capturer::Taken> Capturer::take() {
  const std::scoped_lock lock(mutex_);
  if (untaken_.empty()) return std::nullopt;
  const Capture capture = untaken_.front();
  untaken_.pop_front();
  return Taken{capture, captured_};
}

void Capturer::run(const std::stop_token& stop) {
  const auto has_fresh = [this] { return fresh_ != nullptr; };
  std::unique_lock lock(mutex_);
  if (!shown_.wait(lock, stop, has_fresh)) return;
  lock.unlock();

  // Pictures at the frame rate fall in the middle of their periods, where jitter costs nothing.
  const Instant origin = monotonic_now() - (kPeriod / 2);
  SharedPicture last;
  Instant last_at = kLongAgo;
  for (std::int64_t period = 0; sleep_until(stop, origin + (period * kPeriod)); ++period) {
    period = std::max(period, ((monotonic_now() - origin) / kPeriod) - 1);  // the process was paused
    lock.lock();
    const bool is_fresh =
        shown_.wait_until(lock, stop, to_steady(origin + ((period + 1) * kPeriod)), has_fresh);
    SharedPicture picture = is_fresh ? std::exchange(fresh_, nullptr) : last;
    last_at = std::max(is_fresh ? fresh_at_ : monotonic_now(), last_at + Duration{1});
    lock.unlock();
    if (stop.stop_requested()) return;

    const bool comparable = last != nullptr && last->size() == picture->size();
    offer({.id = FrameId{static_cast<std::uint64_t>(period) + 1},
           .at = last_at,
           .change_bytes = comparable ? guess_change_bytes(*last, *picture) : 0},
          picture);
    last = std::move(picture);
  }
}

void Capturer::offer(Capture capture, SharedPicture picture) {
  {
    const std::scoped_lock lock(mutex_);
    captured_ = std::move(picture);
    untaken_.push_back(capture);
    if (untaken_.size() > kMaxUntaken) {
      untaken_[1].change_bytes = std::max(untaken_[0].change_bytes, untaken_[1].change_bytes);
      untaken_.pop_front();
    }
  }
  wake_();
}

}  // namespace holdfast
