#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "core/base/age_mark.h"
#include "core/source/source.h"
#include "media/av1/picture.h"
#include "media/av1/scroll_denoiser.h"

namespace holdfast::inline media {

inline constexpr int kCapturesPerSecond = 30;
inline constexpr Duration kCapturePeriod = Duration{1s} / kCapturesPerSecond;

// Turns pictures that come at any rate into one capture for each period. A new picture is captured as soon
// as it comes, and a period that brings none repeats the last. Scrolls are denoised here, beside the encoding
// of the capture before. Any thread may call.
class Capturer {
 public:
  struct Taken {
    Capture capture;
    SharedPicture picture;  // a later capture's, if this one was left for over half a second
    Made made;
    Motion motion{};  // that has gone on for more than the turn of a page
  };

  struct Past {
    SharedPicture picture;
    Instant at;
    std::optional<Made> made;
    SenderStamp stamp;
  };

  explicit Capturer(std::function<void()> wake);

  // A time in the future is taken as now. With no `made`, the picture is the sender's for as long as it is
  // shown.
  void show(SharedPicture picture, Instant at, std::optional<Made> made = {}, const SenderStamp& stamp = {});
  // The pictures that follow are not shown, so it makes no captures until one is.
  void rest();
  // Before that one, each of these gives the captures that it would have had in its time, up to half a second
  // ago. It is ignored unless the capturer rests, and is connected.
  void show_past(Past past);
  // The last picture was still on the sender's screen at that time. Silence alone may be a stall.
  void confirm(Instant at);
  // What it captures from now on is left over, until the next picture is shown.
  void disconnect();
  // The time of the first capture that was not left over, or kNever while they all are.
  [[nodiscard]] Instant live_since() const { return live_since_; }
  void stop();
  // The oldest, if it was captured by `until`.
  std::optional<Taken> take(Instant until);

 private:
  void run(const std::stop_token& stop);
  [[nodiscard]] Instant time_of(std::int64_t period) const { return origin_ + (period * kCapturePeriod); }
  [[nodiscard]] std::int64_t period_at(Instant at) const { return (at - origin_) / kCapturePeriod; }
  void sit_out_rest(const std::stop_token& stop);
  void repeat_until(Instant at);
  void capture(Instant at);
  void offer(Taken taken);

  std::function<void()> wake_;
  std::mutex mutex_;
  std::condition_variable_any shown_;
  SharedPicture fresh_;  // shown, and not yet captured
  Instant fresh_at_;
  Instant fresh_shown_;
  std::optional<Made> made_;  // of the picture that was shown last
  SenderStamp stamp_;         // of that one
  bool is_connected_ = false;
  bool is_resting_ = false;
  bool has_missed_pictures_ = false;
  std::deque<Past> past_;
  std::atomic<Instant> live_since_ = kNever;
  std::deque<Taken> untaken_;

  // Its thread alone uses these.
  Instant origin_;
  std::int64_t period_ = 0;
  Past input_;
  Step step_;
  int unrest_ = 0;
  Motion motion_{};
  Instant last_at_ = kLongAgo;

  std::jthread thread_;
};

}  // namespace holdfast::inline media
