#pragma once

#include <chrono>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// A 2560x1440 desktop, `elapsed` into a talk that goes round slides, typing and scrolling. A clock shows
// `wall`, and a ball touches the ground at each whole second.
Owned<AVFrame> draw_demo_desktop(Duration elapsed, std::chrono::system_clock::time_point wall);

}  // namespace holdfast::inline media
