#pragma once

#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

enum class LostTo : std::uint8_t { kEncoder, kEncoderOrViewer };

// When the relay that counted the viewer was killed, or blocked for 1,500 ms. Blocks that come close together
// are joined. Each loss earns the viewer one key, and one to the encoder also costs it its membership.
std::vector<TimeSpan> counting_losses(const Watch& watch, LostTo whom);

}  // namespace holdfast::inline lab::check
