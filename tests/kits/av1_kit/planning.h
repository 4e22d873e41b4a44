#pragma once

#include "core/encoder/production/reference_planner.h"
#include "media/av1/capturer.h"

namespace holdfast {

// Asks the real planner for each capture's request, in the order in which the encoder core does.
class Planning {
 public:
  EncodeRequest next(const Capture& capture, bool anchor_wanted = false) {
    planner.on_capture(capture);
    const Plan plan =
        capture.needs_key ? planner.plan_shared_key(capture) : planner.plan(capture, anchor_wanted);
    return last_ = plan.request;
  }

  // With no bytes, it was put off.
  void on_made(std::size_t bytes) {
    if (bytes == 0) return planner.take_back();
    if (last_.kind != FrameKind::kInner) planner.on_spine_made(bytes);
  }

  // Every viewer has confirmed the spine up to that frame.
  void confirm(FrameId newest) {
    for (const FrameId id : planner.candidates()) {
      if (id <= newest) planner.pin(id);
    }
  }

  ReferencePlanner planner{tree_shape(kCapturesPerSecond)};

 private:
  EncodeRequest last_;
};

}  // namespace holdfast
