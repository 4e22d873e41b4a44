#pragma once

#include <cstdint>
#include <vector>

#include "core/base/time.h"
#include "lab/check/report.h"

namespace holdfast::inline lab::check {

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

// Percentiles of an age, weighted by time. They err upward, by 0.2% at most.
class AgeHistogram {
 public:
  // The age grows from `first` for as long as `lasts`.
  void add(Duration first, Duration lasts);
  void merge(const AgeHistogram& other);

  [[nodiscard]] Spread spread_ms() const;

 private:
  // Only the ends of each stretch are counted, so that a long one costs no more than a short one.
  struct Bucket {
    std::int64_t opened = 0;  // stretches that start here, less those that end here
    std::int64_t sum = 0;     // of the ages at those starts, less those at those ends
  };

  std::vector<Bucket> buckets_;
  std::uint64_t samples_ = 0;
  std::int64_t total_ = 0;
  std::int64_t max_ = 0;
};

}  // namespace holdfast::inline lab::check
