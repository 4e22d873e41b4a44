#pragma once

#include "media/av1/change_guess.h"
#include "media/av1/picture.h"

namespace holdfast::inline media {

// The presenter's codec smudges scrolling text differently in each picture. This averages the luma of `after`
// with that of `before`, scrolled, in the blocks where both show the same strokes. A block in which a mark
// has come or gone, or the shade has changed, stays as it is in `after`.
SharedPicture denoise_scroll(const Picture& before, const Picture& after, Shift scroll);

struct Step {
  SharedPicture picture;
  std::uint32_t change_bytes = 0;
  Motion motion{};
};

// The picture to code for `input`, and a guess at its cost. `before` is that of the last step, or null.
Step take_step(const SharedPicture& before, const SharedPicture& input);

}  // namespace holdfast::inline media
