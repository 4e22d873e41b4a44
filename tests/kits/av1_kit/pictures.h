#pragma once

#include <ostream>
#include <vector>

#include "core/base/time.h"
#include "media/av1/picture.h"

namespace holdfast {

inline void PrintTo(PictureSize size, std::ostream* out) {
  *out << size.width << "x" << size.height;
}

SharedPicture desktop_at(Duration elapsed);
// Coloured code in letters 13 pixels high, on a dark ground.
SharedPicture small_text(PictureSize size);
SharedPicture part_of(const Picture& whole, int left, int top, PictureSize size);
SharedPicture noise(PictureSize size, std::uint64_t seed, unsigned strength);
// Smooth waves, which move a little with each capture.
SharedPicture drifting_film(PictureSize size, int capture);
// A window that scrolls over a desktop, stops, jumps, and turns to noise that passes the cap.
std::vector<SharedPicture> varied_pictures(PictureSize size);

}  // namespace holdfast
