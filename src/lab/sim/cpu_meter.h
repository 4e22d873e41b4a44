#pragma once

#include "core/host/host.h"
#include "core/relay/admission/governor.h"
#include "lab/sim/processor.h"
#include "lab/sim/setting.h"

namespace holdfast::inline lab::sim {

// Has a relay measure its modelled CPU as the real one measures its own, from when that is first modelled.
class CpuMeter {
 public:
  CpuMeter(const Setting& setting, RelayId relay, const Processor& processor)
      : setting_(setting), relay_(relay), processor_(processor) {}

  // A new budget, if one is due.
  std::optional<CpuBudget> poll(TrueTime now, Instant own_now, const Host& host);
  // The relay has stopped.
  void reset() { governor_.reset(); }

 private:
  const Setting& setting_;
  RelayId relay_;
  const Processor& processor_;
  std::optional<Governor> governor_;
  TrueTime due_{};
};

}  // namespace holdfast::inline lab::sim
