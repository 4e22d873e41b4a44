#pragma once

#include <thread>

#include "service/ingest/call_feed.h"
#include "transport/srt/srt_port.h"

namespace holdfast::inline service {

// The one SRT port for all lectures and rooms. A call's stream id is the id of one, and its passphrase is
// that one's key. Each call has a thread of its own.
class SrtEntrance {
 public:
  // Listens at once, or throws with one line that names the cause.
  SrtEntrance(const HostPort& listen, Reception& reception, const ServedCalls& former);

  [[nodiscard]] ServedCalls served() { return port_->served(); }

 private:
  struct OfferedKey {
    std::string key;
    Instant at = kLongAgo;
  };

  tl::expected<std::string, SrtPort::Refusal> screen(std::string_view stream_id);
  void serve(const std::stop_token& stop, const SrtPort::Caller& caller);
  void run(const std::stop_token& stop);

  Reception& reception_;
  std::mutex mutex_;
  // The oldest that a handshake which has yet to be served may have shown.
  std::map<RoomId, OfferedKey> offered_;
  std::unique_ptr<SrtPort> port_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline service
