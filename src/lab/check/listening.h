#pragma once

#include "lab/check/histogram.h"
#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// Packets that were not played, or a wait between two that were.
struct Hole {
  TrueTime at{};
  Duration missing{};
};

// What one viewer heard of the sound.
class Listening {
 public:
  explicit Listening(const Watch& watch);

  [[nodiscard]] std::vector<Hole> holes() const;
  void add_skew(AgeHistogram& skews) const;

 private:
  struct Played {
    TrueTime at{};
    TrueTime captured{};
  };

  void add_holes(TimeSpan watched, std::vector<Hole>& holes) const;

  const Watch& watch_;
  SpanSet own_blocks_;
  std::vector<Played> played_;  // each was captured later than the one before
};

}  // namespace holdfast::inline lab::check
