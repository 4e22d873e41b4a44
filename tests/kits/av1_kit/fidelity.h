#pragma once

#include "media/av1/picture.h"

namespace holdfast {

// Debian 12's, which a build falls back on. Its pictures are as exact, but larger and softer.
bool is_old_libaom();

// The peak signal-to-noise ratio of luma, in dB.
struct Fidelity {
  double whole = 0;
  double worst_block = 0;  // of 32 by 32 pixels: a stale block hides in the figure for the whole
};
Fidelity compare(const Picture& original, const Picture& decoded);

}  // namespace holdfast
