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
  // Pieces come in bursts, mostly of one size, so that they can cross the kernel as one.
  virtual void send_to_viewer(ConnectionId connection, ByteView head, ByteView body) = 0;
  // The relay has forgotten the connection, and expects no on_viewer_closed().
  virtual void close_viewer(ConnectionId connection) = 0;
  // Whether its viewer may go to another worker, as one with a seat or a tenure here may not.
  virtual void set_berth_given_up(ConnectionId /*connection*/, bool /*is_given_up*/) {}
  virtual void visit_ended(const Visit& visit) = 0;

  // A driver may save wake-ups by working in rounds. Then input and deadlines wait up to this long.
  [[nodiscard]] virtual Duration round_length() const { return {}; }
  // It may stretch its rounds while it has little to do, but not the next, nor any for `span` from now.
  virtual void keep_pace(Duration /*span*/) {}
  // They should not wait before the next round, nor for `span` from now.
  virtual void hurry(Duration /*span*/) {}
};

}  // namespace holdfast::inline core
