#include "media/input/device_thread.h"

#include <atomic>

#include "transport/net/thread_start.h"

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
  std::unique_ptr<JobThread> next;
  if (!try_to_start([&] { next = std::make_unique<JobThread>(); })) return false;
  ++left_behind;
  start_detached([hung = std::shared_ptr(std::exchange(thread_, std::move(next)))]() mutable {
    hung.reset();
    --left_behind;
  });
  return true;
}

}  // namespace holdfast::inline media
