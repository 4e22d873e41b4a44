#pragma once

#include <atomic>
#include <csignal>
#include <memory>

#include "service/settings/settings.h"
#include "transport/net/server_clock.h"

namespace holdfast::inline service {

// The machine's clocks, until a trial's `clock` event skews them.
class DriftingClock final : public ServerClock {
 public:
  [[nodiscard]] Instant from_machine(Instant machine) const override {
    return own_origin_ + scaled(machine - machine_origin_, rate_);
  }

  [[nodiscard]] Instant to_machine(Instant own) const override {
    return own == kNever ? kNever : machine_origin_ + scaled(own - own_origin_, 1 / rate_);
  }

  [[nodiscard]] WallTime wall() const override { return ServerClock::wall() + wall_step_.load(); }

  // SIGRTMIN sets the drift in parts per million, and the next signal steps the wall clock in milliseconds.
  void on_signal(int signal, int value) override {
    if (signal == SIGRTMIN && value > -1'000'000) {
      const Instant machine = monotonic_now();
      own_origin_ = from_machine(machine);
      machine_origin_ = machine;
      rate_ = 1 + value * 1e-6;
    } else if (signal == SIGRTMIN + 1) {
      wall_step_ = wall_step_.load() + std::chrono::milliseconds(value);
    }
  }

 private:
  static Duration scaled(Duration span, double factor) {
    return Duration{static_cast<std::int64_t>(static_cast<double>(span.count()) * factor)};
  }

  Instant machine_origin_;
  Instant own_origin_;
  double rate_ = 1;
  std::atomic<Duration> wall_step_{};
};

// A server that keeps records is under test, so signals may skew its clocks. Any other has the machine's.
inline std::unique_ptr<ServerClock> make_server_clock(const ServerSettings& settings) {
  if (settings.records.empty()) return std::make_unique<ServerClock>();
  return std::make_unique<DriftingClock>();
}

}  // namespace holdfast::inline service
