#include "core/relay/turns.h"

#include "core/base/prefetch.h"

namespace holdfast::inline core {
namespace {

constexpr std::uint64_t kPacketOverheadBytes = 60;
// A few milliseconds of work. Any more would leave long after the time that their senders note, and their
// links would seem to have a queue.
constexpr int kMostTurnsAtOnce = 256;
// A new slide fills a full relay's link for about 250 ms. Under a load that lasts, nobody goes first.
constexpr Duration kLongestRush = 500ms;
constexpr Duration kLull = 500ms;

}  // namespace

Turns::Turns(const RelayConfig& config, const ConnectionTable& table, const SeatContext& context)
    : table_(table), context_(context), egress_(config.egress_mbps, config.link) {}

// Nobody is queued for the past, so when the link is the limit the seats take turns.
void Turns::queue(Instant now, ViewerConnection& connection) {
  const Instant due = std::max(now, connection.seat->deadline());
  if (due > now && connection.seat->is_pressed()) context_.host.hurry(due - now);
  if (due == connection.queued_for || (due == now && connection.queued_for < now)) return;
  connection.queued_for = due;
  // By turns all would have a slide at the last moment, which leaves a weak link no time for repairs. If
  // those go first, the last viewer has it no later.
  const bool is_rush = now < link_busy_from_ + kLongestRush;
  (is_rush && connection.seat->needs_head_start() ? early_turns_ : turns_).emplace(due, connection.id);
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
  for (int served = 0;; ++served) {
    Line& line = next_line(now);
    ViewerConnection* const first = first_in(line);
    if (first == nullptr || first->queued_for > now) break;
    ViewerConnection& connection = *first;
    if (served == kMostTurnsAtOnce) return context_.host.hurry({});
    if (!egress_.is_open(now)) {
      if (now > link_busy_until_ + kLull) link_busy_from_ = now;
      link_busy_until_ = egress_.opens_at();
      break;
    }
    line.pop();
    if (!line.empty() && line.top().first <= now) {
      if (const ViewerConnection* next = table_.find(line.top().second)) prefetch_bytes(next, sizeof(*next));
    }
    const auto wire_bytes = [&] {
      return context_.sent_bytes + context_.sent_messages * kPacketOverheadBytes;
    };
    const std::uint64_t before = wire_bytes();
    connection.seat->on_turn(std::max(link_busy_until_ - connection.queued_for, {}));
    connection.seat->serve(now);
    charge_egress(now, wire_bytes() - before);
    connection.queued_for = kNever;
    queue(now, connection);
  }
}

Instant Turns::deadline() const {
  const auto first = [](const Line& line) { return line.empty() ? kNever : line.top().first; };
  return std::max({std::min(first(turns_), first(early_turns_)), egress_.opens_at(), served_at_ + 1us});
}

}  // namespace holdfast::inline core
