#include "transport/net/thread_start.h"

#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

namespace holdfast::inline transport {
namespace {

using Work = std::shared_ptr<std::function<void()>>;

struct WaitingWork {
  std::mutex mutex;
  std::deque<Work> oldest_first;
};

WaitingWork& waiting_work() {
  static auto* const waiting = new WaitingWork;  // NOLINT(*-owning-memory): threads may start during exit
  return *waiting;
}

// What the work holds is let go of on its own thread, since that may wait.
bool start(const Work& work) {
  return try_to_start([&] { std::thread([work] { std::exchange(*work, nullptr)(); }).detach(); });
}

}  // namespace

void start_detached(std::function<void()> work) {
  const auto shared = std::make_shared<std::function<void()>>(std::move(work));
  if (start(shared)) return;
  const std::scoped_lock lock(waiting_work().mutex);
  waiting_work().oldest_first.push_back(shared);
}

void start_waiting_threads() {
  const std::scoped_lock lock(waiting_work().mutex);
  std::deque<Work>& waiting = waiting_work().oldest_first;
  while (!waiting.empty() && start(waiting.front())) waiting.pop_front();
}

}  // namespace holdfast::inline transport
