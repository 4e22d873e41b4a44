#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/terms.h"

namespace holdfast::inline media {

// A run of captures that all change the screen in the same way.
struct ScreenPhase {
  std::uint32_t frames = 1;
  double change_bytes = 0;
  double carry = 0;  // the share of each change that a later frame with an older reference pays again
};

// What a synthetic screen shows, as the cost of encoding it: a scenario's `stream` section.
struct ScreenModel {
  int width = 2560;
  int height = 1440;
  int fps = 30;
  std::uint32_t key_bytes = 0;
  std::uint32_t floor_bytes = 0;
  double spread = 0;
  std::vector<ScreenPhase> phases;  // looped; at least one frame in all
  bool has_sound = false;
  bool shrinks = false;  // any frame but a key can be coded coarser
};

inline constexpr std::uint32_t kJoinKeyFactor = 3;
inline constexpr std::uint32_t kMostShrinking = 10;

// The lowest rate that such a screen can be guaranteed. It depends on the codec, and not on the content.
std::optional<double> least_mbps_of(const ScreenModel& model, Duration playout = kMaxPlayoutMs * 1ms);

// Slides, typing, scrolling and a video clip: the stream of scenarios/lecture.json.
ScreenModel lecture_screen();

}  // namespace holdfast::inline media
