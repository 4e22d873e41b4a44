#pragma once

#include "core/relay/membership/attendee.h"
#include "core/relay/stream.h"
#include "core/repair/sender.h"

namespace holdfast::inline core {

// What is known of the stream and of one viewer, for the length of one plan.
struct FeedView {
  Instant now;
  SourceTime source_now;
  const Stream& stream;
  Attendee& attendee;
  const Gate& gate;
  Sender& sender;
  FrameId position;  // its newest spine frame, or zero if it has no picture

  [[nodiscard]] bool is_shifted() const { return gate.report().shift > Duration{}; }
  [[nodiscard]] Duration spine_period() const {
    return std::max<Duration>(stream.stream_status.spine_period, 1ms);
  }
};

}  // namespace holdfast::inline core
