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
  using Work = std::function<void(std::size_t part)>;

  // The owner's thread is one of `size`.
  explicit ThreadTeam(std::size_t size);
  ~ThreadTeam();

  // Calls `work` once for each of `size` parts, side by side, and returns when all are done. A thread takes
  // its own part, whose data its cache holds, and then any whose thread has not woken yet.
  void run(const Work& work);

 private:
  void serve(std::size_t own_part);
  void take_parts(std::size_t own_part, std::uint32_t round);

  const Work* work_ = nullptr;
  std::atomic<bool> stopping_ = false;
  std::atomic<std::uint32_t> round_ = 0;
  std::atomic<std::uint32_t> unfinished_ = 0;
  std::vector<std::atomic<std::uint32_t>> taken_in_;  // by part: the last round in which a thread took it
  std::vector<std::jthread> threads_;
};

}  // namespace holdfast
