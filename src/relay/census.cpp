#include "relay/census.h"

#include "relay/seat.h"

namespace holdfast {
namespace {

constexpr Duration kAbsence = 1s;
constexpr double kPoorLoss = 0.05;
constexpr Duration kPoorResendDelay = 30ms;

// TCP hides its losses, which show only as the wait for each resend.
bool has_poor_link(const Seat& seat) {
  const Path& path = seat.path();
  if (seat.carrier() == Carrier::kWebTransport) return path.whole_loss() > kPoorLoss;
  return path.variation() > kPoorResendDelay;
}

}  // namespace

Census take_census(Instant now, std::span<Seat* const> seats) {
  Census census;
  for (const Seat* seat : seats) {
    if (now - seat->watched_at() > kAbsence) continue;
    ++census.viewers;
    if (seat->is_member()) ++census.members;
    if (seat->carrier() == Carrier::kWebSocket) ++census.on_websocket;
    if (has_poor_link(*seat)) ++census.on_poor_links;
    if (now - seat->froze_at() < Census::kLately) ++census.frozen;
  }
  return census;
}

}  // namespace holdfast
