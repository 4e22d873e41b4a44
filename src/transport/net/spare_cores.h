#pragma once

#include <filesystem>
#include <optional>

#include "core/base/time.h"

namespace holdfast::inline transport {

// Tells how much of the time that this process may use nobody has lately used: neither any process on its
// cores, nor its cgroup under a quota.
class SpareCores {
 public:
  static constexpr Duration kPeriod = 500ms;

  explicit SpareCores(std::filesystem::path root = "/");

  // From 0 to 1, and 1 until it has been asked for a period.
  double share(Instant now);

 private:
  struct Reading {
    Instant at = kLongAgo;
    double idle_ticks = 0;
    double ticks = 0;
    std::optional<Duration> groups_time;
  };

  [[nodiscard]] Reading read(Instant now) const;

  std::filesystem::path root_;
  std::optional<double> quota_;  // in cores
  Reading last_;
  double share_ = 1;
};

}  // namespace holdfast::inline transport
