#pragma once

#include <mutex>
#include <utility>

namespace holdfast::inline service {

// A value that one thread publishes now and then, and others copy.
template <typename Value>
class Snapshot {
 public:
  void publish(Value value) {
    const std::scoped_lock lock(mutex_);
    std::swap(value_, value);
  }

  [[nodiscard]] Value get() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

 private:
  mutable std::mutex mutex_;
  Value value_{};
};

}  // namespace holdfast::inline service
