#include "core/viewer/failover/search.h"

#include <utility>

namespace holdfast::inline core {

using State = Link::State;

void Search::begin(Instant now, Need need) {
  refusals_.on_search(now);
  // A seat that brought nothing has not ended the last search, or two starved relays could keep it for ever.
  const std::uint64_t verified = playout_.counts().verified;
  if (std::exchange(verified_at_start_, verified) == verified && need == Need::kFrames && verified > 0)
    return;
  const bool has_other = set_.any(
      [&](const Link& link) { return !set_.is_at_feeder(link) && link.answers(now) && link.is_ready; });
  // If a second relay does no better, the fault is likely the viewer's own link or the encoder, and brief.
  // A crowd that is asked to leave must be gone before its keys begin.
  const bool has_key_to_save =
      need != Need::kSeat && playout_.counts().displayed > 0 && !(need == Need::kMove && set_.is_in_crowd());
  const Instant patient_until = now + (has_key_to_save ? Link::kPatience - Link::kStall : Link::kSilence);
  const Instant unaided_at = now + (need == Need::kFrames ? Link::kSilence - Link::kStall : Duration{});
  dialer_.begin_search(has_other ? patient_until + (refusals_.answer() ? Link::kSilence : Duration{})
                                 : unaided_at);
  dialer_.spare_feeder_until(patient_until);
}

// Each request changes the symptoms, so it is examined anew.
void Search::take_step(Instant now, Need need, std::uint16_t home_site, bool has_pass) {
  Finding finding = triage_.examine(now, need, has_pass);
  if (finding.diagnosis == Diagnosis::kBlackout) {
    for (Link& link : set_.all()) {
      if (link.state == State::kAsking && !set_.is_at_seat(link) &&
          is_blackout(now, link.since, link.round_trip))
        set_.wait(now, link);
    }
  }
  for (Link* next :
       finding.step.ask == Ask::kNobody ? std::vector<Link*>{} : candidates(now, need, home_site)) {
    Link& link = *next;
    if (set_.any([&](const Link& other) { return is_in_the_way(now, other, link); }) ||
        triage_.rank(now, link) > finding.step.ask)
      continue;
    set_.ask(now, link);
    // From very far a spare is of no help in a stall, but a viewer that must move has to wait for its
    // answers.
    if (need == Need::kMove) link.round_trip = std::max(link.round_trip, set_.long_round_trip());
    finding = triage_.examine(now, need, has_pass);
  }
  if (finding.step.may_dial) dialer_.search(now);
  if (need == Need::kFrames) dialer_.probe_silence(now);
}

// The links that wait and could be asked for a seat, the best first.
std::vector<Link*> Search::candidates(Instant now, Need need, std::uint16_t home_site) {
  std::vector<Link*> waiting;
  for (Link& link : set_.all()) {
    if (link.state != State::kWaiting) continue;
    if (need == Need::kMove && set_.feeder()->seat.is_left_for_home && link.site != home_site) continue;
    const bool is_offered_since = dialer_.contacts().renewed(link.contact).redirected_at > link.refused_at;
    if (now < refusals_.retry_at() && !(is_offered_since && link.refused_at == kLongAgo)) continue;
    // The last relay to refuse it would have named this one if anything had changed there.
    const bool is_outdated = set_.feeder() == nullptr && link.refused_at != kLongAgo && !link.holds_seat &&
                             !counter_.needs(link) && link.refused_at < refusals_.refused_at() &&
                             set_.any([&](const Link& other) {
                               return other.refused_at == refusals_.refused_at() && other.answers(now);
                             });
    if (is_outdated && !is_offered_since) continue;
    if (alarm_.reached(now, link.refused_at + (is_offered_since ? 2 * Link::kStall : Link::kRefusalMemory)))
      waiting.push_back(&link);
  }
  if (set_.feeder() != nullptr) {
    // The counter was heard a moment ago, and any other may have stopped since its last ping.
    std::ranges::stable_sort(waiting, {}, [&](const Link* link) {
      const bool is_overdue = link->unanswered_since < now - link->round_trip * 5 / 4;
      return std::tuple(!link->answers(now), is_overdue, !link->is_ready,
                        link->carrier != set_.best_carrier(), link->site != home_site, !counter_.is_at(*link),
                        link->round_trip);
    });
  } else {
    std::ranges::stable_sort(waiting, {}, &Link::refused_at);
  }
  return waiting;
}

// It asks one relay at a time, unless that one is slow to answer, so as not to take two seats.
bool Search::is_in_the_way(Instant now, const Link& other, const Link& link) {
  const bool is_there = is_same_relay(other.contact, link.contact);
  // By TCP too, a second relay would only send the same key beside the first.
  if (other.state == State::kSeated && !is_there && link.carrier == Carrier::kWebSocket)
    return !alarm_.reached(now, other.mends_key_until());
  if (other.state == State::kSeated)
    return is_there && !choice_.is_silent(now, other) && !other.drops_large_packets();
  if (other.state != State::kAsking) return false;
  if (is_there) return !choice_.is_silent(now, other);
  // It has said that it has nothing.
  if (set_.feeder() != nullptr && other.heard_at > other.since) return false;
  // Its own seat is worth the risk of two, until it has been frozen so long that both might send a key.
  if (set_.is_at_feeder(link) && now - playout_.last_displayed_at() < Link::kPatience) return false;
  // This one has answered since. The one that was asked has not, and may have gone with the feeder.
  const bool is_outdone = set_.is_sounding_spares(other.since) && link.replied_at > other.since;
  return !alarm_.reached(now,
                         other.since + other.round_trip + (is_outdone ? Link::kStall / 3 : Link::kStall));
}

}  // namespace holdfast::inline core
