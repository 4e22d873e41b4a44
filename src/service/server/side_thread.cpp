#include "service/server/side_thread.h"

#include <condition_variable>
#include <mutex>
#include <optional>
#include <utility>

#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

// Time enough for a job that waits for nothing, which must not be at work while the libraries shut down.
constexpr Duration kLongestLastJob = 500ms;

}  // namespace

struct SideThread::Shared {
  void work(std::optional<Duration> period, const Job& job) {
    std::unique_lock lock(mutex);
    const auto is_called = [this] { return is_asked || loop == nullptr; };
    if (!period) changed.wait(lock, is_called);
    while (loop != nullptr) {
      const bool was_asked = std::exchange(is_asked, false);
      lock.unlock();
      Sequel sequel = job(was_asked);
      lock.lock();
      if (sequel && loop != nullptr) loop->post(std::move(sequel));
      if (period) {
        changed.wait_for(lock, *period, is_called);
      } else {
        changed.wait(lock, is_called);
      }
    }
  }

  EventLoop* loop = nullptr;  // null once its owner has gone
  std::mutex mutex;
  std::condition_variable changed;
  bool is_asked = false;
  bool has_ended = false;
};

SideThread::SideThread(EventLoop& loop, std::optional<Duration> period, Job job)
    : shared_(std::make_shared<Shared>()) {
  shared_->loop = &loop;
  start_detached([shared = shared_, period, job = std::move(job)]() mutable {
    shared->work(period, std::exchange(job, nullptr));
    const std::scoped_lock lock(shared->mutex);
    shared->has_ended = true;
    shared->changed.notify_all();
  });
}

SideThread::~SideThread() {
  std::unique_lock lock(shared_->mutex);
  shared_->loop = nullptr;
  shared_->changed.notify_all();
  shared_->changed.wait_for(lock, kLongestLastJob, [this] { return shared_->has_ended; });
}

void SideThread::ask() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->is_asked = true;
  shared_->changed.notify_all();
}

}  // namespace holdfast::inline service
