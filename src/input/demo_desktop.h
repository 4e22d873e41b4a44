#pragma once

#include <chrono>

#include "base/time.h"
#include "input/ffmpeg.h"

namespace holdfast {

// A 2560x1440 desktop, `elapsed` into a talk that goes round slides, typing and scrolling. A clock shows
// `wall`, and a ball touches the ground at each whole second.
Owned<AVFrame> draw_demo_desktop(Duration elapsed, std::chrono::system_clock::time_point wall);

}  // namespace holdfast
