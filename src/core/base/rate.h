#pragma once

#include <algorithm>
#include <cmath>
#include <compare>
#include <cstdint>

#include "core/base/load.h"
#include "core/base/tight_booking.h"

namespace holdfast::inline core {

// No lecture is guaranteed less than the first, unless the operator allows it, and never less than the
// second.
inline constexpr double kLeastGuaranteedMbps = 0.85;
inline constexpr double kLowestAllowedMbps = 0.6;
// Sound, notices and the headers of small frames. They fit the slack of a seat at the usual caps.
inline constexpr double kSeatUpkeepMbps = 0.1;

constexpr double bytes_per_second_of(double mbps) {
  return mbps * 1e6 / 8;
}

inline std::uint32_t to_kbps(double mbps) {
  return static_cast<std::uint32_t>(std::lround(mbps * 1000));
}

// What a lecture may send. It is fixed before the first picture.
struct Rate {
  double max_mbps = kDefaultMaxMbps;
  // Of a *dense* lecture, whose class would not fit at its cap. Seats are counted for this rate, and any more
  // is lent from idle room. Any other lecture has zero here, and is sure of its cap.
  double guaranteed_mbps = 0;

  static constexpr Rate of_kbps(std::uint32_t max_kbps, std::uint32_t guaranteed_kbps) {
    return {max_kbps / 1000.0, guaranteed_kbps / 1000.0};
  }

  [[nodiscard]] constexpr bool is_dense() const { return guaranteed_mbps > 0; }
  // The cap of a stream whose seats would cost as much.
  [[nodiscard]] constexpr double counted_mbps() const {
    return is_dense() ? guaranteed_mbps + kSeatUpkeepMbps / kSeatToCap : max_mbps;
  }
  // What a viewer who loses over 5% takes beyond its seat. A dense lecture is at its rate for much of the
  // time, and any other seldom.
  [[nodiscard]] constexpr double lossy_extra() const {
    return is_dense() ? 0.5 : 1.0 / kLossyViewersPerEmptySeat;
  }

  friend auto operator<=>(const Rate&, const Rate&) = default;
};

// How long a frame may take to cross a full link. A playout that is shorter than usual accepts some gaps, and
// should not cost sharpness too. A longer one first gives time to code and repair a frame, and only then lets
// it grow.
constexpr Duration window_of(Duration playout) {
  return std::max(playout - (kTightPlayout - kDefaultPlayout), kDefaultPlayout);
}

// It keeps a dense lecture's window as large as that of a tight one, as far as the longest delay allows.
inline Duration dense_playout(double guaranteed_mbps) {
  const double seconds = to_seconds(window_of(kTightPlayout)) * kLeastDefaultMbps / guaranteed_mbps;
  const auto window = std::chrono::round<std::chrono::milliseconds>(from_seconds(seconds));
  return std::clamp<Duration>(window + (kTightPlayout - kDefaultPlayout), kTightPlayout, kMaxPlayoutMs * 1ms);
}

}  // namespace holdfast::inline core
