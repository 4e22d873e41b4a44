#pragma once

#include <span>

#include "lab/check/traces.h"

namespace holdfast::inline lab::check {

// The mean of each capture's bytes over its full price, weighted by what it changes. Only a synthetic screen
// has prices. A lecture counts from the first frame that anyone was shown to the last, and a capture that
// nobody was shown counts as nothing.
class PictureShare {
 public:
  void add(const Stream& stream, std::span<const ScannedLog> logs);
  [[nodiscard]] Figure mean() const { return changed_ > 0 ? Figure(shown_ / changed_) : std::nullopt; }

 private:
  double changed_ = 0;
  double shown_ = 0;
};

}  // namespace holdfast::inline lab::check
