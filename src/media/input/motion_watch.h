#pragma once

#include <vector>

#include "media/av1/picture.h"

namespace holdfast::inline media {

// Tells a slide that stands from one that changes, though a codec sharpens and blurs it at each key.
class MotionWatch {
 public:
  // Whether it differs from the first one that was given.
  bool has_moved(const Picture& picture);

 private:
  std::vector<int> first_;  // the sum of the luma of each block
};

}  // namespace holdfast::inline media
