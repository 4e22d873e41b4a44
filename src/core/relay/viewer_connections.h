#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <queue>

#include "core/relay/admission/admission.h"
#include "core/relay/delivery/withdrawals.h"
#include "core/relay/membership/membership.h"
#include "core/relay/seat.h"

namespace holdfast::inline core {

// A relay's viewer connections: seats them, hears them, and serves each when it is due.
class ViewerConnections {
 public:
  ViewerConnections(const RelayConfig& config, SeatContext& context, Admission& admission,
                    Membership& membership);

  void on_opened(Instant now, ConnectionId id, Carrier carrier);
  void on_message(Instant now, ConnectionId id, ByteView message);
  void on_closed(Instant now, ConnectionId id);
  // After a new frame, or a change in the Stream.
  void replan(Instant now);
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const;

  // Child relays are served first, and viewers share the rest of the link.
  void charge_egress(Instant now, std::uint64_t bytes) { egress_.spend(now, static_cast<double>(bytes)); }

  [[nodiscard]] std::span<Seat* const> seats() const { return seats_; }
  // Those that it feeds, and then those that it only counts.
  [[nodiscard]] std::vector<Attendee*> attendees();
  // The members that another relay feeds.
  [[nodiscard]] std::size_t only_counted() const;
  [[nodiscard]] const wire::Requests& requests() const { return requests_; }
  [[nodiscard]] std::size_t connections() const { return connections_.size(); }
  [[nodiscard]] std::uint64_t redirects() const { return redirects_; }
  [[nodiscard]] std::uint64_t dropped_connections() const { return dropped_; }

 private:
  // In one piece with its seat, so that both can be fetched from memory at once.
  struct Connection {
    Connection(ConnectionId own_id, Carrier own_carrier, Instant now);

    ConnectionId id;
    Carrier carrier;
    Instant heard_at;
    TokenBucket allowance;
    std::uint64_t newest_hello = 0;
    std::optional<std::uint64_t> answered_request;  // by its sequence base, with the seat or the refusal
    wire::Refusal refusal;
    std::optional<ViewerId> viewer;  // its first hello's, and it may name no other
    SeatPass pass;                   // the first genuine one that it showed, or that of its seat
    bool had_watched = false;        // it had that pass before it had the seat
    Instant queued_for = kNever;
    std::optional<Seat> seat;
  };
  // A viewer that counts here while another relay feeds it. It reports in its hellos, and takes no seat.
  struct Unseated {
    Attendee attendee;
    Instant heard_at;  // not renewed if it has never counted here, so that its key is not good for ever
  };
  using Turn = std::pair<Instant, ConnectionId>;

  void on_hello(Instant now, Connection& connection, const wire::Hello& hello);
  void leave_silent_seat(Instant now, const wire::Hello& hello);
  void hear_unseated(Instant now, ViewerId viewer, const wire::ViewerReport& report);
  void hear_withdrawal(Instant now, ViewerId viewer, const wire::ViewerReport& report);
  void forget_unseated(ViewerId viewer);
  void review_member(Instant now, Attendee& attendee, std::uint32_t withdrawals_before);
  Attendee* find(ViewerId viewer);
  void admit(Instant now, Connection& connection, const wire::Hello& hello);
  void end_former_life(Instant now, Connection& connection);
  void acknowledge_wait(Instant now, Connection& connection, const wire::Hello& hello);
  wire::WaitAck standing(Instant now, const wire::Hello& hello);
  [[nodiscard]] bool is_overbooked() const;
  void take_over(Instant now, Connection& connection, Connection& former, const wire::Hello& hello);
  [[nodiscard]] bool is_of_use(Instant now, const wire::Hello& hello) const;
  void on_goodbye(Instant now, Connection& connection, const wire::Goodbye& goodbye);
  void on_feedback(Instant now, Connection& connection, const wire::Feedback& feedback);
  void refuse(Instant now, Connection& connection, const wire::Hello& hello, wire::Refusal refusal);
  void after_plan(Instant now, Connection& connection);
  void queue(Instant now, Connection& connection);
  void keep_counting(Instant now, Connection& connection, VisitEnd end);
  void unseat(Instant now, Connection& connection, VisitEnd end);
  void release(Instant now, Connection& connection, VisitEnd end);
  void drop(Instant now, Connection& connection, VisitEnd end);
  void sweep(Instant now);
  void renew_passes();
  static void vacate(Connection& connection);

  // To a connection with no seat.
  void send(const Connection& connection, const auto& message) {
    const wire::Writer writer = wire::write(message);
    context_.sent_bytes += writer.view().size();
    context_.host.send_to_viewer(connection.id, writer.view(), {});
  }

  SeatContext& context_;
  Admission& admission_;
  Membership& membership_;

  TokenBucket egress_;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  boost::unordered_flat_map<ViewerId, Connection*> by_viewer_;
  std::vector<Connection*> seated_;
  std::vector<Seat*> seats_;                                            // in the same order
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;  // some are out of date
  std::map<ViewerId, Unseated> unseated_;
  Withdrawals withdrawals_;
  wire::Requests requests_;
  Instant next_sweep_at_ = kLongAgo;
  Instant presence_check_at_ = kLongAgo;
  std::int64_t pass_period_ = 0;  // of the seats' passes
  std::uint64_t redirects_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace holdfast::inline core
