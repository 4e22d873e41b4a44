#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "check/report.h"

namespace holdfast::check {

// Percentiles that err upward, by 0.2% at most. The mean and the maximum are exact.
class Histogram {
 public:
  void add(std::uint64_t value);
  void add(Duration span) { add(static_cast<std::uint64_t>(std::max(span, Duration{}).count())); }
  void merge(const Histogram& other);

  [[nodiscard]] Spread spread(double divisor) const;
  [[nodiscard]] Spread spread_ms() const { return spread(1000); }

 private:
  [[nodiscard]] std::uint64_t percentile(std::uint64_t per_mille) const;

  std::vector<std::uint64_t> buckets_;
  std::uint64_t samples_ = 0;
  std::uint64_t sum_ = 0;
  std::uint64_t max_ = 0;
};

}  // namespace holdfast::check
