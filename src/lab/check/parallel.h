#pragma once

#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace holdfast::inline lab::check {

// Calls work(worker, item) for each item, on one thread for each worker. An exception reaches the caller.
template <typename Worker, typename Work>
void for_each_in_parallel(std::vector<Worker>& workers, std::size_t items, Work work) {
  std::atomic<std::size_t> next = 0;
  const auto take_items = [&](Worker& worker) {
    for (std::size_t item = next++; item < items; item = next++) {
      work(worker, item);
    }
  };
  std::vector<std::future<void>> others;
  for (std::size_t index = 1; index < workers.size(); ++index) {
    others.push_back(std::async(std::launch::async, take_items, std::ref(workers[index])));
  }
  take_items(workers.front());
  for (std::future<void>& other : others) {
    other.get();
  }
}

}  // namespace holdfast::inline lab::check
