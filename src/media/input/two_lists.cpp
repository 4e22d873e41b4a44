#include "media/input/two_lists.h"

#include <algorithm>

namespace holdfast::inline media {
namespace {

constexpr Duration kSideBySide = 1500ms;
// One list may have so much more than the other before a discontinuity.
constexpr Duration kLongestTail = 10s;

}  // namespace

bool TwoLists::takes_sound(Duration picture, Duration sound) {
  bool is_sound = sound < picture;
  if (std::chrono::abs(picture - sound) <= kSideBySide || !last_) {
    alone_since_.reset();
  } else {
    // The one that has leapt waits for the other.
    alone_since_ = std::min(alone_since_.value_or(*last_), *last_);
    if (*last_ - *alone_since_ < kLongestTail)
      is_sound = std::chrono::abs(sound - *last_) < std::chrono::abs(picture - *last_);
  }
  last_ = is_sound ? sound : picture;
  return is_sound;
}

}  // namespace holdfast::inline media
