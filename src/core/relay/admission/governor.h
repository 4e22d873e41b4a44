#pragma once

#include "core/relay/admission/cpu_gauge.h"
#include "core/relay/admission/frame_dropper.h"
#include "core/relay/relay.h"

namespace holdfast::inline core {

// Turns the samples that a relay's driver takes of its CPU into what the relay may take on.
class Governor {
 public:
  Governor(const CpuSample& first, double threads, double usual_slowness, double egress_mbps)
      : gauge_(first, threads, usual_slowness), egress_mbps_(egress_mbps) {}

  // `seats` are the relay's, by all its limits. One of several threads has a part of them, and of the link.
  void add(const CpuSample& sample, std::uint32_t seats, double link_part = 1) {
    gauge_.add(sample);
    dropper_.update(sample.at, std::max(gauge_.pressed(), wire_mbps() / (egress_mbps_ * link_part)),
                    sample.viewers > seats);
  }

  [[nodiscard]] CpuBudget budget() const {
    return {.seats = gauge_.seats(),
            .deepest_level = dropper_.deepest_level(),
            .busy = gauge_.pressed(),
            .seats_for_now = gauge_.seats_for_now(),
            .stream_cap_mbps = gauge_.stream_cap_mbps(),
            .has_sound = gauge_.has_sound(),
            .seats_lost_to_trunks = gauge_.seats_lost_to_trunks()};
  }
  [[nodiscard]] const CpuGauge& gauge() const { return gauge_; }
  [[nodiscard]] double wire_mbps() const { return gauge_.sent_mbps() * kWirePerMessageByte; }

 private:
  static constexpr double kWirePerMessageByte = 1.06;

  CpuGauge gauge_;
  FrameDropper dropper_;
  double egress_mbps_;
};

}  // namespace holdfast::inline core
