#pragma once

#include "media/input/demuxer.h"

namespace holdfast::inline media {

// The stream of that type to play, or null. Two encoders that join a live input at different times agree on
// it.
const AVStream* preferred_stream(const Demuxer& demuxer, const InputPlace& place, AVMediaType type);

// Keeps to one of an input's streams of a type, and chooses again when its tables change.
class StreamChoice {
 public:
  // For each packet. True if its stream is chosen from now on.
  bool turns_to(const AVPacket& packet, const Demuxer& demuxer, const InputPlace& place);
  [[nodiscard]] bool is(const AVStream& stream, const Demuxer& demuxer) const {
    return generation_ == demuxer.generation() && index_ == stream.index;
  }

 private:
  int generation_ = 0;
  int index_ = -1;
  int passed_over_ = 0;
};

}  // namespace holdfast::inline media
