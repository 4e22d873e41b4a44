#pragma once

#include <span>

#include "core/relay/admission/link_gauge.h"

namespace holdfast::inline core {

class Seat;

// Gathers a lecture's samples for the LinkGauge.
class LinkSampler {
 public:
  void on_sent_to_children(std::uint64_t bytes) { sent_to_children_ += bytes; }
  LinkGauge::Sample take(Instant now, Duration upward_queue, std::span<Seat* const> seats);

 private:
  std::uint64_t sent_to_children_ = 0;  // since the last sample
};

}  // namespace holdfast::inline core
