#pragma once

#include <atomic>

namespace holdfast {

// Guards a few instructions that the shards of a relay share. It needs nothing of the system, so the cores
// may use it.
class SpinLock {
 public:
  class Held {
   public:
    explicit Held(SpinLock& lock) : lock_(lock) {
      while (lock_.taken_.exchange(true, std::memory_order_acquire)) {
        while (lock_.taken_.load(std::memory_order_relaxed)) {
        }
      }
    }
    ~Held() { lock_.taken_.store(false, std::memory_order_release); }
    Held(const Held&) = delete;
    Held& operator=(const Held&) = delete;

   private:
    SpinLock& lock_;
  };

 private:
  std::atomic<bool> taken_ = false;
};

}  // namespace holdfast
