#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace holdfast {

// How many versions of a capture the host has time for. The next capture waits for all of them, so too many
// would cost every viewer frames. One thread tells it the times, and any may ask.
class VersionLimit {
 public:
  // Each version takes most of a core while the screen moves, and needs two to be on time.
  explicit VersionLimit(unsigned cores) : most_(1 + (cores >= 4 ? 1 : 0) + (cores >= 8 ? 1 : 0)) {}

  // From the request to the last version.
  void on_inner_capture(Duration took) {
    const Duration usual = usual_;
    usual_ = usual + ((std::min(took, kOutlier) - usual) / 8);
  }

  [[nodiscard]] int most() const { return most_; }
  [[nodiscard]] int now() const {
    const Duration usual = usual_;
    if (usual > kTimeForOne) return 1;
    return usual > kTimeForTwo ? std::min(most_, 2) : most_;
  }

 private:
  // Under a capture's 33 ms, since single captures take up to twice the mean.
  static constexpr Duration kTimeForTwo = 22ms;
  static constexpr Duration kTimeForOne = 27ms;
  static constexpr Duration kOutlier = 66ms;

  int most_;
  std::atomic<Duration> usual_{Duration{}};
};

}  // namespace holdfast
