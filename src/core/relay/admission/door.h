#pragma once

#include "core/relay/admission/desk.h"
#include "core/relay/admission/passes.h"
#include "core/relay/membership/attendance.h"

namespace holdfast::inline core {

// Lets a section's viewers in and out: answers hellos with a seat or a refusal, and ends visits.
class Door {
 public:
  Door(const RelayConfig& config, ConnectionTable& table, Turns& turns, Attendance& attendance,
       SeatContext& context, AdmissionDesk& admission)
      : table_(table),
        turns_(turns),
        attendance_(attendance),
        context_(context),
        admission_(admission),
        passes_(config) {}

  void on_opened(Instant now, ConnectionId id, Carrier carrier);
  // For each message. Those with no seat share what they may send beyond a player's pace, so that more
  // connections gain a flood little.
  bool lets_speak(Instant now, ViewerConnection& connection) {
    return connection.allowance.try_spend(now, 1) &&
           (connection.seat || connection.seatless_allowance.try_spend(now, 1) ||
            seatless_excess_.try_spend(now, 1));
  }
  void on_hello(Instant now, ViewerConnection& connection, const wire::Hello& hello);
  // Once the desk has its answer to that connection.
  void reconsider(Instant now, ConnectionId id, const wire::Hello& hello);
  void on_goodbye(Instant now, ViewerConnection& connection, const wire::Goodbye& goodbye);
  void on_closed(Instant now, ConnectionId id);
  void drop(Instant now, ViewerConnection& connection, VisitEnd end);
  // At the deadline: drops the silent, and renews passes.
  void sweep(Instant now);
  [[nodiscard]] Instant deadline() const { return next_sweep_at_; }

  // To a connection with no seat.
  void send(const ViewerConnection& connection, const auto& message) {
    const wire::Writer writer = wire::write(message);
    context_.sent_bytes += writer.view().size();
    context_.host.send_to_viewer(connection.id, writer.view(), {});
  }

  [[nodiscard]] std::uint64_t redirects() const { return redirects_; }
  [[nodiscard]] std::uint64_t dropped_connections() const { return dropped_; }

 private:
  // Calls that method of the lecture's Reservations.
  template <typename... Values>
  void tell(void (Reservations::*method)(Values...), std::type_identity_t<Values>... values) {
    admission_.tell([=](Admission& admission) { (admission.reservations().*method)(values...); });
  }

  void leave_silent_seat(Instant now, const wire::Hello& hello);
  void admit(Instant now, ViewerConnection& connection, const wire::Hello& hello);
  void end_former_life(Instant now, ViewerConnection& connection);
  void acknowledge_wait(Instant now, ViewerConnection& connection, const wire::Hello& hello);
  [[nodiscard]] bool is_overbooked() const;
  void take_over(Instant now, ViewerConnection& connection, ViewerConnection& former,
                 const wire::Hello& hello);
  [[nodiscard]] bool is_of_use(Instant now, const wire::Hello& hello) const;
  void refuse(Instant now, ViewerConnection& connection, const wire::Hello& hello, wire::Refusal refusal);
  void keep_counting(Instant now, ViewerConnection& connection, VisitEnd end);
  void release(Instant now, ViewerConnection& connection, VisitEnd end);
  void unseat(Instant now, ViewerConnection& connection, VisitEnd end);
  void renew_passes();
  static void vacate(ViewerConnection& connection);

  ConnectionTable& table_;
  Turns& turns_;
  Attendance& attendance_;
  SeatContext& context_;
  AdmissionDesk& admission_;
  Passes passes_;
  TokenBucket seatless_excess_{4 * ViewerConnection::kMessagesPerSecond,
                               4 * ViewerConnection::kMessagesBurst};
  Instant next_sweep_at_ = kLongAgo;
  Instant presence_check_at_ = kLongAgo;
  std::int64_t pass_period_ = 0;  // of the seats' passes
  std::uint64_t redirects_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace holdfast::inline core
