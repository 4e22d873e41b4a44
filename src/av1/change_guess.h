#pragma once

#include <cstdint>

#include "av1/picture.h"

namespace holdfast {

// Roughly what `after` costs when predicted from `before`, in bytes. It tells a scroll, which changes every
// pixel and is cheap, from a new slide, in about a millisecond. The pictures have one size.
std::uint32_t guess_change_bytes(const Picture& before, const Picture& after);

}  // namespace holdfast
