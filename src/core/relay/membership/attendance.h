#pragma once

#include <map>

#include "core/relay/delivery/withdrawals.h"
#include "core/relay/membership/membership.h"
#include "core/relay/turns.h"
#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {

using wire::kSeatSilence;

// For a viewer on its way out, whose goodbye may have been lost.
inline constexpr Duration kPassingSeatSilence = 2s;

bool is_in_same_run(const Stream& stream, const wire::Hello& hello);

// Hears what a section's viewers hold, whether they are seated here or only counted.
class Attendance {
 public:
  Attendance(const ConnectionTable& table, Turns& turns, SeatContext& context, const AdmissionDesk& admission,
             Membership& membership)
      : table_(table), turns_(turns), context_(context), admission_(admission), membership_(membership) {}

  void on_feedback(Instant now, ViewerConnection& connection, const wire::Feedback& feedback);
  // After a new frame, or a change in the Stream.
  void replan(Instant now);
  // After its seat has made a new plan.
  void after_plan(Instant now, ViewerConnection& connection);

  // False if the viewer has withdrawn since it sent this.
  bool accept_hello(Instant now, const wire::Hello& hello);
  void hear_unseated(Instant now, ViewerId viewer, const wire::ViewerReport& report);
  void hear_withdrawal(Instant now, ViewerId viewer, const wire::ViewerReport& report);
  // What a viewer that waits is told of its place in the count.
  wire::WaitAck standing(Instant now, const wire::Hello& hello);

  // For a viewer that takes a seat: what was known of it here, if anything.
  Attendee take_attendee(Instant now, ViewerId viewer);
  // One of these two comes before a seat is given up.
  void keep_counting(Instant now, Seat& seat);
  void stop_counting(Instant now, Seat& seat);
  void forget_unseated(Instant now, ViewerId viewer);
  void forget_old_withdrawals(Instant now) { withdrawals_.forget_old(now); }
  void forget_silent(Instant now);

  // Those that it feeds, and then those that it only counts.
  [[nodiscard]] std::vector<Attendee*> attendees();
  // The members that another relay feeds.
  [[nodiscard]] std::size_t only_counted() const;
  // Some viewer has yet to fetch its release.
  [[nodiscard]] bool owes_release() const;
  [[nodiscard]] const wire::Requests& requests() const { return requests_; }

 private:
  void choose_leavers(Instant now);
  Attendee* find(ViewerId viewer);

  const ConnectionTable& table_;
  Turns& turns_;
  SeatContext& context_;
  const AdmissionDesk& admission_;
  Membership& membership_;
  // Those that have a tenure here while another relay feeds them. They report in their hellos.
  std::map<ViewerId, Attendee> unseated_;
  Withdrawals withdrawals_;
  wire::Requests requests_;
  bool has_leavers_ = false;
};

}  // namespace holdfast::inline core
