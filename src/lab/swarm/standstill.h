#pragma once

#include "lab/world/fault.h"

namespace holdfast::inline lab {

// A time in which a node runs no code, and only so much input can wait for it.
class Standstill {
 public:
  void extend(const Fault& fault) {
    if (fault.from >= until_) waiting_bytes_ = 0;
    until_ = std::max(until_, fault.until);
  }

  [[nodiscard]] TrueTime until() const { return until_; }

  // False if input that arrives at `now` is lost.
  bool takes(TrueTime now, std::size_t bytes) {
    if (now >= until_) return true;
    if (waiting_bytes_ + bytes > kStalledInputBytes) return false;
    waiting_bytes_ += bytes;
    return true;
  }

 private:
  TrueTime until_ = -kForever;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace holdfast::inline lab
