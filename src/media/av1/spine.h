#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "core/base/bytes.h"
#include "media/av1/picture.h"

namespace holdfast::inline media {

class Canvas;

struct SlotPicture {
  std::uint8_t slot = 0;
  SharedPicture picture;
};

// A frame that drew or sharpened the page on the screen.
struct PageFrame {
  SlotPicture reference;  // it has no picture if this is a key
  SlotPicture decoded;
  Bytes payload;
};
using Page = std::vector<std::shared_ptr<const PageFrame>>;

// What a join key is made from.
struct Spine {
  SlotPicture decoded;
  Page page;  // the last key or large change, then what sharpened it; empty if another encoder made those
  PictureSize stream_size;               // if the picture may be smaller
  std::shared_ptr<const Canvas> canvas;  // if the painter made it
};

}  // namespace holdfast::inline media
