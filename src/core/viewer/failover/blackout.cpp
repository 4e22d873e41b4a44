#include "core/viewer/failover/blackout.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr Duration kLongestQuiet = 1s;

}  // namespace

bool Blackout::is_on(Instant at) const {
  const Link* feeder = links_.feeder();
  if (feeder == nullptr || !links_.is_in_crowd()) return false;
  return is_blackout(at, feeder->heard_at, feeder->round_trip) &&
         is_blackout(at, links_.heard_at(), feeder->round_trip);
}

// Some 22 unanswered messages shut a browser's congestion window until long after an outage has ended, and
// the viewer would have to dial every relay again. A feeder speaks unasked, so it need not be asked often.
Instant Blackout::next_word_at(Instant spoke_at) const {
  return is_on(spoke_at) ? spoke_at + std::min((spoke_at - links_.heard_at()) / 2, kLongestQuiet) : kLongAgo;
}

void Blackout::poll(Instant now) {
  if (is_on(now)) {
    since_ = links_.heard_at();
    ended_at_ = kNever;
    return;
  }
  if (since_ == kNever) return;
  ended_at_ = std::min(ended_at_, now);
  Link* feeder = links_.feeder();
  // A spare may be heard a moment sooner.
  if (feeder == nullptr || feeder->since > since_ || now > ended_at_ + Link::kStall) {
    since_ = kNever;
  } else if (feeder->heard_at > since_) {
    if (!feeder->is_giving_up() && !feeder->seat.notice.starved) undo(now, *feeder);
    since_ = kNever;
  }
}

void Blackout::undo(Instant now, Link& feeder) {
  feeder.seat.woken_at = now + feeder.round_trip;
  links_.close_if(
      [&](const Link& link) { return link.state == Link::State::kDialing && link.since > since_; });
  for (Link& link : links_.all()) {
    if (link.state == Link::State::kAsking && !links_.is_at_seat(link)) links_.wait(now, link);
    if (link.state != Link::State::kWaiting) continue;
    link.unanswered_since = kNever;
    link.pings.stop();
    link.next_hello_at = now;
  }
}

}  // namespace holdfast::inline core
