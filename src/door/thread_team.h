#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace holdfast {

// Threads that work only while their owner waits for them, so that between two calls of run() it may touch
// anything that they do.
class ThreadTeam {
 public:
  using Work = std::function<void(std::size_t index)>;

  // The owner's thread is one of `size`.
  explicit ThreadTeam(std::size_t size);
  ~ThreadTeam();

  // Calls `work` on every thread at once, with index 0 on the caller's. Returns when all have finished.
  void run(const Work& work);

 private:
  void serve(std::size_t index);

  const Work* work_ = nullptr;  // null to end the threads
  std::atomic<std::uint32_t> rounds_ = 0;
  std::atomic<std::uint32_t> working_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace holdfast
