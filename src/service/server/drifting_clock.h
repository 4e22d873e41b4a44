#pragma once

#include <atomic>
#include <csignal>
#include <deque>
#include <memory>

#include "service/settings/settings.h"
#include "transport/net/server_clock.h"

namespace holdfast::inline service {

// The machine's clocks, until a trial's `clock` event skews them.
class DriftingClock final : public ServerClock {
 public:
  [[nodiscard]] Instant from_machine(Instant machine) const override {
    const Pace& pace = *pace_;
    return pace.own_origin + scaled(machine - pace.machine_origin, pace.rate);
  }

  [[nodiscard]] Instant to_machine(Instant own) const override {
    const Pace& pace = *pace_;
    return own == kNever ? kNever : pace.machine_origin + scaled(own - pace.own_origin, 1 / pace.rate);
  }

  [[nodiscard]] WallTime wall() const override { return ServerClock::wall() + wall_step_.load(); }

  // SIGRTMIN sets the drift in parts per million, and the next signal steps the wall clock in milliseconds.
  void on_signal(int signal, int value) override {
    if (signal == SIGRTMIN && value > -1'000'000) {
      const Instant machine = monotonic_now();
      pace_ = &paces_.emplace_back(Pace{machine, from_machine(machine), 1 + value * 1e-6});
    } else if (signal == SIGRTMIN + 1) {
      wall_step_ = wall_step_.load() + std::chrono::milliseconds(value);
    }
  }

 private:
  struct Pace {
    Instant machine_origin;
    Instant own_origin;
    double rate = 1;
  };

  static Duration scaled(Duration span, double factor) {
    return Duration{static_cast<std::int64_t>(static_cast<double>(span.count()) * factor)};
  }

  std::deque<Pace> paces_{Pace{}};  // other threads may still be reading an old one
  std::atomic<const Pace*> pace_ = &paces_.back();
  std::atomic<Duration> wall_step_{};
};

// A server that keeps records is under test, so signals may skew its clocks. Any other has the machine's.
inline std::unique_ptr<ServerClock> make_server_clock(const ServerSettings& settings) {
  if (settings.records.empty()) return std::make_unique<ServerClock>();
  return std::make_unique<DriftingClock>();
}

}  // namespace holdfast::inline service
