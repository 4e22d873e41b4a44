#pragma once

#include "core/fleet/recorder_backlog.h"

namespace holdfast::inline core {

// All that a relay could still give a recorder.
struct LastFrames {
  FrameCache cache;
  RecorderBacklog backlog;
  wire::StreamStatus status;
};

}  // namespace holdfast::inline core
