#pragma once

#include "core/repair/cut_frame.h"

namespace holdfast::inline core {

// Leave to send a frame on one link. A Sender takes nothing else, and only two classes can issue it.
class Clearance {
 public:
  [[nodiscard]] const SharedFrame& frame() const { return frame_; }

 private:
  friend class Gate;   // for a viewer, once it has confirmed the reference
  friend class Child;  // for a relay, which decodes nothing

  explicit Clearance(SharedFrame frame) : frame_(std::move(frame)) {}

  SharedFrame frame_;
};

}  // namespace holdfast::inline core
