#include "core/viewer/failover/restraint.h"

namespace holdfast::inline core {
namespace {

using State = Link::State;

constexpr Duration kCatchingUp = 1s;

// In a tight fleet a relay's viewers outwait its hiccup, for as long as the spare could still end the gap
// before it is a freeze.
Duration patience_for(const Link& spare) {
  return std::min<Duration>(150ms, 270ms - 2 * spare.round_trip);
}

}  // namespace

// Only a tight fleet delays the request that follows a feeder's sudden silence.
bool Restraint::may_ask(Instant now, const Link& link) {
  if (!has_feeder_with_stream() || set_.is_at_feeder(link)) return true;
  if (is_own_link_late(now)) return false;
  const bool is_for_speed = !set_.feeder()->is_giving_up();
  if (set_.crowding() == Crowding::kTight && is_for_speed && playout_.counts().displayed > 0 &&
      !alarm_.reached(now, set_.feeder()->stalls_at(true) + patience_for(link)))
    return false;
  // Until it has answered a later hello than a sluggish one did, the queue may be before it too.
  const auto casts_doubt = [&](const Link& other) {
    return other.state == State::kWaiting && other.is_sluggish(now) &&
           (&other == &link || (other.was_slow() && link.replied_at < other.replied_at));
  };
  if (is_for_speed && set_.any(casts_doubt) && may_be_served_late(now)) return false;
  if (!is_served(now)) return true;
  // One other relay is tried on trust. Any more must first have answered a later hello.
  const auto is_tried_since = [&](const Link& other) {
    return other.state >= State::kAsking && !set_.is_at_feeder(other) &&
           link.replied_at - link.answer_took < other.since && other.replied_at <= other.since;
  };
  return !(is_for_speed && set_.any(is_tried_since)) && alarm_.reached(now, next_try_at(now));
}

bool Restraint::may_search(Instant now) {
  if (!has_feeder_with_stream()) return true;
  if (is_own_link_late(now)) return false;
  // A feeder that stutters is waited for, but not one whose answers had brought no picture either.
  const Instant served_at = refusals_.served_at();
  const Instant given_up_at = std::clamp(playout_.last_displayed_at() + Link::kPatience,
                                         served_at + Link::kSilence, served_at + Link::kPatience);
  return alarm_.reached(now, std::min(next_try_at(now), given_up_at));
}

// Every spare is as late as the feeder, or was so a moment ago, and the feeder has yet to catch up.
bool Restraint::is_own_link_late(Instant now) {
  if (set_.feeder()->is_giving_up() || !may_be_served_late(now)) return false;
  const auto is_spare = [&](const Link& link) {
    return link.state == State::kWaiting && !set_.is_at_seat(link);
  };
  if (set_.any([&](const Link& link) {
        return is_spare(link) && link.was_slow() && now - link.heard_at < 2 * Link::kPatience;
      }) &&
      !set_.any([&](const Link& link) { return is_spare(link) && !link.is_sluggish(now); }))
    own_link_late_at_ = now;
  return !alarm_.reached(now, own_link_late_at_ + kCatchingUp);
}

// A relay asks no more of its viewers to leave than there are seats for.
Instant Restraint::next_try_at(Instant now) const {
  return set_.effort().next_at(now,
                               set_.feeder()->seat.notice.leave ? Link::kRefusalMemory : Duration::max());
}

bool Restraint::has_feeder_with_stream() const {
  const Link* feeder = set_.feeder();
  return feeder != nullptr && !feeder->seat.notice.starved && !feeder->drops_large_packets();
}

bool Restraint::is_served(Instant now) {
  return !alarm_.reached(
      now, std::min(set_.feeder()->heard_at + Link::kStall, refusals_.served_at() + 2 * Link::kStall));
}

// Behind a long queue, the feeder may be silent for as long while it is well.
bool Restraint::may_be_served_late(Instant now) {
  const Instant served_at = refusals_.served_at();
  const Instant answered_at =
      std::max(set_.feeder()->seat.arrivals.answered_at(), served_at - Link::kPatience);
  const Duration lag = served_at - answered_at;
  return is_served(now) || (lag > Link::kSilence && !alarm_.reached(now, served_at + lag));
}

}  // namespace holdfast::inline core
