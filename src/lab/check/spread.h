#pragma once

#include <cstdint>
#include <optional>

namespace holdfast::inline lab {

// Empty when there are no samples.
using Figure = std::optional<double>;

struct Spread {
  std::uint64_t samples = 0;
  Figure mean;
  Figure p50;
  Figure p90;
  Figure p99;
  Figure p999;
  Figure max;
};

}  // namespace holdfast::inline lab
