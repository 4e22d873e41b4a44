#pragma once

#include <chrono>

#include "base/time.h"

namespace holdfast {

// Time that compares between nodes: since the start of a simulation, or since 1970 in real processes.
using TrueTime = Duration;

inline constexpr TrueTime kForever{std::int64_t{1} << 60};

class TrueClock {
 public:
  virtual ~TrueClock() = default;
  [[nodiscard]] virtual TrueTime now() const = 0;
};

class WallClock final : public TrueClock {
 public:
  [[nodiscard]] TrueTime now() const override {
    return std::chrono::duration_cast<TrueTime>(std::chrono::system_clock::now().time_since_epoch());
  }
};

}  // namespace holdfast
