#pragma once

#include <map>
#include <string>

#include "lab/check/occupancy.h"
#include "lab/check/tally.h"

namespace holdfast::inline lab::check {

// What is summed over all the viewers of a run, whatever their lectures.
struct Turnout {
  using ByLink = std::map<std::string, Tally>;

  explicit Turnout(const World& world)
      : served(world.is_described() ? world.start->min_admitted.size() : 0) {}

  void merge(const Turnout& other);
  [[nodiscard]] Figures figures() const;
  // Once all are in: judges `max_viewers`, `min_admitted` and required refusals.
  void conclude(const World& world, Findings& findings, Report& report) const;

  ByLink in_real_time;  // or in a simulation
  ByLink others;        // in modelled time, or never born
  bool has_modelled = false;
  Occupancy occupancy;
  ViewerCounts counts;
  std::vector<std::uint32_t> served;  // at each time in min_admitted
};

}  // namespace holdfast::inline lab::check
