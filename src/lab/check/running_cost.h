#pragma once

#include <cstdint>
#include <vector>

#include "service/records/lab_notes.h"

namespace holdfast::inline lab::check {

// The bytes of captures, to be summed over any span of time.
class RunningCost {
 public:
  void add(TrueTime captured, std::uint64_t bytes) { captures_.push_back({captured, bytes}); }
  // Once all are in.
  void sum_up();

  [[nodiscard]] std::uint64_t bytes(TimeSpan span) const;
  [[nodiscard]] std::int64_t captures_before(TrueTime at) const;

 private:
  struct Capture {
    TrueTime at{};
    std::uint64_t bytes_so_far = 0;
  };

  std::vector<Capture> captures_;
};

}  // namespace holdfast::inline lab::check
