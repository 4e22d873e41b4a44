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
  seat.on_feedback(now, feedback);
  membership_.promote_if_accepted(now, seat.attendee());
  after_plan(now, connection);
}

void Attendance::replan(Instant now) {
  requests_ = {};
  choose_leavers(now);
  for (std::size_t at = 0; at < table_.seated.size(); ++at) {
    if (at + 2 < table_.seated.size()) prefetch_bytes(table_.seated[at + 2], sizeof(ViewerConnection));
    table_.seated[at]->seat->replan(now);
    after_plan(now, *table_.seated[at]);
  }
}

// The newest are the first to be asked to move. Before them come those who would take a key's bytes along,
// and of these, those who are on their way.
void Attendance::choose_leavers(Instant now) {
  const std::size_t count = admission_.to_move();
  if (count == 0 && !has_leavers_) return;
  has_leavers_ = false;
  std::vector<Seat*> seats(table_.seats.rbegin(), table_.seats.rend());
  if (context_.stream.stream_status.fleet.overdrawn > 0) {
    std::ranges::stable_sort(seats, std::greater{}, [&](const Seat* seat) {
      return seat->can_fetch_key_elsewhere(now) ? 1 + static_cast<int>(seat->is_asked_to_leave()) : 0;
    });
  }
  for (std::size_t at = 0; at < seats.size(); ++at) {
    seats[at]->ask_to_leave(now, at < count);
    has_leavers_ = has_leavers_ || seats[at]->is_asked_to_leave();
    // To pass on those whom it has only rescued is no overload, and must not stop its handovers.
    if (at < count && seats[at]->attendee().is_member()) membership_.on_shedding(now);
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
  Attendee& attendee = found->second;
  membership_.hear(now, attendee, report);
  if (!attendee.is_member()) membership_.let_go(now, attendee);
  if (!attendee.has_tenure()) unseated_.erase(found);
}

// A seat otherwise goes by its own feedback, but a withdrawal shuts its gate whichever way it comes, and a
// viewer that has left is let go.
void Attendance::hear_withdrawal(Instant now, ViewerId viewer, const wire::ViewerReport& report) {
  const auto found = table_.by_viewer.find(viewer);
  if (found == table_.by_viewer.end()) return;
  Seat& seat = *found->second->seat;
  const wire::ViewerReport& heard = seat.gate().report();
  const bool has_left = report.claim == wire::Claim::kLeft && heard.claim != wire::Claim::kLeft;
  if (!has_left && report.confirmed.withdrawals == heard.confirmed.withdrawals) return;
  if (!membership_.hear(now, seat.attendee(), report)) return;
  seat.replan(now);
  after_plan(now, *found->second);
}

wire::WaitAck Attendance::standing(Instant now, const wire::Hello& hello) {
  const Stream& stream = context_.stream;
  const Attendee* attendee = find(hello.viewer);
  wire::WaitAck ack{.hello = hello.report.number,
                    .starved = stream.may_lack_lecture(now),
                    .cut_off = stream.is_cut_off(now) || !is_in_same_run(stream, hello),
                    .member = attendee != nullptr && attendee->stage() == wire::Stage::kMember};
  if (attendee != nullptr) {
    const bool hands_over = admission_.is_closed() && !ack.cut_off && unseated_.contains(hello.viewer);
    ack.statement = membership_.state(now, *attendee, hands_over);
  } else if (hello.report.claim != wire::Claim::kOpen) {
    ack.statement = {.tenure = hello.report.tenure,
                     .stage = wire::Stage::kDropped,
                     .former = membership_.former_release(hello.viewer, hello.report)};
  }
  return ack;
}

Attendee Attendance::take_attendee(Instant now, ViewerId viewer) {
  const auto counted = unseated_.extract(viewer);
  return counted ? counted.mapped() : Attendee(now, viewer, context_.recorder);
}

void Attendance::keep_counting(Instant now, Seat& seat) {
  if (!seat.attendee().is_member()) membership_.let_go(now, seat.attendee());
  if (seat.attendee().has_tenure()) unseated_.emplace(seat.viewer(), seat.attendee());
  withdrawals_.hear(now, seat.viewer(), seat.gate().report().confirmed.withdrawals);
}

// Its release waits for it, in case it comes back.
void Attendance::stop_counting(Instant now, Seat& seat) {
  membership_.let_go(now, seat.attendee());
  if (seat.attendee().stage() == wire::Stage::kGuest) {
    withdrawals_.hear(now, seat.viewer(), seat.gate().report().confirmed.withdrawals);
  } else {
    keep_counting(now, seat);
  }
}

void Attendance::forget_unseated(Instant now, ViewerId viewer) {
  if (auto node = unseated_.extract(viewer)) membership_.let_go(now, node.mapped());
}

void Attendance::forget_silent(Instant now) {
  for (auto each = unseated_.begin(); each != unseated_.end();) {
    const auto& [viewer, counted] = *each++;
    if (now - counted.heard_at() > (admission_.is_closed() ? kPassingSeatSilence : kSeatSilence))
      forget_unseated(now, viewer);
  }
}

Attendee* Attendance::find(ViewerId viewer) {
  if (const auto seated = table_.by_viewer.find(viewer); seated != table_.by_viewer.end())
    return &seated->second->seat->attendee();
  const auto found = unseated_.find(viewer);
  return found == unseated_.end() ? nullptr : &found->second;
}

std::vector<Attendee*> Attendance::attendees() {
  std::vector<Attendee*> all;
  all.reserve(table_.seats.size() + unseated_.size());
  for (Seat* seat : table_.seats) all.push_back(&seat->attendee());
  for (auto& [viewer, each] : unseated_) {
    if (each.is_member() || each.stage() == wire::Stage::kClosing) all.push_back(&each);
  }
  return all;
}

std::size_t Attendance::only_counted() const {
  return std::ranges::count_if(unseated_, [](const auto& each) { return each.second.is_member(); });
}

bool Attendance::owes_release() const {
  return std::ranges::any_of(unseated_, [](const auto& each) {
    const wire::Stage stage = each.second.stage();
    return stage == wire::Stage::kClosing || stage == wire::Stage::kReleased;
  });
}

}  // namespace holdfast::inline core
