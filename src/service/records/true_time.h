#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace holdfast::inline service {

// Time that compares between nodes: since the start of a simulation, or since 1970 in real processes.
using TrueTime = Duration;

inline constexpr TrueTime kForever{std::int64_t{1} << 60};

// How a real clock's times relate to its host's.
struct ClockSetting {
  std::uint64_t host = 0;  // one boot of one machine
  Duration offset{};       // what it adds to the host's steady clock
  Duration step{};         // how far the wall clock has been set away from it since
};

class TrueClock {
 public:
  virtual ~TrueClock() = default;
  [[nodiscard]] virtual TrueTime now() const = 0;
  [[nodiscard]] virtual std::optional<ClockSetting> setting() const { return std::nullopt; }
};

// The wall clock as this process first read it, carried on by the steady clock, so that no step moves it.
class WallClock final : public TrueClock {
 public:
  [[nodiscard]] TrueTime now() const override;
  [[nodiscard]] std::optional<ClockSetting> setting() const override;
};

}  // namespace holdfast::inline service
