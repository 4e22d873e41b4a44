#pragma once

#include <cstdint>

#include "media/av1/picture.h"

namespace holdfast::inline media {

// Where a pixel was in an earlier picture, from where it is now.
struct Shift {
  int right = 0;
  int down = 0;

  friend bool operator==(const Shift&, const Shift&) = default;
};

// How much of a picture changes.
enum class Motion : std::uint8_t {
  kLittle,  // up to a presenter's camera in a corner
  kMuch,
  kFilm,  // much of the screen, and with little text
};

struct Change {
  std::uint32_t bytes = 0;
  bool is_photo = false;  // it is nearly all photograph or film, with little text or drawing
  bool is_edit = false;   // it is small, and has a bold stroke, such as a letter or a pointer
  Motion motion{};
  Shift scroll{};  // that most of it follows, if any
};

// Roughly what `after` costs when predicted from `before`. It tells a scroll, which changes every pixel and
// is cheap, from a new slide, in about a millisecond. The pictures have one size.
Change guess_change(const Picture& before, const Picture& after);

}  // namespace holdfast::inline media
