#pragma once

#include <thread>

#include "service/ingest/lecture_feed.h"
#include "transport/srt/srt_port.h"

namespace holdfast::inline service {

// The one SRT port for all lectures. A call's stream id is its lecture's id, and its passphrase is that
// lecture's key. Each call has a thread of its own.
class SrtEntrance {
 public:
  // Listens at once, or throws with one line that names the cause.
  SrtEntrance(const HostPort& listen, Reception& reception, const ServedCalls& former);

  [[nodiscard]] ServedCalls served() { return port_->served(); }

 private:
  void serve(const std::stop_token& stop, const SrtPort::Caller& caller);
  void run(const std::stop_token& stop);

  Reception& reception_;
  std::unique_ptr<SrtPort> port_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline service
