#include "core/viewer/playout/playout_delay.h"

#include <algorithm>

namespace holdfast::inline core {
namespace {

// Viewers are promised to be within a second of live.
constexpr Duration kLongest = 700ms;

// Moves `estimate` toward the point that has `odds` samples below it for each one above.
void track(Duration& estimate, Duration sample, int odds, Duration step) {
  estimate += sample > estimate ? odds * step : -step;
}

}  // namespace

void PlayoutDelay::on_link(Instant now, Duration round_trip, Duration budget, Carrier carrier) {
  round_trip_.add(now, round_trip);
  const Duration least = round_trip_.value();
  // Under the gate a leaf waits two round trips. On a far link it may need another for a resend, and past
  // 133 ms the heads of its step queue up as well.
  const Duration far = std::clamp<Duration>(budget * 3 / 2, 5 * least - 290ms, 5 * least - 180ms);
  Duration whole = std::max({budget, least * 27 / 10, far});
  // TCP holds everything up until it has resent a packet, and may lose that too.
  if (carrier == Carrier::kWebSocket) whole += 2 * least + budget / 3;
  planned_ = whole - least / 2;
}

void PlayoutDelay::on_arrival(Duration lateness) {
  track(median_, lateness, 1, 1ms);
  track(high_, lateness, 9, 300us);
}

Duration PlayoutDelay::value() const {
  return std::min(std::max(planned_, high_), kLongest);
}

}  // namespace holdfast::inline core
