#pragma once

#include <cstdint>
#include <span>

#include "media/av1/default_odds.h"

namespace holdfast::inline media {

// Writes the levels of a square transform, of which some are not zero. `sign_context` is for the first.
void put_levels(SymbolWriter& symbols, LevelOdds& odds, std::span<const std::int16_t> levels, int side,
                int sign_context);

}  // namespace holdfast::inline media
