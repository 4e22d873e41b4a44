#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "service/recorder/order_book.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

// The recordings that were changed or used in the last minutes. Only these are looked at often, so the work
// of a second does not grow with the years. Thread-safe.
class LivelySet {
 public:
  void add(LectureId lecture) {
    const std::scoped_lock lock(mutex_);
    added_at_[lecture] = monotonic_now();
  }

  // By id.
  std::vector<LectureId> get() {
    const std::scoped_lock lock(mutex_);
    std::erase_if(added_at_,
                  [since = monotonic_now() - 2min](const auto& each) { return each.second < since; });
    std::vector<LectureId> lectures;
    lectures.reserve(added_at_.size());
    for (const auto& [lecture, at] : added_at_) lectures.push_back(lecture);
    return lectures;
  }

 private:
  std::mutex mutex_;
  std::map<LectureId, Instant> added_at_;
};

// What a library's recordings share.
struct LibraryCommons {
  explicit LibraryCommons(std::vector<std::filesystem::path> books) : orders(std::move(books)) {}

  OrderBook orders;
  LivelySet lively;
  std::atomic<Duration> uptime{};         // by which they age
  std::atomic<std::uint64_t> losses = 0;  // rises whenever one turns out to have lost entries
};

}  // namespace holdfast::inline service
