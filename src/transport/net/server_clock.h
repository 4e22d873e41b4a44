#pragma once

#include "core/base/time.h"
#include "transport/net/certificate.h"
#include "transport/net/clock.h"

namespace holdfast::inline transport {

// A server's clocks. These are the machine's own, and a test may give a server others. Any thread may
// read them.
class ServerClock {
 public:
  virtual ~ServerClock() = default;

  [[nodiscard]] Instant now() const { return from_machine(monotonic_now()); }
  [[nodiscard]] virtual Instant from_machine(Instant machine) const { return machine; }
  [[nodiscard]] virtual Instant to_machine(Instant own) const { return own; }
  [[nodiscard]] virtual WallTime wall() const { return std::chrono::system_clock::now(); }

  // The server passes on SIGRTMIN and the signal after it, with the value that sigqueue() sent.
  virtual void on_signal(int /*signal*/, int /*value*/) {}
};

}  // namespace holdfast::inline transport
