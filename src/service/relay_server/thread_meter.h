#pragma once

#include "core/relay/admission/governor.h"
#include "service/relay_server/worker_ports.h"

namespace holdfast::inline service {

// What each thread's measurement must know of the whole relay.
struct HostState {
  std::uint32_t seated = 0;
  std::uint32_t seats = 0;
  double stream_cap_mbps = 0;
  Duration websocket_cpu{};
  double slowness = 1;  // as the first thread finds it, from which another starts
  double core_share = 1;
  bool has_several_threads = false;
};

// Of one thread at its last measurement, or of several together.
struct ThreadFigures {
  double busy = 0;  // of the busiest
  double wire_mbps = 0;
  std::uint64_t handshakes = 0;
  std::uint64_t shed_handshakes = 0;
  std::uint64_t unsent_packets = 0;

  ThreadFigures& operator+=(const ThreadFigures& more);
};

// Measures what one worker can carry, on that worker's thread.
class ThreadMeter {
 public:
  // With kLongAgo, its first measurement only starts the count.
  ThreadMeter(Instant since, double usual_slowness, double egress_mbps);

  void measure(WorkerPorts& ports, const ThreadLoad& own, const HostState& host);
  [[nodiscard]] const Governor& governor() const { return governor_; }
  [[nodiscard]] const ThreadFigures& figures() const { return figures_; }

 private:
  Governor governor_;
  ThreadFigures figures_;
  std::uint64_t unusual_answers_ = 0;
};

}  // namespace holdfast::inline service
