#pragma once

#include <memory>
#include <string>
#include <tl/expected.hpp>

#include "media/input/demuxer.h"

namespace holdfast::inline media {

// Notices what FFmpeg's grabber of an X display does not. That would go on grabbing the old corner of a
// display that grew, and unless it draws the pointer, it repeats the last picture of one that has exited.
class DisplayWatch {
 public:
  explicit DisplayWatch(InputPlace place) : place_(std::move(place)) {}

  // Before each picture. It blocks while the display hangs.
  tl::expected<void, std::string> check(const Demuxer& grabber);

 private:
  const InputPlace place_;
  Instant next_check_ = kLongAgo;
  std::unique_ptr<Demuxer> witness_;  // grabs a few pixels, with the pointer
};

}  // namespace holdfast::inline media
