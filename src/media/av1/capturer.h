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
  };

  explicit Capturer(std::function<void()> wake);

  // A time in the future is taken as now. With no `made`, the picture is the sender's for as long as it is
  // shown.
  void show(SharedPicture picture, Instant at, std::optional<Made> made = {}, const SenderStamp& stamp = {});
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
  std::atomic<Instant> live_since_ = kNever;
  std::deque<Taken> untaken_;
  std::jthread thread_;
};

}  // namespace holdfast::inline media
