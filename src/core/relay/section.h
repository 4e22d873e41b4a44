#pragma once

#include "core/relay/membership/census.h"
#include "core/relay/viewer_connections.h"

namespace holdfast::inline core {

// What has become of the trunk's session.
enum class Upheaval : std::uint8_t {
  kNone,
  kMoved,        // it is counted through another parent, in time for the members to remain members
  kDetached,     // its lease has run out
  kMembersLost,  // they have gone unreported for too long, though the session goes on
  kNewEpoch,
};

// One lecture's viewers on one thread: their connections, seats and membership. It only reads the Stream.
class Section {
 public:
  Section(const RelayConfig& config, const Stream& stream, const FleetMap& map, AdmissionDesk& admission,
          RelayHost& host, Recorder& recorder);

  [[nodiscard]] ViewerConnections& viewers() { return viewers_; }
  [[nodiscard]] std::span<Seat* const> seats() const { return viewers_.seats(); }
  [[nodiscard]] std::vector<ConnectionId> seated_connections() const;
  [[nodiscard]] std::size_t waiting() const { return viewers_.connections() - seats().size(); }

  // From the trunk.
  void on_running(Instant now);
  // After a new frame, or a change in the Stream.
  void replan(Instant now) { viewers_.attendance().replan(now); }
  void on_sound(Instant now);
  void on_upheaval(Instant now, Upheaval upheaval);
  // Just before it goes.
  void end_visits(Instant now) const {
    for (const Seat* seat : seats()) seat->end_visit(now, VisitEnd::kStopped);
  }

  // To the trunk. This one demotes and promotes, and returns what the new view holds.
  wire::Holdings review(Instant now, Hearing others);
  [[nodiscard]] Hearing hearing() const { return membership_.hearing(); }
  [[nodiscard]] std::uint32_t view() const { return membership_.view(); }
  [[nodiscard]] bool has_members();
  [[nodiscard]] const wire::Requests& requests() const { return viewers_.attendance().requests(); }
  // Adds what only the seats know.
  void add_load(Load& load) const;
  [[nodiscard]] KeyQueue key_queue(Instant now) const;
  [[nodiscard]] ThreadLoad thread_load() const;
  void describe(Instant now, RelayStatus& status) const;

 private:
  [[nodiscard]] std::vector<Attendee*> attendees() { return viewers_.attendance().attendees(); }

  SeatContext context_;
  Membership membership_;
  ViewerConnections viewers_;
  CensusTaker census_;
};

}  // namespace holdfast::inline core
