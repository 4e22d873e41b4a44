#include "core/relay/viewer_connections.h"

#include <utility>

#include "core/base/prefetch.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kSeatSilence = 10s;
// For a viewer on its way out, whose goodbye may have been lost.
constexpr Duration kPassingSeatSilence = 2s;
constexpr Duration kPresenceCheck = 1s;
constexpr Duration kWaitingSilence = 15s;
constexpr std::size_t kMaxUnseated = 8192;
// Beyond a round trip: the time to code a large frame.
constexpr Duration kOverdue = 60ms;
constexpr Duration kStaleHello = 1200ms;
// A page that runs is heard more often than this, and one that reloads is away for longer.
constexpr Duration kPageGone = 200ms;
constexpr double kMessagesPerSecond = 500;
constexpr double kMessagesBurst = 2000;
constexpr std::uint64_t kPacketOverheadBytes = 60;

bool is_in_same_run(const Stream& stream, const wire::Hello& hello) {
  const Confirmations& confirmed = hello.report.confirmed;
  return confirmed.epoch == stream.cache.epoch() &&
         term_of(confirmed.newest) == term_of(stream.cache.newest());
}

}  // namespace

ViewerConnections::ViewerConnections(const RelayConfig& config, SeatContext& context, Admission& admission,
                                     Membership& membership)
    : context_(context),
      admission_(admission),
      membership_(membership),

      egress_(0.97 * config.egress_mbps * 1e6 / 8, 0.02 * config.egress_mbps * 1e6 / 8) {
  context.contact = &config.contact;
  context.admission = &admission;
}

ViewerConnections::Connection::Connection(ConnectionId own_id, Carrier own_carrier, Instant now)
    : id(own_id), carrier(own_carrier), heard_at(now), allowance(kMessagesPerSecond, kMessagesBurst) {}

void ViewerConnections::on_opened(Instant now, ConnectionId id, Carrier carrier) {
  if (connections_.size() - seats_.size() >= kMaxUnseated) {
    ++dropped_;
    context_.host.close_viewer(id);
    return;
  }
  connections_.try_emplace(id, std::make_unique<Connection>(id, carrier, now));
}

void ViewerConnections::on_message(Instant now, ConnectionId id, ByteView message) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = *found->second;
  prefetch_bytes(&connection, sizeof(connection));
  connection.heard_at = now;
  if (!connection.allowance.try_spend(now, 1)) {
    drop(now, connection, VisitEnd::kFlooded);
    return;
  }
  if (message.size() >= 2 && message[0] == wire::Hello::kType && message[1] != kProtocolVersion) {
    send(connection, wire::Refusal{RefusalReason::kVersion});
    return;
  }
  const bool is_well_formed =
      wire::dispatch<wire::Feedback>(message,
                                     [&](const auto& feedback) { on_feedback(now, connection, feedback); }) ||
      wire::dispatch<wire::Hello>(message, [&](const auto& hello) { on_hello(now, connection, hello); }) ||
      wire::dispatch<wire::Goodbye>(message,
                                    [&](const auto& goodbye) { on_goodbye(now, connection, goodbye); });
  if (!is_well_formed) drop(now, connection, VisitEnd::kMalformed);
}

void ViewerConnections::on_goodbye(Instant now, Connection& connection, const wire::Goodbye& goodbye) {
  if (goodbye.may_return && connection.seat) {
    // A seat begins anew with each reload and each move.
    const Duration watched = connection.had_watched ? Duration::max() : now - connection.seat->admitted_at();
    admission_.reservations().on_reloading(now, connection.pass.holder, watched);
  }
  if (connection.viewer) forget_unseated(*connection.viewer);
  drop(now, connection, VisitEnd::kLeft);
}

void ViewerConnections::on_closed(Instant now, ConnectionId id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = *found->second;
  // Proxies reset WebSockets, and a viewer that is back at once needs no key.
  if (connection.carrier == Carrier::kWebSocket && connection.seat && connection.seat->attendee().is_keyed())
    keep_counting(now, connection, VisitEnd::kClosed);
  drop(now, connection, VisitEnd::kClosed);
}

void ViewerConnections::on_hello(Instant now, Connection& connection, const wire::Hello& hello) {
  if (hello.report.number < connection.newest_hello ||
      hello.viewer != connection.viewer.value_or(hello.viewer))
    return;
  if (withdrawals_.is_outdated(hello.viewer, hello.report.confirmed.withdrawals)) return;
  withdrawals_.hear(now, hello.viewer, hello.report.confirmed.withdrawals);
  connection.newest_hello = hello.report.number;
  connection.viewer = hello.viewer;
  if (connection.pass == SeatPass{} && admission_.is_valid(hello.pass)) connection.pass = hello.pass;
  if (hello.waits && connection.seat) {
    const bool lacks_key = connection.seat->feed().lacks_key();
    if (lacks_key) admission_.on_turned_away();
    keep_counting(now, connection, lacks_key ? VisitEnd::kNoKey : VisitEnd::kLeft);
  }
  if (hello.waits && !hello.report.settled) leave_silent_seat(now, hello);
  hear_unseated(now, hello.viewer, hello.report);
  const bool is_repeat = connection.answered_request == hello.sequence_base;
  if (hello.waits || is_repeat) hear_withdrawal(now, hello.viewer, hello.report);
  if (hello.waits) {
    acknowledge_wait(now, connection, hello);
    return;
  }
  if (is_repeat) {
    if (connection.seat) {
      connection.seat->on_hello_again();
      queue(now, connection);
    } else {
      send(connection, connection.refusal);
    }
    return;
  }
  // A viewer that comes back takes its own seat over, even in a full house.
  if (const auto former = by_viewer_.find(hello.viewer); former != by_viewer_.end()) {
    take_over(now, connection, *former->second, hello);
  } else if (is_of_use(now, hello)) {
    admit(now, connection, hello);
  } else {
    if (connection.pass != SeatPass{}) admission_.reservations().on_returning(now);
    refuse(now, connection, hello, {RefusalReason::kUnavailable});
  }
}

// The viewer is fed elsewhere, and could not say so on the connection that has its seat.
void ViewerConnections::leave_silent_seat(Instant now, const wire::Hello& hello) {
  const auto found = by_viewer_.find(hello.viewer);
  if (found == by_viewer_.end()) return;
  Connection& seated = *found->second;
  if (now - seated.heard_at > kPassingSeatSilence &&
      hello.report.number > seated.seat->gate().report().number)
    keep_counting(now, seated, VisitEnd::kLeft);
}

void ViewerConnections::hear_unseated(Instant now, ViewerId viewer, const wire::ViewerReport& report) {
  const auto found = unseated_.find(viewer);
  if (found == unseated_.end()) return;
  auto& [attendee, heard_at] = found->second;
  const std::uint32_t withdrawals = attendee.gate().report().confirmed.withdrawals;
  if (attendee.hear(report) && attendee.has_counted()) heard_at = now;
  review_member(now, attendee, withdrawals);
  if (!attendee.is_keyed()) unseated_.erase(found);
}

// A seat otherwise goes by its own feedback, but a withdrawal shuts its gate whichever way it comes.
void ViewerConnections::hear_withdrawal(Instant now, ViewerId viewer, const wire::ViewerReport& report) {
  const auto found = by_viewer_.find(viewer);
  if (found == by_viewer_.end()) return;
  Seat& seat = *found->second->seat;
  const std::uint32_t withdrawals = seat.gate().report().confirmed.withdrawals;
  if (report.confirmed.withdrawals == withdrawals || !seat.attendee().hear(report)) return;
  review_member(now, seat.attendee(), withdrawals);
  seat.replan(now);
  after_plan(now, *found->second);
}

void ViewerConnections::forget_unseated(ViewerId viewer) {
  if (auto node = unseated_.extract(viewer)) membership_.demote(node.mapped().attendee);
}

void ViewerConnections::review_member(Instant now, Attendee& attendee, std::uint32_t withdrawals_before) {
  attendee.note_heard(now);
  if (attendee.is_on_probation()) {
    if (const auto voucher = admission_.voucher_in(now, attendee.viewer(), attendee.gate().report()))
      attendee.hear_again(*voucher);
  }
  if (attendee.gate().report().confirmed.withdrawals != withdrawals_before || !attendee.is_keyed())
    membership_.demote(attendee);
}

Attendee* ViewerConnections::find(ViewerId viewer) {
  if (const auto seated = by_viewer_.find(viewer); seated != by_viewer_.end())
    return &seated->second->seat->attendee();
  const auto found = unseated_.find(viewer);
  return found == unseated_.end() ? nullptr : &found->second.attendee;
}

std::vector<Attendee*> ViewerConnections::attendees() {
  std::vector<Attendee*> all;
  all.reserve(seats_.size() + unseated_.size());
  for (Seat* seat : seats_) all.push_back(&seat->attendee());
  for (auto& [viewer, each] : unseated_) {
    if (each.attendee.has_counted()) all.push_back(&each.attendee);
  }
  return all;
}

std::size_t ViewerConnections::only_counted() const {
  return std::ranges::count_if(unseated_, [](const auto& each) { return each.second.attendee.is_member(); });
}

void ViewerConnections::admit(Instant now, Connection& connection, const wire::Hello& hello) {
  if (connection.pass != SeatPass{}) end_former_life(now, connection);
  if (const auto refusal = admission_.judge(now, hello, connection.pass, seats_.size())) {
    refuse(now, connection, hello, *refusal);
    return;
  }
  context_.recorder.record({.kind = EventKind::kAdmitted, .viewer = hello.viewer});
  connection.had_watched = connection.pass != SeatPass{};
  connection.pass = admission_.pass_for(connection.had_watched ? connection.pass.holder : hello.viewer,
                                        admission_.pass_period());
  connection.answered_request = hello.sequence_base;
  const auto counted = unseated_.extract(hello.viewer);
  connection.seat.emplace(now, connection.id, connection.carrier, hello, connection.pass,
                          counted ? counted.mapped().attendee : Attendee(hello.viewer, context_.recorder),
                          context_);
  by_viewer_[hello.viewer] = &connection;
  seated_.push_back(&connection);
  seats_.push_back(&*connection.seat);
  after_plan(now, connection);
}

// A pass is good for one seat. If the page that used it here has gone, this is that page after a reload.
// Otherwise it is a copy, and a newcomer.
void ViewerConnections::end_former_life(Instant now, Connection& connection) {
  const auto former = std::ranges::find(seated_, connection.pass.holder,
                                        [](const Connection* each) { return each->pass.holder; });
  if (former == seated_.end()) return;
  if (now - (*former)->heard_at >= kPageGone) {
    drop(now, **former, VisitEnd::kReplaced);
  } else {
    admission_.reservations().on_hung_up(std::exchange(connection.pass, {}).holder, connection.id);
  }
}

void ViewerConnections::acknowledge_wait(Instant now, Connection& connection, const wire::Hello& hello) {
  Reservations& reservations = admission_.reservations();
  reservations.on_viewer_heard(now);
  if (connection.pass != SeatPass{}) {
    if (hello.has_seat && !hello.stalled) reservations.remove(connection.pass.holder);
    if (!hello.has_seat || (hello.stalled && !hello.borrows && is_of_use(now, hello))) {
      reservations.on_waiting(now, connection.pass.holder, connection.id,
                              has_seat_elsewhere(hello) || by_viewer_.contains(hello.viewer));
    }
  }
  wire::WaitAck ack = standing(now, hello);
  static constexpr std::array<std::uint8_t, kMaxMessageBytes> kZeros{};
  if (hello.padded) ack.padding = ByteView(kZeros).subspan(wire::write(ack).view().size());
  send(connection, ack);
}

wire::WaitAck ViewerConnections::standing(Instant now, const wire::Hello& hello) {
  const Stream& stream = context_.stream;
  const Attendee* attendee = find(hello.viewer);
  wire::WaitAck ack{.hello = hello.report.number,
                    .site = context_.directory.here().site,
                    .ready = !admission_.is_closed() && !stream.is_cut_off(now) && !is_overbooked(),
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

// It could not seat twice its share of one lost relay's viewers, and most relays could do far better. Those
// that wait then find other spares, until the rest would fit.
bool ViewerConnections::is_overbooked() const {
  const Load& fleet = context_.stream.stream_status.fleet;
  const std::size_t others = std::max(fleet.relays, 2U) - 1;
  const std::size_t free_seats = admission_.free_seats(seats_.size());
  const std::size_t waiting = connections_.size() - seats_.size();  // each viewer waits at two relays
  // A spare with no seat at all costs a new connection in the middle of a failover.
  if (free_seats == 0) return others <= fleet.free_seats;
  return free_seats * others <= waiting && (free_seats + 2) * 3 / 2 * others <= fleet.free_seats;
}

void ViewerConnections::take_over(Instant now, Connection& connection, Connection& former,
                                  const wire::Hello& hello) {
  const wire::ViewerReport& heard = former.seat->gate().report();
  if (hello.report.number <= heard.number) return;
  const std::uint32_t withdrawals = heard.confirmed.withdrawals;
  if (&former != &connection) {
    const auto at = std::ranges::find(seated_, &former) - seated_.begin();
    seats_[at] = &connection.seat.emplace(std::move(*former.seat));
    by_viewer_[hello.viewer] = seated_[at] = &connection;
    admission_.reservations().on_hung_up(std::exchange(connection.pass, former.pass).holder, connection.id);
    connection.had_watched = former.had_watched;
    vacate(former);
  }
  connection.answered_request = hello.sequence_base;
  connection.seat->relink(now, connection.id, connection.carrier, hello);
  review_member(now, connection.seat->attendee(), withdrawals);
  after_plan(now, connection);
}

// A viewer with a seat elsewhere needs a relay that would count it, or one with a frame that it should have
// had by now. That tells a failing relay from a pause of the stream itself.
bool ViewerConnections::is_of_use(Instant now, const wire::Hello& hello) const {
  const Stream& stream = context_.stream;
  const Confirmations& confirmed = hello.report.confirmed;
  // Only a seat can tell it that no key can be made.
  if (!hello.has_seat || (hello.stalled && stream.is_stopped_by_fence(now))) return true;
  if (hello.by_choice && !is_in_same_run(stream, hello)) return false;
  const bool is_in_other_run =
      confirmed.epoch != stream.cache.epoch() || term_of(confirmed.newest) > stream.stream_status.run.term;
  if (!hello.stalled || is_in_other_run || confirmed.newest == FrameId{})
    return !stream.is_cut_off(now) && !stream.may_lack_lecture(now);
  // A hello that has waited in the viewer's own uplink shows what has stalled the frames.
  const SourceTime source_now = stream.clock.at(now);
  const bool is_stale = hello.source_now != SourceTime{} && source_now - hello.source_now > kStaleHello;
  // Frames that follow a pause are old when they come, and the viewer's own relay has only just got them too.
  const Duration overdue =
      std::min(stream.cache.trail(confirmed.newest, source_now), now - stream.resumed_at);
  return !is_stale && !stream.may_lack_lecture(now) && overdue > hello.round_trip + kOverdue;
}

void ViewerConnections::refuse(Instant now, Connection& connection, const wire::Hello& hello,
                               wire::Refusal refusal) {
  // A relay that is cut off may be on the starved side of a split.
  if (refusal.reason == RefusalReason::kUnavailable && context_.stream.is_cut_off(now))
    refusal.offers = context_.directory.pick_blindly(3, context_.relay);
  send(connection, refusal);
  // This one may change at any moment, so each repeat of the request is judged afresh.
  if (refusal.reason == RefusalReason::kUnavailable) return;
  connection.answered_request = hello.sequence_base;
  connection.refusal = refusal;
  if (connection.pass != SeatPass{} && !hello.borrows) {
    admission_.reservations().on_waiting(now, connection.pass.holder, connection.id,
                                         has_seat_elsewhere(hello));
  }
  if (refusal.offers.empty()) {
    admission_.on_turned_away();
    context_.recorder.record(
        {.kind = EventKind::kTurnedAway, .viewer = hello.viewer, .count = raw(refusal.reason)});
  } else {
    ++redirects_;
    admission_.on_redirected(now, hello);
    context_.recorder.record({.kind = EventKind::kRedirected, .viewer = hello.viewer});
  }
}

void ViewerConnections::on_feedback(Instant now, Connection& connection, const wire::Feedback& feedback) {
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

void ViewerConnections::replan(Instant now) {
  requests_ = {};
  // The newest are the first to be asked to move.
  const std::size_t staying = seats_.size() - admission_.to_move(seats_.size());
  for (std::size_t at = 0; at < seated_.size(); ++at) {
    if (at + 2 < seated_.size()) prefetch_bytes(seated_[at + 2], sizeof(Connection));
    seated_[at]->seat->ask_to_leave(at >= staying);
    seated_[at]->seat->replan(now);
    after_plan(now, *seated_[at]);
  }
}

void ViewerConnections::after_plan(Instant now, Connection& connection) {
  Seat& seat = *connection.seat;
  requests_.key = requests_.key || seat.feed().wants_new_key();
  requests_.least_term = std::max(requests_.least_term, seat.claim_term(now));
  requests_.anchor = requests_.anchor || (seat.attendee().is_member() && seat.feed().wants_anchor());
  queue(now, connection);
}

// Nobody is queued for the past, so when the link is the limit the seats take turns.
void ViewerConnections::queue(Instant now, Connection& connection) {
  const Instant due = std::max(now, connection.seat->deadline());
  if (due >= connection.queued_for) return;
  connection.queued_for = due;
  turns_.emplace(due, connection.id);
}

void ViewerConnections::poll(Instant now) {
  if (now >= next_sweep_at_) sweep(now);
  while (!turns_.empty() && turns_.top().first <= now && egress_.tokens(now) > 0) {
    const auto [due, id] = turns_.top();
    turns_.pop();
    const auto found = connections_.find(id);
    if (found == connections_.end()) continue;
    Connection& connection = *found->second;
    prefetch_bytes(&connection, sizeof(connection));
    if (connection.queued_for != due) continue;
    const auto wire_bytes = [&] {
      return context_.sent_bytes + context_.sent_messages * kPacketOverheadBytes;
    };
    const std::uint64_t before = wire_bytes();
    connection.seat->serve(now);
    charge_egress(now, wire_bytes() - before);
    connection.queued_for = kNever;
    queue(now, connection);
  }
}

Instant ViewerConnections::deadline() const {
  return turns_.empty() ? next_sweep_at_
                        : std::min(next_sweep_at_, std::max(turns_.top().first, egress_.ready_at(1)));
}

void ViewerConnections::sweep(Instant now) {
  // What waited in a queue while the relay stood still does not show that a viewer is still there.
  if (!seats_.empty() && now - next_sweep_at_ > kSeatSilence - kPresenceCheck)
    presence_check_at_ = now + kPresenceCheck / 4;
  next_sweep_at_ = now + 500ms;
  withdrawals_.forget_old(now);
  renew_passes();
  std::vector<ConnectionId> silent;
  for (const auto& [id, connection] : connections_) {
    const bool is_absent =
        connection->heard_at < presence_check_at_ && now - presence_check_at_ > kPresenceCheck / 2;
    const Duration silence = now - connection->heard_at;
    const bool is_passing =
        connection->seat && (admission_.is_closed() || (!connection->seat->gate().report().settled &&
                                                        !connection->seat->attendee().is_keyed()));
    const Duration seat_silence = is_passing ? kPassingSeatSilence : kSeatSilence;
    if (connection->seat ? is_absent || silence > seat_silence : silence > kWaitingSilence)
      silent.push_back(id);
  }
  std::sort(silent.begin(), silent.end());
  for (const ConnectionId id : silent) drop(now, *connections_.at(id), VisitEnd::kSilent);
  for (auto each = unseated_.begin(); each != unseated_.end();) {
    const auto& [viewer, counted] = *each++;
    if (now - counted.heard_at > (admission_.is_closed() ? kPassingSeatSilence : kSeatSilence))
      forget_unseated(viewer);
  }
}

void ViewerConnections::renew_passes() {
  const std::int64_t period = admission_.pass_period();
  if (std::exchange(pass_period_, period) == period) return;
  for (Connection* connection : seated_) {
    connection->pass = admission_.pass_for(connection->pass.holder, period);
    connection->seat->renew(connection->pass);
  }
}

void ViewerConnections::keep_counting(Instant now, Connection& connection, VisitEnd end) {
  unseated_.emplace(connection.seat->viewer(), Unseated{connection.seat->attendee(), now});
  unseat(now, connection, end);
}

void ViewerConnections::release(Instant now, Connection& connection, VisitEnd end) {
  if (!connection.seat) return;
  membership_.demote(connection.seat->attendee());
  unseat(now, connection, end);
}

void ViewerConnections::unseat(Instant now, Connection& connection, VisitEnd end) {
  Seat& seat = *connection.seat;
  context_.recorder.record({.kind = EventKind::kReleased, .viewer = seat.viewer(), .count = raw(end)});
  context_.host.visit_ended(seat.visit(now, end));
  // A viewer that is done with its seat says so.
  if (end == VisitEnd::kSilent || end == VisitEnd::kClosed)
    admission_.reservations().on_vanished(now, connection.pass.holder, now - seat.admitted_at());
  withdrawals_.hear(now, seat.viewer(), seat.gate().report().confirmed.withdrawals);
  by_viewer_.erase(seat.viewer());
  std::erase(seated_, &connection);
  std::erase(seats_, &seat);
  vacate(connection);
}

void ViewerConnections::vacate(Connection& connection) {
  connection.seat.reset();
  connection.queued_for = kNever;
  connection.refusal = {RefusalReason::kUnavailable};
}

void ViewerConnections::drop(Instant now, Connection& connection, VisitEnd end) {
  release(now, connection, end);
  if (end != VisitEnd::kSilent) admission_.reservations().on_hung_up(connection.pass.holder, connection.id);
  if (end == VisitEnd::kMalformed || end == VisitEnd::kFlooded) ++dropped_;
  const ConnectionId id = connection.id;
  connections_.erase(id);
  if (end != VisitEnd::kClosed) context_.host.close_viewer(id);
}

}  // namespace holdfast::inline core
