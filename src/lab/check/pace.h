#pragma once

#include <optional>

#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// How a viewer kept up with the stream, in the terms of check 8.
struct Pace {
  struct CatchUp {
    TrueTime from{};
    Duration took{};  // blocked time aside
    bool is_first = false;
  };

  std::vector<CatchUp> catch_ups;
  // The rest leaves out catching up, blocked time and the waits of checks 6 and 7.
  Duration time{};
  std::uint64_t frames = 0;
  std::uint64_t late_frames = 0;
  TrueTime first_late{};

  [[nodiscard]] std::optional<double> fps() const;
};

Pace measure_pace(const Watch& watch);

// Check 8, or the part of check 12 that repeats it.
void judge_pace(const Watch& watch, const Pace& pace, Check check, Findings& findings);

}  // namespace holdfast::inline lab::check
