#pragma once

#include <span>
#include <string_view>

#include "lab/check/histogram.h"
#include "lab/check/time/time_table.h"
#include "service/records/true_time.h"

namespace holdfast::inline lab::check {

// When a phase ended, and when it could have. Either is kForever if there is no such time.
struct PhaseEnd {
  TrueTime at = kForever;
  TrueTime limit = kForever;
};

// Sums up journeys that have the same phases. Any order of adding and merging gives the same figures.
class JourneyTally {
 public:
  JourneyTally(std::string_view name, std::vector<std::string_view> phases, std::size_t goal)
      : name_(name), names_(std::move(phases)), goal_(goal), phases_(names_.size()) {}

  // One that never reached its goal is left out.
  void add(const std::string& link, TrueTime began, std::span<const PhaseEnd> ends, bool is_in_a_fault);
  void merge(const JourneyTally& other);
  [[nodiscard]] Journey figures() const;

 private:
  struct Samples {
    Histogram ended;
    Histogram limit;
    Histogram took;
  };
  // The journeys of one link that took the same number of milliseconds.
  struct Slice {
    std::uint64_t count = 0;
    std::vector<Duration> took;
  };

  void add_tail(Journey& journey) const;

  std::string_view name_;
  std::vector<std::string_view> names_;
  std::size_t goal_;
  std::vector<Samples> phases_;
  Histogram in_a_fault_;
  std::map<std::string, std::map<std::int64_t, Slice>> slices_;
};

}  // namespace holdfast::inline lab::check
