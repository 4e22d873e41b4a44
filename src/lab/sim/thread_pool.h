#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace holdfast::inline lab::sim {

// Threads that do the same list of jobs, round after round. Each starts with its own share, which is still in
// its cache, and then helps the others. A round waits for jobs and not for threads, so a thread that the
// machine has put aside holds nobody up.
class ThreadPool {
 public:
  ThreadPool(unsigned threads, std::uint32_t jobs, std::function<void(std::uint32_t)> job);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  // The calling thread works too. Rethrows what a job threw.
  void run_round();

 private:
  struct alignas(64) Share {
    std::atomic<std::uint32_t> next;
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
  };

  void dismiss();
  void serve(std::size_t own);
  void work(std::size_t own);
  void attempt(std::uint32_t job);

  std::function<void(std::uint32_t)> job_;
  std::vector<Share> shares_;
  alignas(64) std::atomic<std::uint32_t> round_ = 0;
  std::atomic<bool> stopping_ = false;
  alignas(64) std::atomic<std::uint32_t> unfinished_ = 0;
  std::mutex failure_mutex_;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace holdfast::inline lab::sim
