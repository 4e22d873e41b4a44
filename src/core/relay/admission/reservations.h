#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "core/base/ids.h"
#include "core/base/time.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// The viewers that a relay knows to have lost their seats. Those that wait at it or that vanished from it are
// known by their passes. Of those that were lost with a relay, it knows only how many the fleet is missing.
class Reservations {
 public:
  // The longest fault after which viewers are promised their seats, and their wait to ask again.
  static constexpr Duration kLongestFault = 35s;

  // A viewer that waits renews its reservation with each hello, and gives it up with that connection.
  void on_waiting(Instant now, ViewerId holder, ConnectionId connection, bool has_seat,
                  bool is_queued_elsewhere);
  void on_hung_up(ViewerId holder, ConnectionId connection);
  // A seat is held no longer than it was used, so that taking seat after seat gains nothing.
  void on_vanished(Instant now, ViewerId holder, Duration used);
  // Its page is reloading, so at first no other viewer gets that seat, whatever its pass.
  void on_reloading(Instant now, ViewerId holder, Duration used);
  void remove(ViewerId holder) { named_.erase(holder); }
  // By a viewer. If every server has restarted, nobody else knows that there was one.
  void on_told_of_audience(wire::Audience audience);
  void on_admitted(Instant now, ViewerId holder, bool was_watching);
  // Its viewer has another.
  void on_second_seat_released(Instant now) { newest_releases_.push_back(now); }
  void on_viewer_heard(Instant now);
  // Some seated viewer has answered, or none had anything to answer.
  void on_seats_answered(Instant now) { answered_at_ = now; }
  // Only a stream status that is fresh says who is missing.
  void review(Instant now, const wire::StreamStatus* stream_status);

  [[nodiscard]] std::uint32_t named() const { return static_cast<std::uint32_t>(named_.size()); }
  // Those of them that wait with no seat, not even a stalled one.
  [[nodiscard]] std::uint32_t seatless() const { return seatless_; }
  // The seats of reloading pages, unless one of them is `holder`'s.
  [[nodiscard]] std::uint32_t closed_to(ViewerId holder) const;
  // The seats that were left here so lately that the fleet's sums may lack them.
  [[nodiscard]] std::uint32_t just_left() const { return just_left_; }
  [[nodiscard]] std::uint32_t missing(const Load& fleet, std::size_t seated) const;
  [[nodiscard]] bool are_seats_silent() const { return are_seats_silent_; }
  // Adds those that the fleet hears of only from this relay.
  void add_load(Load& load) const;
  // It has been out of touch with the fleet, and has yet to learn whether seats are owed.
  [[nodiscard]] bool is_blind() const { return is_blind_; }

 private:
  struct Reservation {
    Instant renewed_at;
    Duration life;
    std::optional<ConnectionId> connection;
    bool is_seatless = false;
    bool is_reloading = false;
    bool is_queued_elsewhere = false;
  };

  void add(ViewerId holder, Reservation reservation);
  void watch_fleet(Instant now, const wire::StreamStatus* stream_status);
  void watch_seats(Instant now, const Load& fleet);

  boost::unordered_flat_map<ViewerId, Reservation> named_;
  std::uint32_t seatless_ = 0;   // at the last review
  std::uint32_t reloading_ = 0;  // the same, and those since
  std::uint32_t just_left_ = 0;  // likewise
  Instant heard_at_ = kLongAgo;
  Instant deaf_at_ = kLongAgo;
  Instant in_earshot_since_ = kNever;  // of newcomers who keep asking, with no sign of any watcher
  Instant answered_at_ = kNever;
  std::uint32_t audience_ = 0;  // the fleet's, by then
  bool are_seats_silent_ = false;

  std::optional<Instant> started_at_;
  Instant informed_at_ = kLongAgo;
  Instant back_since_ = kNever;
  Instant expected_since_ = kLongAgo;
  std::uint32_t relays_ = 0;  // at the last review
  Epoch epoch_{};
  wire::Audience told_;  // of an earlier epoch
  bool heeds_viewers_ = true;
  bool is_blind_ = true;
  std::uint64_t refusals_ = 0;            // the fleet's, at the last review
  std::uint32_t expected_ = 0;            // the fleet's audience before the absence
  std::uint32_t newcomers_admitted_ = 0;  // since then
  std::deque<Instant> newest_newcomers_;  // who may have come before the news of an absence
  std::deque<Instant> newest_releases_;
};

}  // namespace holdfast::inline core
