#pragma once

#include "core/base/ids.h"
#include "core/base/terms.h"
#include "core/base/time.h"
#include "core/fleet/server_port.h"

namespace holdfast::inline core {

struct Visit {
  ViewerId viewer{};
  ConnectionId connection{};
  Carrier carrier{};
  Duration length{};
  Duration round_trip{};
  double loss = 0;
  std::uint32_t freezes = 0;
  VisitEnd end{};
};

// What a relay needs from its driver. No method may call the relay.
class RelayHost : public ServerPort {
 public:
  // One message: `head` followed by `body`. A driver that cannot send it soon drops it.
  // Pieces of one frame have one size and come in bursts of at most 8, so that they can share a system call.
  virtual void send_to_viewer(ConnectionId connection, ByteView head, ByteView body) = 0;
  // The relay has forgotten the connection, and expects no on_viewer_closed().
  virtual void close_viewer(ConnectionId connection) = 0;
  virtual void visit_ended(const Visit& visit) = 0;
};

}  // namespace holdfast::inline core
