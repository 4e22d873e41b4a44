#include "media/synthetic/screen_model.h"

#include "core/base/rate.h"

namespace holdfast::inline media {

ScreenModel lecture_screen() {
  const auto steady = [](std::uint32_t frames) { return ScreenPhase{frames, 5850, 0.25}; };
  const auto still = [](std::uint32_t frames) { return ScreenPhase{frames, 10, 0}; };
  const ScreenPhase typing{110, 160, 1};
  const ScreenPhase scroll{130, 2000, 1};
  const ScreenPhase video{300, 9000, 0.2};
  const ScreenPhase flip{1, 90000, 1};
  return {
      .key_bytes = 240000,
      .floor_bytes = 150,
      .spread = 0.2,
      .phases = {steady(600), flip, still(100), typing, scroll, flip, steady(400), video, flip, still(20),
                 flip},
      .shrinks = true,
  };
}

// Its window must hold any frame with a quarter to spare, and a still screen may take half of the rate.
std::optional<double> least_mbps_of(const ScreenModel& model, Duration playout) {
  if (!model.shrinks) return std::nullopt;
  const double largest = static_cast<double>(model.key_bytes) / kMostShrinking;
  const double bytes_per_second =
      std::max(largest / 0.75 / to_seconds(window_of(playout)), 2.0 * model.floor_bytes * model.fps);
  return std::max(bytes_per_second / bytes_per_second_of(1), kLowestAllowedMbps);
}

}  // namespace holdfast::inline media
