#pragma once

#include <vector>

#include "media/av1/change_guess.h"
#include "media/av1/dense/square.h"

namespace holdfast::inline media {

// One frame's pictures, which have one size.
struct Scene {
  const Picture& picture;
  const Picture& held;      // by viewers, in the slot that is read
  const Picture& original;  // which that was made from
  Shift scroll;
  Area window;  // is left to the film's coder
  bool is_spine = false;
  const std::vector<bool>& is_film;  // for each cell, or empty if none is
};

// What a cell lacks.
struct Need {
  enum class Kind : std::uint8_t {
    kNothing,
    kSharpening,  // which can wait
    kTouch,       // a small or faint change
    kDrawing,     // what viewers hold is no longer there
  };

  Kind kind{};
  Cell::From from{};  // the better of the two references
  Shades::Look look{};
  int error = 0;  // squared, of all planes
  double sketch_bits = 0;
};

// Whether `has` shows something else, and not just the same more coarsely. A scroll smudges it.
bool is_other(const Square& wants, const Square& has, bool is_smudged);

// Where the reference has that cell.
Area source_of(const Area& cell, Cell::From from, Shift scroll);

// For each cell. An inner frame only follows what has changed, since the next spine frame would lose the
// rest.
std::vector<Need> survey(const Scene& scene);

}  // namespace holdfast::inline media
