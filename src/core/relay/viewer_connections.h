#pragma once

#include "core/relay/admission/door.h"
#include "core/relay/membership/attendance.h"
#include "core/relay/turns.h"

namespace holdfast::inline core {

// A section's viewer connections. It hands each message to the Door or to Attendance.
class ViewerConnections {
 public:
  ViewerConnections(const RelayConfig& config, SeatContext& context, AdmissionDesk& admission,
                    Membership& membership);

  void on_opened(Instant now, ConnectionId id, Carrier carrier) { door_.on_opened(now, id, carrier); }
  void on_message(Instant now, ConnectionId id, ByteView message);
  void on_closed(Instant now, ConnectionId id) { door_.on_closed(now, id); }
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const { return std::min(door_.deadline(), turns_.deadline()); }

  [[nodiscard]] std::span<Seat* const> seats() const { return table_.seats; }
  [[nodiscard]] std::size_t connections() const { return table_.open.size(); }
  [[nodiscard]] Turns& turns() { return turns_; }
  [[nodiscard]] const Turns& turns() const { return turns_; }
  [[nodiscard]] Attendance& attendance() { return attendance_; }
  [[nodiscard]] const Attendance& attendance() const { return attendance_; }
  [[nodiscard]] Door& door() { return door_; }
  [[nodiscard]] const Door& door() const { return door_; }

 private:
  ConnectionTable table_;
  Turns turns_;
  Attendance attendance_;
  Door door_;
};

}  // namespace holdfast::inline core
