#pragma once

#include <cstddef>

#include "core/repair/path.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// The chance of needing another round trip that is worth its saving in parity, for this frame on this link.
double tolerable_failure(const FrameHeader& frame, const Path& path);

// The fewest pieces to send so that `needed` of them arrive, except with the chance `failure`.
std::size_t pieces_to_send(std::size_t needed, double loss, double failure);

}  // namespace holdfast::inline core
