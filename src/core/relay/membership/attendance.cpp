#include "core/relay/membership/attendance.h"

#include "core/base/prefetch.h"

namespace holdfast::inline core {

bool is_in_same_run(const Stream& stream, const wire::Hello& hello) {
  const Confirmations& confirmed = hello.report.confirmed;
  return confirmed.epoch == stream.cache.epoch() &&
         term_of(confirmed.newest) == term_of(stream.cache.newest());
}

void Attendance::on_feedback(Instant now, ViewerConnection& connection, const wire::Feedback& feedback) {
  if (!connection.seat) {
    if (!connection.viewer) return;
    withdrawals_.hear(now, *connection.viewer, feedback.report.confirmed.withdrawals);
    hear_unseated(now, *connection.viewer, feedback.report);
    hear_withdrawal(now, *connection.viewer, feedback.report);
    return;
  }
  Seat& seat = *connection.seat;
  const std::uint32_t withdrawals = seat.gate().report().confirmed.withdrawals;
  seat.on_feedback(now, feedback);
  review_member(now, seat.attendee(), withdrawals);
  membership_.promote_if_invited(now, seat.attendee());
  after_plan(now, connection);
}

void Attendance::replan(Instant now) {
  requests_ = {};
  // The newest are the first to be asked to move.
  const std::size_t staying = table_.seats.size() - admission_.to_move(table_.seats.size());
  for (std::size_t at = 0; at < table_.seated.size(); ++at) {
    if (at + 2 < table_.seated.size()) prefetch_bytes(table_.seated[at + 2], sizeof(ViewerConnection));
    table_.seated[at]->seat->ask_to_leave(at >= staying);
    table_.seated[at]->seat->replan(now);
    after_plan(now, *table_.seated[at]);
  }
}

void Attendance::after_plan(Instant now, ViewerConnection& connection) {
  Seat& seat = *connection.seat;
  requests_.key = requests_.key || seat.feed().wants_new_key();
  requests_.least_term = std::max(requests_.least_term, seat.claim_term(now));
  requests_.anchor = requests_.anchor || (seat.attendee().is_member() && seat.feed().wants_anchor());
  turns_.queue(now, connection);
}

bool Attendance::accept_hello(Instant now, const wire::Hello& hello) {
  if (withdrawals_.is_outdated(hello.viewer, hello.report.confirmed.withdrawals)) return false;
  withdrawals_.hear(now, hello.viewer, hello.report.confirmed.withdrawals);
  return true;
}

void Attendance::hear_unseated(Instant now, ViewerId viewer, const wire::ViewerReport& report) {
  const auto found = unseated_.find(viewer);
  if (found == unseated_.end()) return;
  auto& [attendee, heard_at] = found->second;
  const std::uint32_t withdrawals = attendee.gate().report().confirmed.withdrawals;
  if (attendee.hear(report) && attendee.has_counted()) heard_at = now;
  review_member(now, attendee, withdrawals);
  if (!attendee.is_keyed()) unseated_.erase(found);
}

// A seat otherwise goes by its own feedback, but a withdrawal shuts its gate whichever way it comes.
void Attendance::hear_withdrawal(Instant now, ViewerId viewer, const wire::ViewerReport& report) {
  const auto found = table_.by_viewer.find(viewer);
  if (found == table_.by_viewer.end()) return;
  Seat& seat = *found->second->seat;
  const std::uint32_t withdrawals = seat.gate().report().confirmed.withdrawals;
  if (report.confirmed.withdrawals == withdrawals || !seat.attendee().hear(report)) return;
  review_member(now, seat.attendee(), withdrawals);
  seat.replan(now);
  after_plan(now, *found->second);
}

void Attendance::review_member(Instant now, Attendee& attendee, std::uint32_t withdrawals_before) {
  attendee.note_heard(now);
  if (attendee.is_on_probation()) {
    if (const auto voucher = admission_.voucher_in(now, attendee.viewer(), attendee.gate().report()))
      attendee.hear_again(*voucher);
  }
  if (attendee.gate().report().confirmed.withdrawals != withdrawals_before || !attendee.is_keyed())
    membership_.demote(attendee);
}

wire::WaitAck Attendance::standing(Instant now, const wire::Hello& hello) {
  const Stream& stream = context_.stream;
  const Attendee* attendee = find(hello.viewer);
  wire::WaitAck ack{.hello = hello.report.number,
                    .starved = stream.may_lack_lecture(now),
                    .cut_off = stream.is_cut_off(now) || !is_in_same_run(stream, hello),
                    .keyed = attendee != nullptr && attendee->is_keyed(),
                    .member = attendee != nullptr && attendee->is_full_member()};
  // One that left before it counted here takes its key with it. For the others, a relay that may be about to
  // lose its members cannot vouch.
  const bool may_vouch = admission_.is_closed() && !ack.cut_off && !stream.is_carrying_members;
  if (ack.keyed && unseated_.contains(hello.viewer) && !attendee->is_on_probation() &&
      (may_vouch || !attendee->has_counted())) {
    const Instant heard_at = unseated_.at(hello.viewer).heard_at;
    // Until the root can know that it has been let go, it could still be lost with this relay.
    ack.handover = attendee->was_member_since(stream.reached_root_at)
                       ? admission_.handover_for_member(heard_at, hello.viewer)
                       : admission_.handover_for(heard_at, hello.viewer);
    context_.recorder.record({.kind = EventKind::kHandedOver, .viewer = hello.viewer});
  }
  return ack;
}

Attendee Attendance::take_attendee(ViewerId viewer) {
  const auto counted = unseated_.extract(viewer);
  return counted ? counted.mapped().attendee : Attendee(viewer, context_.recorder);
}

void Attendance::keep_counting(Instant now, const Seat& seat) {
  unseated_.emplace(seat.viewer(), Unseated{seat.attendee(), now});
  withdrawals_.hear(now, seat.viewer(), seat.gate().report().confirmed.withdrawals);
}

void Attendance::stop_counting(Instant now, Seat& seat) {
  membership_.demote(seat.attendee());
  withdrawals_.hear(now, seat.viewer(), seat.gate().report().confirmed.withdrawals);
}

void Attendance::forget_unseated(ViewerId viewer) {
  if (auto node = unseated_.extract(viewer)) membership_.demote(node.mapped().attendee);
}

void Attendance::forget_silent(Instant now) {
  for (auto each = unseated_.begin(); each != unseated_.end();) {
    const auto& [viewer, counted] = *each++;
    if (now - counted.heard_at > (admission_.is_closed() ? kPassingSeatSilence : kSeatSilence))
      forget_unseated(viewer);
  }
}

Attendee* Attendance::find(ViewerId viewer) {
  if (const auto seated = table_.by_viewer.find(viewer); seated != table_.by_viewer.end())
    return &seated->second->seat->attendee();
  const auto found = unseated_.find(viewer);
  return found == unseated_.end() ? nullptr : &found->second.attendee;
}

std::vector<Attendee*> Attendance::attendees() {
  std::vector<Attendee*> all;
  all.reserve(table_.seats.size() + unseated_.size());
  for (Seat* seat : table_.seats) all.push_back(&seat->attendee());
  for (auto& [viewer, each] : unseated_) {
    if (each.attendee.has_counted()) all.push_back(&each.attendee);
  }
  return all;
}

std::size_t Attendance::only_counted() const {
  return std::ranges::count_if(unseated_, [](const auto& each) { return each.second.attendee.is_member(); });
}

}  // namespace holdfast::inline core
