#include "core/relay/turns.h"

#include "core/base/prefetch.h"

namespace holdfast::inline core {
namespace {

constexpr std::uint64_t kPacketOverheadBytes = 60;

}  // namespace

Turns::Turns(const RelayConfig& config, const ConnectionTable& table, const SeatContext& context)
    : table_(table), context_(context), egress_(config.egress_mbps, config.link) {}

// Nobody is queued for the past, so when the link is the limit the seats take turns.
void Turns::queue(Instant now, ViewerConnection& connection) {
  const Instant due = std::max(now, connection.seat->deadline());
  if (due >= connection.queued_for) return;
  connection.queued_for = due;
  turns_.emplace(due, connection.id);
}

void Turns::serve(Instant now) {
  while (!turns_.empty() && turns_.top().first <= now && egress_.is_open(now)) {
    const auto [due, id] = turns_.top();
    turns_.pop();
    const auto found = table_.open.find(id);
    if (found == table_.open.end()) continue;
    ViewerConnection& connection = *found->second;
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

Instant Turns::deadline() const {
  return turns_.empty() ? kNever : std::max(turns_.top().first, egress_.opens_at());
}

}  // namespace holdfast::inline core
