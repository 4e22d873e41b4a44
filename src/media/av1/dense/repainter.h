#pragma once

#include <optional>

#include "media/av1/dense/canvas.h"

namespace holdfast::inline media {

// The frames that follow a lossless key of `rest`, and leave the exact picture in every slot.
struct Repainting {
  SharedPicture rest;  // the cells that those frames do not arrive at, with all others plain
  Bytes frames;
};

// A lossless key of a page takes two to six times what the painter spent on it. So this paints again the
// coats that still show, in as few frames as their order allows. It uses no coat whose content has left the
// screen, since keys are recorded and the moments before them may not be. `any_key` is one of the stream's.
// Gives nothing if too little of the picture would be painted. journal/dense-keys.md has the figures.
std::optional<Repainting> repaint(const Canvas& canvas, const Picture& picture, ByteView any_key);

}  // namespace holdfast::inline media
