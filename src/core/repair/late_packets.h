#pragma once

#include <algorithm>
#include <cstdint>

namespace holdfast::inline core {

// Keeps reordering out of a measure of loss. A packet that was taken for lost, and then came, excuses the
// next missing one. So no verdict has to wait, and over time only true losses count.
class LatePackets {
 public:
  void add() { excuses_ = std::min(excuses_ + 1, kMostExcuses); }
  // How many of these are not to be counted.
  std::uint64_t excuse(std::uint64_t missing) {
    const std::uint64_t excused = std::min(missing, excuses_);
    excuses_ -= excused;
    return excused;
  }

 private:
  // More could hide the start of true congestion.
  static constexpr std::uint64_t kMostExcuses = 64;

  std::uint64_t excuses_ = 0;
};

}  // namespace holdfast::inline core
