#include "core/relay/membership/census.h"

#include "core/relay/seat.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kAbsence = 1s;
constexpr Duration kHeartbeatLife = 2s;
constexpr double kPoorLoss = 0.05;
constexpr Duration kPoorResendDelay = 30ms;
// A replay gains one spine step each round trip, so past this a viewer that falls behind stays behind.
constexpr Duration kPoorRoundTrip = 300ms;
constexpr double kPoorBytesPerSecond = 1e6 / 8;

bool has_slow_link(const Seat& seat) {
  return seat.path().round_trip() > kPoorRoundTrip || seat.bytes_per_second() < kPoorBytesPerSecond;
}

// TCP hides its losses, which show only as the wait for each resend.
bool has_lossy_link(const Seat& seat) {
  const Path& path = seat.path();
  if (seat.carrier() == Carrier::kWebTransport) return path.whole_loss() > kPoorLoss;
  return path.variation() > kPoorResendDelay;
}

}  // namespace

void CensusTaker::on_running(Instant now) {
  if (now - std::exchange(ran_at_, now) > kAbsence) woke_at_ = now;
}

Census CensusTaker::take(Instant now, std::span<Seat* const> seats) const {
  Census census;
  std::uint32_t silent = 0;
  const Instant woke_at = now - ran_at_ > kAbsence ? now : woke_at_;
  for (const Seat* seat : seats) {
    // A viewer tells each of its relays which one feeds it.
    if (!seat->gate().report().settled) continue;
    // If the one that it has just left cannot hear that, its last heartbeat still includes the viewer.
    if (!seat->is_borrowed() && !seat->attendee().has_tenure() && now - seat->admitted_at() < kHeartbeatLife)
      continue;
    if (now - seat->watched_at() > kAbsence) {
      // What a relay reads as it wakes was sent long before.
      if (seat->watched_at() > woke_at + kAbsence) ++silent;
      continue;
    }
    ++census.viewers;
    if (seat->attendee().is_member_anywhere()) ++census.members;
    if (seat->carrier() == Carrier::kWebSocket) ++census.on_websocket;
    if (has_slow_link(*seat)) ++census.on_slow_links;
    if (has_slow_link(*seat) || has_lossy_link(*seat)) ++census.on_poor_links;
    if (now - seat->froze_at() < Census::kLately) ++census.frozen;
  }
  // When most fall silent together, it is the relay that they cannot reach.
  if (silent <= std::max(census.viewers, 1U)) census.viewers += silent;
  return census;
}

}  // namespace holdfast::inline core
