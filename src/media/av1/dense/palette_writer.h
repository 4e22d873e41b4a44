#pragma once

#include "media/av1/default_odds.h"
#include "media/av1/picture.h"

namespace holdfast::inline media {

// Writes the rising shades of luma or of the first chroma. Those of its neighbours cost a bit each.
void put_shades(SymbolWriter& symbols, int plane, const Bytes& shades, const Bytes& above, const Bytes& left);

// Writes that much of a cell's map. `odds` are for its count of shades.
void put_map(SymbolWriter& symbols, std::array<Odds, 5>& odds, int plane, const Bytes& map, PictureSize size);

}  // namespace holdfast::inline media
