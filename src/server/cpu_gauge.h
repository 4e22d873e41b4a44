#pragma once

#include <cstdint>

#include "base/time.h"

namespace holdfast {

// Running totals of a relay's busiest thread, and who it serves now.
struct CpuSample {
  Instant at;
  Duration idle{};
  std::uint64_t sent_bytes = 0;
  std::uint32_t viewers = 0;
};

// Works out how many viewers a relay's thread can carry, from what it has cost so far.
class CpuGauge {
 public:
  explicit CpuGauge(const CpuSample& first, std::uint32_t threads = 1)
      : last_(first), slowness_(1.0 / threads) {}

  void add(const CpuSample& sample);

  [[nodiscard]] std::uint32_t seats() const;
  // The share of time that the thread has lately spent working or waiting for a core.
  [[nodiscard]] double busy() const { return busy_; }

 private:
  CpuSample last_;
  double busy_ = 0;
  double slowness_;  // measured cost over modelled cost
};

}  // namespace holdfast
