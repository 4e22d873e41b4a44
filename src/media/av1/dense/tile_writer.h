#pragma once

#include <functional>

#include "media/av1/change_guess.h"
#include "media/av1/dense/cell.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {

// The least that a frame with a residue may have, since finer ones begin with other odds.
inline constexpr unsigned kFinestQuantizerIndex = 61;
// In pixels, each way.
inline constexpr int kLongestScroll = 1024;

// Whether a cell with so much of it inside the picture can have a residue.
bool is_whole_cell(PictureSize inside);

// Is given a cell's corner in the picture, and the bytes of the tile so far. The cells above it and to its
// left come before it. A moved cell must come from inside the picture.
using CellChooser = std::function<Cell(int left, int top, std::size_t bytes)>;

// The data of an AV1 tile. Its blocks never name the first reference, so the frame can leave them
// undeblocked.
Bytes write_tile(const Area& tile, const FrameTools& tools, Shift scroll, const CellChooser& choose);

}  // namespace holdfast::inline media
