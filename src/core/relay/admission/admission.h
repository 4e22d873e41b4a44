#pragma once

#include <optional>

#include "core/fleet/fleet_map.h"
#include "core/fleet/timing.h"
#include "core/relay/admission/booked_seats.h"
#include "core/relay/admission/capacity.h"
#include "core/relay/admission/key_room.h"
#include "core/relay/admission/ledger.h"
#include "core/relay/admission/link_gauge.h"
#include "core/relay/admission/reservations.h"
#include "core/relay/admission/signposts.h"
#include "core/relay/relay.h"
#include "core/relay/stream.h"
#include "core/wire/viewer_messages.h"

namespace holdfast::inline core {

// Until a viewer has heard that its relay restarted, it tells that relay that it has a seat.
inline bool has_seat_elsewhere(const wire::Hello& hello) {
  return hello.has_seat && !hello.report.settled;
}

inline bool has_lost_relay(const wire::Hello& hello) {
  return hello.stalled && hello.has_seat && !hello.borrows;
}

// By a relay that has taken too many of those.
inline bool is_sent_on(const wire::Hello& hello, const Load& fleet) {
  return has_seat_elsewhere(hello) && !hello.stalled && fleet.overdrawn > 0;
}

// Decides who gets one of a lecture's seats on this host, by the host's ledger and the fleet's map.
class Admission {
 public:
  Admission(const RelayConfig& config, const Stream& stream, const FleetMap& map);

  // Nothing if it is admitted. `pass` is genuine, or none.
  std::optional<wire::Refusal> judge(Instant now, const wire::Hello& hello, SeatPass pass,
                                     std::size_t seated);
  void on_turned_away() { ++refusals_; }
  [[nodiscard]] Reservations& reservations() { return reservations_; }

  // `children` are all the relays that it feeds. The `crowded` are more than their own threads can carry.
  void review(Instant now, std::size_t seated, std::size_t lossy, std::size_t children, std::size_t crowded);
  void measure_link(Instant now, const LinkGauge::Sample& sample);
  void set_cpu_budget(CpuBudget budget) { cpu_ = budget; }
  void set_reachable(bool is_reachable) { is_reachable_ = is_reachable; }
  // For a drain.
  void set_last_to_serve(bool is_last) { is_last_to_serve_ = is_last; }
  void set_closed(bool is_closed) { closed_ = is_closed; }
  [[nodiscard]] bool is_closed() const { return closed_; }
  void post_leaving(std::size_t seated, bool awaits_turn, bool gives_way);
  [[nodiscard]] Ledger::Leaving all_leaving() const { return account_.all_leaving(); }
  // What all who are leaving the host need elsewhere, in this lecture's seats.
  [[nodiscard]] std::uint32_t seats_for_all_leaving() const;

  void set_key_queue(KeyQueue queue) { key_queue_ = queue; }
  // These two are for the loans of a dense lecture.
  void on_frame(Instant now, const CutFrame& frame);
  [[nodiscard]] FrameId carried(Instant now) { return loans_.carried(now, kCarriedAhead); }
  [[nodiscard]] double link_part() const { return account_.link_part(); }

  [[nodiscard]] Rate rate() const;
  // What its seats are counted at.
  [[nodiscard]] double stream_cap_mbps() const { return rate().counted_mbps(); }
  [[nodiscard]] Capacity capacity() const { return capacity_with(children_); }
  [[nodiscard]] Capacity host_capacity(std::size_t seated) const;
  [[nodiscard]] std::optional<double> slow_link_mbps() const { return link_->mbps(reviewed_at_); }
  [[nodiscard]] bool may_be_viewers_link() const { return link_->may_be_viewers(); }
  [[nodiscard]] std::uint32_t free_seats(std::size_t seated,
                                         Ledger::Rank yields_to = Ledger::Rank::kOwed) const;
  // Those of them that no newcomer may take.
  [[nodiscard]] std::uint32_t held_seats(std::size_t seated) const;
  [[nodiscard]] wire::Audience audience() const {
    return {wire::epoch_tag(stream_.stream_status.run.epoch), stream_.stream_status.recent_audience};
  }
  // What it tells the map of its seats.
  [[nodiscard]] wire::MapRow row(std::size_t seated) const;
  [[nodiscard]] std::size_t seated_on_host(std::size_t seated) const;
  // It would seat one more viewer whose relay has gone, though it may have no free seat.
  [[nodiscard]] bool can_overfill(std::size_t seated) const;
  [[nodiscard]] bool has_room_for_child(std::size_t seated) const;
  [[nodiscard]] std::size_t room_for_children(std::size_t seated) const;
  // What that many seats leave of the link, but no less than the children's own streams need.
  [[nodiscard]] double mbps_for_children(std::size_t seated) const;
  // How many of the seated should be moving to other relays.
  [[nodiscard]] std::size_t to_move(std::size_t seated) const;
  [[nodiscard]] std::uint8_t deepest_level() const { return cpu_.deepest_level; }
  // The relay's own, less what only its seats know.
  [[nodiscard]] Load load(std::size_t seated) const;

 private:
  [[nodiscard]] Capacity capacity_with(std::size_t children,
                                       Ledger::Rank yields_to = Ledger::Rank::kTaken) const;
  [[nodiscard]] Capacity capacity_on(double link_mbps, std::size_t children, Ledger::Rank yields_to) const;
  [[nodiscard]] Capacity capacity_if_open(double link_mbps, std::size_t children,
                                          Ledger::Rank yields_to) const;
  bool is_last_resort(Instant now, const wire::Hello& hello, bool is_watcher, std::size_t seated);
  [[nodiscard]] bool can_feed(std::size_t children, std::size_t seated) const;
  [[nodiscard]] CpuBudget cpu() const { return cpu_.at_cap(stream_cap_mbps()); }
  [[nodiscard]] Ledger::Claim seat_claim() const;
  [[nodiscard]] bool is_rush_ahead_of_gauge(std::size_t seated) const;
  [[nodiscard]] bool may_try_link(Instant now, const wire::Hello& hello, bool is_watcher, std::size_t seated);
  [[nodiscard]] std::uint32_t booked_by_others(std::size_t seated) const;
  [[nodiscard]] std::size_t lossy_seats() const;
  [[nodiscard]] std::int64_t key_bytes() const;
  // Nothing unless its link is what limits it.
  [[nodiscard]] std::optional<KeyRoom> key_room(std::size_t seated) const;
  [[nodiscard]] bool has_long_key_line(std::size_t seated) const;
  [[nodiscard]] bool leaves_keys_no_room(std::size_t seated, bool is_watcher) const;
  [[nodiscard]] Duration key_line(std::size_t seated) const;
  bool has_time_for_key(Instant now, const wire::Hello& hello, std::size_t seated);
  void post(std::size_t seated);
  void post_stake(Instant now, std::size_t seated);
  wire::Refusal turn_away(Instant now, const wire::Hello& hello, bool is_watcher);
  [[nodiscard]] std::uint64_t seats_elsewhere(Signposts::Seats seats) const;
  [[nodiscard]] std::uint32_t share_of(std::uint32_t owed, std::size_t seated) const;
  [[nodiscard]] std::uint32_t owed_here(std::size_t seated) const;
  [[nodiscard]] bool are_all_owed(std::size_t seated) const;
  [[nodiscard]] std::uint32_t kept_empty(std::size_t seated) const;
  [[nodiscard]] std::uint32_t excess(std::size_t seated) const;
  // An excess that has lasted.
  [[nodiscard]] std::uint32_t surplus(std::size_t seated) const;
  [[nodiscard]] bool would_be_as_late(const wire::Hello& hello) const;
  [[nodiscard]] bool must_newcomers_wait(Instant now) const;

  const RelayConfig& config_;
  const Stream& stream_;
  const FleetMap& map_;
  Random random_;
  Signposts signposts_;
  Ledger::Account account_;
  Lending::Line loans_{account_.lending()};
  Reservations reservations_;
  BookedSeats booked_{config_};
  CpuBudget cpu_;
  std::shared_ptr<LinkGauge> link_;
  Instant jammed_at_ = kLongAgo;  // the way out of its site
  std::size_t children_ = 0;
  std::size_t lossy_ = 0;
  std::size_t overweight_ = 0;  // those of its lossy_seats() that no viewer may have
  KeyQueue key_queue_;
  boost::unordered_flat_map<ViewerId, Instant> kept_from_line_;  // of keys
  std::uint32_t crowded_ = 0;
  Instant reviewed_at_ = kLongAgo;
  Instant fitted_at_ = kLongAgo;
  std::uint32_t open_seats_ = 0;      // to newcomers, when it last knew
  Instant overfilled_at_ = kLongAgo;  // on purpose, so it does not wait for a tenth too many
  bool closed_ = false;
  bool is_last_to_serve_ = false;
  boost::unordered_flat_map<ViewerId, Instant> sent_on_at_;  // first, since it closed
  bool is_reachable_ = true;
  std::uint32_t refusals_ = 0;
  std::uint32_t fleet_refusals_ = 0;  // at the last review
  double seekers_ = 0;                // how many the fleet refuses in a second
};

}  // namespace holdfast::inline core
