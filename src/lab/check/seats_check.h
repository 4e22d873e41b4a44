#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// Check 11. Whether it applies after a server is lost for good depends on how many were watching, so the
// verdicts wait until all viewers are in.
class SeatsCheck {
 public:
  explicit SeatsCheck(const World& world);

  void count(const Watch& watch);
  // `own` is a covered viewer's watch, with its own blocks only.
  void judge(const Watch& own);
  void merge(const SeatsCheck& other);
  // `lectures` are the checks of all the run's lectures, which share the relays' seats.
  void conclude(std::span<const SeatsCheck> lectures, Findings& findings) const;

 private:
  // The start of a server's fault, from the first loss for good on.
  struct Moment {
    const FaultNote* fault = nullptr;
    std::uint64_t seats_needed = 0;
  };
  // How many moments had come by the start of a case, and by its verdict.
  using Stretch = std::pair<std::size_t, std::size_t>;
  struct Miss {
    TrueTime at{};
    Stretch stretch;
    std::string what;
  };

  [[nodiscard]] Stretch stretch_of(TimeSpan span) const;
  // After each number of moments, whether the servers that remain fail to suffice.
  [[nodiscard]] std::vector<bool> shortages(std::span<const SeatsCheck> lectures) const;
  [[nodiscard]] std::uint64_t seats_needed_at(TrueTime at) const;

  const World* world_;
  std::vector<Moment> moments_;
  std::map<Stretch, std::uint64_t> cases_;
  std::vector<Miss> misses_;
};

}  // namespace holdfast::inline lab::check
