#pragma once

#include "relay/gate.h"
#include "relay/stream.h"
#include "repair/sender.h"

namespace holdfast {

// What is known of the stream and of one viewer, for the length of one plan.
struct FeedView {
  Instant now;
  SourceTime source_now;
  const Stream& stream;
  const Gate& gate;
  Sender& sender;
  FrameId position;  // its newest spine frame, or zero if it has no picture
  FrameId decoded;

  [[nodiscard]] Duration spine_period() const {
    return std::max<Duration>(stream.bulletin.spine_period, 1ms);
  }
};

}  // namespace holdfast
