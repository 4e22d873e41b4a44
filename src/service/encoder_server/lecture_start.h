#pragma once

#include <atomic>

#include "service/agent/duty.h"

namespace holdfast::inline service {

// From when a pooled encoder may show what its sender made, on the monotonic clock. So it needs no agent and
// no control at the start. Thread-safe.
class LectureStart {
 public:
  // A start that has come is never put off, though an agent that has just started errs on the late side.
  void follow(const Duty& duty);
  [[nodiscard]] Instant at(bool is_page) const {
    return is_page ? std::min<Instant>(any_, page_) : any_.load();
  }

 private:
  std::atomic<Instant> any_ = kNever;
  std::atomic<Instant> page_ = kNever;
};

}  // namespace holdfast::inline service
