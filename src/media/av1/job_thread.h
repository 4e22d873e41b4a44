#pragma once

#include <sys/resource.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

namespace holdfast::inline media {

// A thread that runs jobs in the order given. Those not begun when it is destroyed are dropped.
class JobThread {
 public:
  void post(std::function<void()> job) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    posted_.notify_one();
  }

  // Returns when the job is done.
  void call(const std::function<void()>& job) {
    std::packaged_task<void()> task(job);
    std::future<void> done = task.get_future();
    post([task = std::make_shared<decltype(task)>(std::move(task))] { (*task)(); });
    done.get();
  }

  // From then on it gives way to other threads, and so do those that its jobs start. That cannot be undone.
  void be_nicer(int by) {
    post([by] { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + by); });
  }

 private:
  std::function<void()> wait_for_job(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, stop, [this] { return !jobs_.empty(); });
    if (stop.stop_requested()) return nullptr;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<std::function<void()>> jobs_;
  std::jthread thread_{[this](const std::stop_token& stop) {
    while (const std::function<void()> job = wait_for_job(stop)) job();
  }};
};

}  // namespace holdfast::inline media
