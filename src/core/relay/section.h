#pragma once

#include "core/relay/membership/census.h"
#include "core/relay/viewer_connections.h"

namespace holdfast::inline core {

// One lecture's viewers on one thread: their connections, seats and membership. It only reads the Stream.
class Section {
 public:
  Section(const RelayConfig& config, const Stream& stream, const FleetMap& map, Admission& admission,
          RelayHost& host, Recorder& recorder);

  [[nodiscard]] ViewerConnections& viewers() { return viewers_; }
  [[nodiscard]] std::span<Seat* const> seats() const { return viewers_.seats(); }

  // From the trunk.
  void on_running(Instant now);
  // After a new frame, or a change in the Stream.
  void replan(Instant now) { viewers_.attendance().replan(now); }
  void on_sound(Instant now);
  // The trunk is counted through another parent, in time for the members to remain members.
  void on_moved();
  // The trunk's lease has run out.
  void on_detached();
  // Members that were carried over have gone unreported for too long.
  void on_members_lost(Instant now);
  void on_new_epoch();

  // To the trunk. This one demotes and promotes, and returns what the new view holds.
  wire::Holdings review(Instant now);
  [[nodiscard]] std::uint32_t view() const { return membership_.view(); }
  [[nodiscard]] bool has_members();
  [[nodiscard]] const wire::Requests& requests() const { return viewers_.attendance().requests(); }
  // Adds what only the seats know.
  void add_load(Load& load) const;
  void describe(Instant now, RelayStatus& status) const;

 private:
  [[nodiscard]] std::vector<Attendee*> attendees() { return viewers_.attendance().attendees(); }

  SeatContext context_;
  Membership membership_;
  ViewerConnections viewers_;
  CensusTaker census_;
};

}  // namespace holdfast::inline core
