#include "media/input/device_thread.h"

#include <atomic>
#include <thread>

namespace holdfast::inline media {
namespace {

// A camera may take seconds over its first picture.
constexpr Duration kPatience = 10s;
// A device that works has finished by then, and its thread need not outlive the source.
constexpr Duration kPatienceToStop = 500ms;
// With so many, the newest call is waited for.
constexpr int kMaxLeftBehind = 16;

std::atomic<int> left_behind = 0;

}  // namespace

bool DeviceThread::gives_up(const std::stop_token& stop, Duration waited) {
  if (stop.stop_requested() ? waited < kPatienceToStop
                            : waited < kPatience || left_behind >= kMaxLeftBehind) {
    return false;
  }
  ++left_behind;
  std::thread([hung = std::exchange(thread_, std::make_unique<JobThread>())]() mutable {
    hung.reset();
    --left_behind;
  }).detach();
  return true;
}

}  // namespace holdfast::inline media
