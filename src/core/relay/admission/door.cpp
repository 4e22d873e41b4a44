#include "core/relay/admission/door.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr Duration kPresenceCheck = 1s;
constexpr Duration kWaitingSilence = 15s;
constexpr std::size_t kMaxUnseated = 8192;
// Beyond a round trip: the time to code a large frame.
constexpr Duration kOverdue = 60ms;
constexpr Duration kStaleHello = 1200ms;
// A page that runs is heard more often than this, and one that reloads is away for longer.
constexpr Duration kPageGone = 200ms;

constexpr std::uint64_t kCrowdOfARelay = 32;

// A fleet is tight once three seats in four are taken.
void tell_crowding(const Load& fleet, std::size_t seated_on_host, wire::WaitAck& ack) {
  const std::uint64_t viewers = std::uint64_t{fleet.members} + fleet.guests;
  ack.crowd = std::max<std::uint64_t>(viewers, seated_on_host) >= kCrowd;
  ack.tight =
      ack.crowd && viewers > 3 * std::uint64_t{fleet.free_seats} && viewers > kCrowdOfARelay * fleet.relays;
}

}  // namespace

void Door::on_opened(Instant now, ConnectionId id, Carrier carrier) {
  if (table_.open.size() - table_.seats.size() >= kMaxUnseated) {
    ++dropped_;
    context_.host.close_viewer(id);
    return;
  }
  table_.open.try_emplace(id, std::make_unique<ViewerConnection>(id, carrier, now));
}

void Door::on_goodbye(Instant now, ViewerConnection& connection, const wire::Goodbye& goodbye) {
  if (goodbye.may_return && connection.seat) {
    // A seat begins anew with each reload and each move.
    const Duration watched = connection.had_watched ? Duration::max() : now - connection.seat->admitted_at();
    tell(&Reservations::on_reloading, now, connection.pass.holder, watched);
  }
  const std::optional<ViewerId> viewer = connection.viewer;
  drop(now, connection, VisitEnd::kLeft);
  if (viewer) attendance_.forget_unseated(now, *viewer);
}

void Door::on_closed(Instant now, ConnectionId id) {
  const auto found = table_.open.find(id);
  if (found == table_.open.end()) return;
  ViewerConnection& connection = *found->second;
  // Proxies reset WebSockets, and a viewer that is back at once needs no key.
  if (connection.carrier == Carrier::kWebSocket && connection.seat && connection.seat->attendee().is_keyed())
    keep_counting(now, connection, VisitEnd::kClosed);
  drop(now, connection, VisitEnd::kClosed);
}

void Door::on_hello(Instant now, ViewerConnection& connection, const wire::Hello& hello) {
  if (hello.report.number < connection.newest_hello ||
      hello.viewer != connection.viewer.value_or(hello.viewer))
    return;
  if (!attendance_.accept_hello(now, hello)) return;
  connection.newest_hello = hello.report.number;
  connection.viewer = hello.viewer;
  tell(&Reservations::on_told_of_audience, hello.audience);
  if (connection.pass == SeatPass{} && passes_.is_valid(hello.pass)) connection.pass = hello.pass;
  if (hello.waits && connection.seat) {
    const bool lacks_key = connection.seat->feed().lacks_key();
    if (lacks_key) admission_.tell(&Admission::on_turned_away);
    if (hello.has_seat) tell(&Reservations::on_second_seat_released, now);
    keep_counting(now, connection, lacks_key ? VisitEnd::kNoKey : VisitEnd::kLeft);
  }
  if (hello.waits && !hello.report.settled) leave_silent_seat(now, hello);
  attendance_.hear_unseated(now, hello.viewer, hello.report);
  const bool is_repeat = connection.answered_request == hello.sequence_base;
  if (hello.waits || is_repeat) attendance_.hear_withdrawal(now, hello.viewer, hello.report);
  if (hello.waits) {
    acknowledge_wait(now, connection, hello);
    return;
  }
  if (is_repeat) {
    if (connection.seat) {
      connection.seat->on_hello_again();
      turns_.queue(now, connection);
    } else {
      send(connection, connection.refusal);
    }
    return;
  }
  // A viewer that comes back takes its own seat over, even in a full house.
  if (const auto former = table_.by_viewer.find(hello.viewer); former != table_.by_viewer.end()) {
    take_over(now, connection, *former->second, hello);
  } else if (is_of_use(now, hello)) {
    admit(now, connection, hello);
  } else {
    refuse(now, connection, hello, {RefusalReason::kUnavailable});
  }
}

void Door::reconsider(Instant now, ConnectionId id, const wire::Hello& hello) {
  if (ViewerConnection* connection = table_.find(id)) on_hello(now, *connection, hello);
}

// The viewer is fed elsewhere, and could not say so on the connection that has its seat.
void Door::leave_silent_seat(Instant now, const wire::Hello& hello) {
  const auto found = table_.by_viewer.find(hello.viewer);
  if (found == table_.by_viewer.end()) return;
  ViewerConnection& seated = *found->second;
  if (now - seated.heard_at > kPassingSeatSilence &&
      hello.report.number > seated.seat->gate().report().number)
    keep_counting(now, seated, VisitEnd::kLeft);
}

void Door::admit(Instant now, ViewerConnection& connection, const wire::Hello& hello) {
  if (connection.pass != SeatPass{}) end_former_life(now, connection);
  const std::optional<SeatVerdict> verdict = admission_.judge(now, connection.id, hello, connection.pass);
  if (!verdict) return;
  if (verdict->is_pass_in_use)
    tell(&Reservations::on_hung_up, std::exchange(connection.pass, {}).holder, connection.id);
  if (verdict->refusal) return refuse(now, connection, hello, *verdict->refusal);
  context_.host.set_berth_given_up(connection.id, verdict->must_redial);
  if (verdict->must_redial) return drop(now, connection, VisitEnd::kLeft);
  context_.recorder.record({.kind = EventKind::kAdmitted, .viewer = hello.viewer});
  connection.had_watched = connection.pass != SeatPass{};
  connection.pass = passes_.issue(holder_of(hello, connection.pass));
  connection.answered_request = hello.sequence_base;
  connection.seat.emplace(now, connection.id, connection.carrier, hello, connection.pass,
                          attendance_.take_attendee(now, hello.viewer), context_);
  table_.by_viewer[hello.viewer] = &connection;
  table_.seated.push_back(&connection);
  table_.seats.push_back(&*connection.seat);
  attendance_.after_plan(now, connection);
}

// A pass is good for one seat. If the page that used it here has gone, this is that page after a reload.
// Otherwise it is a copy, and a newcomer.
void Door::end_former_life(Instant now, ViewerConnection& connection) {
  const auto former = std::ranges::find(table_.seated, connection.pass.holder,
                                        [](const ViewerConnection* each) { return each->pass.holder; });
  if (former == table_.seated.end()) return;
  if (now - (*former)->heard_at >= kPageGone) {
    drop(now, **former, VisitEnd::kReplaced);
  } else {
    tell(&Reservations::on_hung_up, std::exchange(connection.pass, {}).holder, connection.id);
  }
}

void Door::acknowledge_wait(Instant now, ViewerConnection& connection, const wire::Hello& hello) {
  tell(&Reservations::on_viewer_heard, now);
  if (connection.pass != SeatPass{}) {
    if (hello.has_seat && !hello.stalled) tell(&Reservations::remove, connection.pass.holder);
    if (!hello.has_seat || (hello.stalled && !hello.borrows && is_of_use(now, hello))) {
      tell(&Reservations::on_waiting, now, connection.pass.holder, connection.id,
           has_seat_elsewhere(hello) || table_.by_viewer.contains(hello.viewer), hello.is_queued_elsewhere);
    }
  }
  wire::WaitAck ack = attendance_.standing(now, hello);
  ack.site = context_.map.here().site;
  ack.ready = !admission_.is_closed() && !context_.stream.is_cut_off(now) && !is_overbooked();
  tell_crowding(context_.stream.stream_status.fleet, admission_.room().seated_on_host, ack);
  static constexpr std::array<std::uint8_t, kMaxMessageBytes> kZeros{};
  if (hello.padded) ack.padding = ByteView(kZeros).subspan(wire::write(ack).view().size());
  send(connection, ack);
}

// It could not seat twice its share of one lost relay's viewers, and most relays could do far better. Those
// that wait then find other spares, until the rest would fit.
bool Door::is_overbooked() const {
  const Load& fleet = context_.stream.stream_status.fleet;
  const std::size_t others = std::max(fleet.relays, 2U) - 1;
  const Vacancy room = admission_.room();
  if (room.can_overfill) return false;
  const std::uint32_t free_seats = room.free_seats;
  // Each viewer waits at two relays.
  const std::size_t waiting = room.waiting_elsewhere + table_.open.size() - table_.seats.size();
  // A spare with no seat at all costs a new connection in the middle of a failover.
  if (free_seats == 0) return others <= fleet.free_seats;
  return free_seats * others <= waiting && (std::size_t{free_seats} + 2) * 3 / 2 * others <= fleet.free_seats;
}

void Door::take_over(Instant now, ViewerConnection& connection, ViewerConnection& former,
                     const wire::Hello& hello) {
  const wire::ViewerReport& heard = former.seat->gate().report();
  if (hello.report.number <= heard.number) return;
  if (&former != &connection) {
    const auto at = std::ranges::find(table_.seated, &former) - table_.seated.begin();
    table_.seats[at] = &connection.seat.emplace(std::move(*former.seat));
    table_.by_viewer[hello.viewer] = table_.seated[at] = &connection;
    tell(&Reservations::on_hung_up, std::exchange(connection.pass, former.pass).holder, connection.id);
    connection.had_watched = former.had_watched;
    vacate(former);
  }
  connection.answered_request = hello.sequence_base;
  connection.seat->relink(now, connection.id, connection.carrier, hello);
  attendance_.after_plan(now, connection);
}

// A viewer with a seat elsewhere needs a relay that would count it, or one with a frame that it should have
// had by now. That tells a failing relay from a pause of the stream itself.
bool Door::is_of_use(Instant now, const wire::Hello& hello) const {
  const Stream& stream = context_.stream;
  const Confirmations& confirmed = hello.report.confirmed;
  // Only a seat can tell it that no key can be made.
  if (!hello.has_seat || (hello.stalled && stream.is_stopped_by_fence(now))) return true;
  // A leader beyond a split may never get to make its first frame.
  if (!hello.stalled && stream.stream_status.source == SourceState::kLive && stream.lacks_frames(now))
    return false;
  // Or it makes frames, and cannot make the key that leads to them.
  const bool may_get_no_key = !hello.stalled && stream.stream_status.lacks_quorum;
  if ((hello.by_choice || may_get_no_key) && !is_in_same_run(stream, hello)) return false;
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
  // A page of 0.7.0 asks at each page turn of a dense lecture, while it still has that much in hand.
  const Duration in_hand = stream.stream_status.rate().is_dense() && !hello.is_patient
                               ? std::max(stream.stream_status.playout - kDefaultPlayout, Duration{})
                               : Duration{};
  return !is_stale && !stream.may_lack_lecture(now) && overdue > hello.round_trip + kOverdue + in_hand;
}

void Door::refuse(Instant now, ViewerConnection& connection, const wire::Hello& hello,
                  wire::Refusal refusal) {
  // A relay that is cut off may be on the starved side of a split.
  if (refusal.reason == RefusalReason::kUnavailable && context_.stream.is_cut_off(now))
    refusal.offers = context_.signposts.blindly(wire::kMaxOffers - 1);
  refusal.request = hello.sequence_base;
  send(connection, refusal);
  // This one may change at any moment, so each repeat of the request is judged afresh.
  if (refusal.reason == RefusalReason::kUnavailable) return;
  connection.answered_request = hello.sequence_base;
  connection.refusal = refusal;
  if (connection.pass != SeatPass{} && !hello.borrows) {
    tell(&Reservations::on_waiting, now, connection.pass.holder, connection.id, has_seat_elsewhere(hello),
         hello.is_queued_elsewhere);
  }
  if (refusal.offers.empty()) {
    admission_.tell(&Admission::on_turned_away);
    context_.recorder.record(
        {.kind = EventKind::kTurnedAway, .viewer = hello.viewer, .count = raw(refusal.reason)});
  } else {
    ++redirects_;
    // A viewer that cannot reach the seats that it is told of gives up by itself, and asks again.
    if (hello.was_refused) admission_.tell(&Admission::on_turned_away);
    context_.recorder.record({.kind = EventKind::kRedirected, .viewer = hello.viewer});
  }
}

void Door::sweep(Instant now) {
  // What waited in a queue while the relay stood still does not show that a viewer is still there.
  if (!table_.seats.empty() && now - next_sweep_at_ > kSeatSilence - kPresenceCheck)
    presence_check_at_ = now + kPresenceCheck / 4;
  next_sweep_at_ = now + 500ms;
  attendance_.forget_old_withdrawals(now);
  renew_passes();
  std::vector<ConnectionId> silent;
  for (const auto& [id, connection] : table_.open) {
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
  for (const ConnectionId id : silent) drop(now, *table_.open.at(id), VisitEnd::kSilent);
  attendance_.forget_silent(now);
}

void Door::renew_passes() {
  const std::int64_t period = passes_.period();
  if (std::exchange(pass_period_, period) == period) return;
  for (ViewerConnection* connection : table_.seated) {
    connection->pass = passes_.issue(connection->pass.holder);
    connection->seat->renew(connection->pass);
  }
}

void Door::keep_counting(Instant now, ViewerConnection& connection, VisitEnd end) {
  attendance_.keep_counting(now, *connection.seat);
  unseat(now, connection, end);
}

void Door::release(Instant now, ViewerConnection& connection, VisitEnd end) {
  if (!connection.seat) return;
  attendance_.stop_counting(now, *connection.seat);
  unseat(now, connection, end);
}

void Door::unseat(Instant now, ViewerConnection& connection, VisitEnd end) {
  Seat& seat = *connection.seat;
  seat.end_visit(now, end);
  // A viewer that is done with its seat says so.
  if (end == VisitEnd::kSilent || end == VisitEnd::kClosed)
    tell(&Reservations::on_vanished, now, connection.pass.holder, now - seat.admitted_at());
  table_.by_viewer.erase(seat.viewer());
  std::erase(table_.seated, &connection);
  std::erase(table_.seats, &seat);
  admission_.give_back({seat.viewer(), connection.pass.holder});
  vacate(connection);
}

void Door::vacate(ViewerConnection& connection) {
  connection.seat.reset();
  connection.queued_for = kNever;
  connection.refusal = {RefusalReason::kUnavailable};
}

void Door::drop(Instant now, ViewerConnection& connection, VisitEnd end) {
  release(now, connection, end);
  if (end != VisitEnd::kSilent) tell(&Reservations::on_hung_up, connection.pass.holder, connection.id);
  if (end == VisitEnd::kMalformed || end == VisitEnd::kFlooded) ++dropped_;
  const ConnectionId id = connection.id;
  table_.open.erase(id);
  if (end != VisitEnd::kClosed) context_.host.close_viewer(id);
}

}  // namespace holdfast::inline core
