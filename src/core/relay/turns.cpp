#include "core/relay/turns.h"

#include <utility>

#include "core/base/prefetch.h"

namespace holdfast::inline core {
namespace {

// A few milliseconds of work. Any more would leave long after the time that their senders note, and their
// links would seem to have a queue.
constexpr int kMostTurnsAtOnce = 256;
// A new slide fills a full relay's link for about 250 ms. Under a load that lasts, nobody goes first.
constexpr Duration kLongestRush = 500ms;
constexpr Duration kLull = 500ms;
// Membership is due so much later than a first picture.
constexpr Duration kMembershipCanWait = 2s;
// For a key's repairs, and then the invitation and its answer.
constexpr int kRoundTripsToCount = 10;
// A lossy link takes a key so much more slowly.
constexpr Duration kWeakTail = 600ms;

// A crowd's keys all begin together, and a far or lossy one that went last would leave the link idle while it
// ends.
Instant place_in_key_line(const Seat& seat) {
  const Instant begun_at = seat.feed().key_begun_at();
  if (!seat.feed().sends_membership_key()) return begun_at;
  const Duration tail =
      kRoundTripsToCount * seat.path().least_round_trip() + (seat.is_weak() ? kWeakTail : Duration{});
  return begun_at + std::max<Duration>(kMembershipCanWait - tail, {});
}

}  // namespace

Turns::Turns(const RelayConfig& config, const ConnectionTable& table, SeatContext& context)
    : table_(table), context_(context), egress_(config.egress_mbps, config.link) {}

// Nobody is queued for the past, so when the link is the limit the seats take turns.
void Turns::queue(Instant now, ViewerConnection& connection) {
  const Seat& seat = *connection.seat;
  const bool awaits_room = connection.is_in_key_line && seat.key_yields();
  const Instant due = std::max(now, awaits_room ? seat.notice_due() : seat.deadline());
  if (due > now && seat.is_pressed()) context_.host.hurry(due - now);
  if (due == connection.queued_for || (due == now && connection.queued_for < now)) return;
  connection.queued_for = due;
  // By turns all would have a slide at the last moment, which leaves a weak link no time for repairs. If
  // those go first, the last viewer has it no later.
  // A dense lecture's link may be full for good, but is never overfull.
  // A far viewer's replay waits a round trip at each step as it is, and so takes little from the others'.
  const bool is_rush = now < link_busy_from_ + kLongestRush ||
                       (seat.feed().is_returning() && seat.feed().is_held_by_gate()) ||
                       context_.stream.stream_status.rate().is_dense();
  (is_rush && seat.needs_head_start() ? early_turns_ : turns_).emplace(due, connection.id);
}

// It drops the turns that are out of date, so that none of them wakes the relay.
ViewerConnection* Turns::first_in(Line& line) {
  for (; !line.empty(); line.pop()) {
    ViewerConnection* const connection = table_.find(line.top().second);
    if (connection != nullptr && connection->queued_for == line.top().first) return connection;
  }
  return nullptr;
}

Turns::Line& Turns::next_line(Instant now) {
  const ViewerConnection* const early = first_in(early_turns_);
  return early != nullptr && early->queued_for <= now ? early_turns_ : turns_;
}

void Turns::serve(Instant now) {
  served_at_ = now;
  // Sound and answers leave outside the turns.
  charge_egress(now, std::exchange(context_.uncharged_bytes, 0));
  for (int served = 1; serve_frames(now) || serve_key(now); ++served) {
    if (served == kMostTurnsAtOnce) return context_.host.hurry({});
  }
}

// False if no turn is due, or the link is busy.
bool Turns::serve_frames(Instant now) {
  Line& line = next_line(now);
  ViewerConnection* const connection = first_in(line);
  if (connection == nullptr || connection->queued_for > now) return false;
  if (!egress_.is_open(now)) {
    if (now > link_busy_until_ + kLull) link_busy_from_ = now;
    link_busy_until_ = egress_.opens_at();
    return false;
  }
  line.pop();
  if (!line.empty() && line.top().first <= now) {
    if (const ViewerConnection* next = table_.find(line.top().second)) prefetch_bytes(next, sizeof(*next));
  }
  Seat& seat = *connection->seat;
  seat.on_turn(std::max(link_busy_until_ - connection->queued_for, {}));
  if (seat.key_yields()) {
    seat.serve_all_but_key(now);
    if (!std::exchange(connection->is_in_key_line, true))
      keys_.emplace(place_in_key_line(seat), connection->id);
  } else {
    seat.serve(now);
  }
  end_turn(now, *connection);
  return true;
}

bool Turns::serve_key(Instant now) {
  if (keys_.empty()) return false;
  if (now < egress_.idle_from()) {
    key_waited_at_ = now;
    return false;
  }
  ViewerConnection* const connection = table_.find(keys_.top().second);
  keys_.pop();
  if (connection == nullptr) return true;
  connection->is_in_key_line = false;
  if (!connection->seat) return true;
  connection->seat->serve(now);
  end_turn(now, *connection);
  return true;
}

void Turns::end_turn(Instant now, ViewerConnection& connection) {
  charge_egress(now, std::exchange(context_.uncharged_bytes, 0));
  context_.own_backlog.note(now, egress_.empty_at());
  connection.queued_for = kNever;
  queue(now, connection);
}

Instant Turns::deadline() const {
  const auto first = [](const Line& line) { return line.empty() ? kNever : line.top().first; };
  const Instant frames = std::max(std::min(first(turns_), first(early_turns_)), egress_.opens_at());
  return std::max(std::min(frames, keys_.empty() ? kNever : egress_.idle_from()), served_at_ + 1us);
}

}  // namespace holdfast::inline core
