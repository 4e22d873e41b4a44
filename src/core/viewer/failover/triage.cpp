#include "core/viewer/failover/triage.h"

namespace holdfast::inline core {

using State = Link::State;

Finding Triage::examine(Instant now, Need need, bool has_pass) {
  const Finding finding = diagnose(now, symptoms(now, need, has_pass));
  own_queue_at_ = finding.own_queue_at;
  alarm_.set(finding.holds_until);
  return finding;
}

Ask Triage::rank(Instant now, const Link& link) const {
  if (set_.is_at_feeder(link)) return Ask::kOwnRelay;
  // Until it has answered a later hello than a sluggish one did, the queue may be before it too.
  const auto casts_doubt = [&](const Link& other) {
    return other.state == State::kWaiting && other.pings.is_sluggish(now) &&
           (&other == &link || (other.pings.was_slow() && link.replied_at < other.replied_at));
  };
  if (set_.any(casts_doubt)) return Ask::kAnySpare;
  const auto is_tried_since = [&](const Link& other) {
    return other.state >= State::kAsking && !set_.is_at_feeder(other) &&
           link.replied_at - link.pings.took() < other.since && other.replied_at <= other.since;
  };
  return set_.any(is_tried_since) ? Ask::kPromptSpare : Ask::kProvenSpare;
}

Symptoms Triage::symptoms(Instant now, Need need, bool has_pass) const {
  Symptoms found{.need = need, .crowding = set_.crowding(), .own_queue_at = own_queue_at_};
  found.is_sent_on = dialer_.has_offer_to_follow(now);
  found.refusal = {
      .retry_at = refusals_.retry_at(),
      .knows_of_seat = refusals_.answer() == RefusalReason::kUnavailable,
      .has_lost_place = has_pass && !set_.any([&](const Link& link) { return link.answers(now); })};
  const Link* feeder = set_.feeder();
  if (feeder == nullptr) return found;
  const Seating& seat = feeder->seat;
  found.feeder = {.has_stream = !seat.notice.starved && !feeder->drops_large_packets(),
                  .is_giving_up = feeder->is_giving_up(),
                  .round_trip = feeder->round_trip,
                  .heard_at = feeder->heard_at,
                  .answered_at = seat.arrivals.answered_at(),
                  .served_at = refusals_.served_at(),
                  .stalled_at = feeder->stalls_at(true),
                  .key_piece_at = seat.key_piece_at,
                  .full_until = refusals_.full_until()};
  found.has_watched = playout_.counts().displayed > 0;
  found.displayed_at = playout_.last_displayed_at();
  found.heard_at = set_.heard_at();
  found.spare_round_trip = Link::kLongestRoundTrip;
  for (const Link& link : set_.all()) {
    if (is_spare(link) && link.answers(now))
      found.spare_round_trip = std::min(found.spare_round_trip, link.round_trip);
  }
  found.are_spares_late = are_spares_late(now);
  // A relay asks no more of its viewers to leave than there are seats for.
  found.next_try_at = set_.effort().next_at(now, seat.notice.leave ? Link::kRefusalMemory : Duration::max());
  return found;
}

bool Triage::is_spare(const Link& link) const {
  return link.state == State::kWaiting && !set_.is_at_seat(link);
}

bool Triage::are_spares_late(Instant now) const {
  return set_.any([&](const Link& link) {
    return is_spare(link) && link.pings.was_slow() && now - link.heard_at < 2 * Link::kPatience;
  }) && !set_.any([&](const Link& link) { return is_spare(link) && !link.pings.is_sluggish(now); });
}

}  // namespace holdfast::inline core
