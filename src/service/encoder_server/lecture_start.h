#pragma once

#include <atomic>

#include "service/agent/duty.h"

namespace holdfast::inline service {

// From when until when a pooled encoder may show what its sender made, on the monotonic clock. So it needs no
// agent and no control at either. Thread-safe.
class LectureStart {
 public:
  // A start that has come is never put off, though an agent that has just started errs on the late side.
  void follow(const Duty& duty);
  [[nodiscard]] std::pair<Instant, Instant> at(bool is_page) const {
    return {is_page ? std::min<Instant>(any_, page_) : any_.load(), end_};
  }

 private:
  std::atomic<Instant> any_ = kNever;
  std::atomic<Instant> page_ = kNever;
  std::atomic<Instant> end_ = kNever;
  std::optional<CampusTime> sure_origin_;
};

}  // namespace holdfast::inline service
