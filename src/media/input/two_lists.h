#pragma once

#include <optional>

#include "core/base/time.h"

namespace holdfast::inline media {

// Takes turns between a playlist's pictures and its sound that is listed apart. It goes by their timestamps,
// so both reach a discontinuity together whether or not the lists mark it.
class TwoLists {
 public:
  // Given the timestamp of each one's next packet: whether the sound's goes first.
  bool takes_sound(Duration picture, Duration sound);

 private:
  std::optional<Duration> last_;
  std::optional<Duration> alone_since_;  // the timestamp at which one went on without the other
};

}  // namespace holdfast::inline media
