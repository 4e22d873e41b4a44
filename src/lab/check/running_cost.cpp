#include "lab/check/running_cost.h"

#include <algorithm>

namespace holdfast::inline lab::check {

void RunningCost::sum_up() {
  std::ranges::stable_sort(captures_, {}, &Capture::at);
  for (std::size_t index = 1; index < captures_.size(); ++index) {
    captures_[index].bytes_so_far += captures_[index - 1].bytes_so_far;
  }
}

std::uint64_t RunningCost::bytes(TimeSpan span) const {
  const auto before = [&](TrueTime at) {
    const std::int64_t count = captures_before(at);
    return count == 0 ? 0 : captures_[count - 1].bytes_so_far;
  };
  return span.from < span.until ? before(span.until) - before(span.from) : 0;
}

std::int64_t RunningCost::captures_before(TrueTime at) const {
  return std::ranges::lower_bound(captures_, at, {}, &Capture::at) - captures_.begin();
}

}  // namespace holdfast::inline lab::check
