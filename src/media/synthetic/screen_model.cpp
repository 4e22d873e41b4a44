#include "media/synthetic/screen_model.h"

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
  };
}

}  // namespace holdfast::inline media
