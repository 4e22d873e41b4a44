#include "core/viewer/failover/feeder_choice.h"

#include <utility>

namespace holdfast::inline core {
namespace {

using State = Link::State;

// A relay on trial that is still ahead of the feeder after this long takes its place.
constexpr Duration kTrial = 1500ms;
// A relay that waits is preferred once it has answered this much sooner than the feeder, for this long.
constexpr Duration kMuchNearer = 50ms;
constexpr Duration kSteady = 1900ms;
// After it left its counter. Any later it would be handed over, which holds the common frame back.
constexpr Duration kLastTurn = 2 * kSteady;

// It has not been heard since well before the other gave its seat.
bool is_silent_beside(Instant now, const Link& link, const Link& other) {
  return link.heard_at < std::min(other.since - Link::kStall / 2, now - Link::kStall);
}

}  // namespace

bool FeederChoice::is_preferred(const Link& link) {
  return link.heard_at - link.no_better_at >= kSteady;
}

void FeederChoice::put_off(Instant now, Link& link) {
  link.no_better_at = now + kSteady;
}

void FeederChoice::on_wait_ack(Instant now, Link& link, const wire::WaitAck& ack, Duration ping) {
  const Link* feeder = set_.feeder();
  // At the counter, one stream of reports does for both jobs.
  const bool is_nearer =
      feeder != nullptr && !set_.is_at_feeder(link) && set_.has_as_good_a_carrier(link, *feeder) &&
      (ping + kMuchNearer < feeder->round_trip || (counter_.is_at(link) && !link.seat.is_left_for_home &&
                                                   link.round_trip < feeder->round_trip + kMuchNearer / 2));
  // Behind a queue, `ping` is only a guess.
  const bool is_as_late = is_nearer && link.pings.was_slow() && link.pings.took() > feeder->round_trip / 2;
  const bool is_guess = ping < set_.long_round_trip();
  if (!is_nearer || is_guess || is_as_late || !ack.ready || ack.starved || ack.cut_off || !link.answers(now))
    link.no_better_at = std::max(link.no_better_at, now);
}

void FeederChoice::on_frame(Instant now, Link& link, const FrameHeader& frame) {
  if (&link == set_.feeder() || set_.feeder()->seat.begun.has(frame.id)) return;
  // Of two relays that both keep up, either may win a frame by a hair.
  if (set_.feeder()->seat.begun.has(FrameId{raw(frame.id) - 1}) && !is_stalled(now, *set_.feeder())) return;
  link.seat.led_at = now;
  alarm_.set(now);
}

// Ends a time with several seats.
void FeederChoice::poll(Instant now) {
  for (Link& link : set_.all()) {
    Link* feeder = set_.feeder();
    if (link.state != State::kSeated || &link == feeder || !is_better(now, link, *feeder)) continue;
    put_off(now, *feeder);
    put_off(now, link);
    link.seat.led_at = kLongAgo;
    // So far the other relay has been first with each frame.
    if (!is_stalled(now, *feeder)) link.seat.fed_at = now;
    set_.feed_from(link);
    is_restless_ = std::exchange(changed_at_, now) > now - 8 * kSteady;
  }
  for (Link& link : set_.all()) {
    if (link.state == State::kSeated && &link != set_.feeder() && !is_worth_its_seat(now, link))
      give_up_seat(now, link);
  }
}

bool FeederChoice::is_better(Instant now, const Link& link, const Link& feeder) {
  // A welcome may have waited long in a jammed uplink, so only an echo shows that the relay hears the viewer.
  if (link.seat.arrivals.answered_at() < link.since - wire::kEchoTick) return false;
  // A whole frame has come this way, and nothing from the feeder, so the viewer's own link works.
  if (set_.is_in_crowd() && is_silent_beside(now, feeder, link) && link.seat.led_at >= link.since &&
      has_picture_of(link) && !link.is_giving_up() && !link.seat.notice.starved)
    return true;
  // A relay that has the stream may be waiting for a key, and is better than one that has long been silent.
  if (alarm_.reached(now, feeder.heard_at + Link::kPatience + Link::kSilence) && link.answers(now) &&
      !link.seat.notice.starved && !link.is_giving_up())
    return true;
  // From afar, a feeder that asks the viewer to leave is still first with every frame.
  if (is_stalled(now, link))
    return feeder.seat.notice.leave && link.answers(now) && !link.seat.notice.starved && !link.is_giving_up();
  // After a break of the viewer's own link, the feeder needs a moment to show that it is back too.
  const bool is_idle =
      feeder.seat.noticed_at == feeder.heard_at || is_silent(now, feeder) || feeder.seat.notice.starved;
  if (is_stalled(now, feeder) && is_idle) {
    const bool has_frames = has_picture_of(link) && link.seat.notice.source == SourceState::kLive;
    return (has_frames ? link.seat.led_at : link.seat.fed_at) >= link.since + Link::kSilence;
  }
  return !link.is_giving_up() &&
         (feeder.is_giving_up() || is_preferred(link) || link.seat.led_at > link.since + kTrial);
}

bool FeederChoice::is_worth_its_seat(Instant now, const Link& link) {
  const Link& feeder = *set_.feeder();
  if (is_stalled(now, feeder)) return true;
  // The next counter would have to send another key.
  if (counter_.is_at(link) && !counter_.is_keyed() && !link.seat.gives_up_key() &&
      !alarm_.reached(now, link.seat.key_piece_at + Link::kPatience))
    return true;
  // One relay sends at a time. This one would send everything again when it woke.
  if (set_.is_in_crowd() && link.since < feeder.since && is_silent_beside(now, link, feeder)) return false;
  // A relay soon takes back a silent seat that is only on trial, so the new feeder must first hear that it is
  // one.
  if (feeder.seat.arrivals.answered_at() <= changed_at_ && !is_silent(now, link)) return true;
  // A feeder that trickles ends each stall, and yet the frames stay late.
  const Instant useful_at = std::max(
      link.seat.led_at, playout_.overdue(now) > Link::kStall ? std::max(link.since, feeder.since) : kLongAgo);
  const bool is_wanted = !is_stalled(now, link) && (feeder.is_giving_up() || is_preferred(link));
  // From afar, the echo that makes it the feeder comes long after the welcome.
  const bool awaits_echo =
      feeder.is_giving_up() && !alarm_.reached(now, link.since + 2 * feeder.round_trip + Link::kStall);
  return !link.is_giving_up() &&
         (is_wanted || awaits_echo || !alarm_.reached(now, useful_at + Link::kSilence));
}

void FeederChoice::give_up_seat(Instant now, Link& link) {
  set_.wait(now, link);
  // While another relay feeds it, a fault of its counter leaves it out of the membership unnoticed. So it
  // goes back soon, unless it has tried that lately.
  if (is_restless_ || !counter_.is_at(link)) put_off(now, link);
  if (link.is_giving_up()) link.refused_at = now;
}

// A request is heard out, since a feeder that trickles may end each stall before the answer comes.
void FeederChoice::ask_preferred(Instant now) {
  for (Link& link : set_.all()) {
    if (link.state != State::kAsking) continue;
    // One that asks where the viewer has a seat may have taken that seat over already, unless the seat has
    // answered a later message.
    const auto has_outlived_it = [&](const Link& other) {
      return other.state == State::kSeated && is_same_relay(other.contact, link.contact) &&
             set_.has_as_good_a_carrier(other, link) &&
             other.seat.arrivals.answered_at() > link.pings.asked_at() + wire::kEchoTick;
    };
    if (set_.is_at_seat(link) ? set_.any(has_outlived_it)
                              : alarm_.reached(now, link.since + link.round_trip + Link::kStall / 2))
      give_up_seat(now, link);
  }
  const bool is_settled =
      !set_.any([&](const Link& link) { return link.state >= State::kAsking && &link != set_.feeder(); });
  const auto preferred = std::ranges::find_if(set_.all(), [&](const Link& link) {
    return link.state == State::kWaiting && is_preferred(link) && link.answers(now) && has_turn(link);
  });
  if (is_settled && preferred != set_.all().end() && alarm_.reached(now, set_.effort().next_at(now)))
    set_.ask(now, *preferred);
}

// Each who moves has two senders for a moment. A building that went back all at once would fill its link.
bool FeederChoice::has_turn(const Link& preferred) const {
  const Instant first_at = preferred.no_better_at + kSteady;
  const Duration all_turns = std::max(changed_at_ + kLastTurn, first_at) - first_at;
  return !set_.is_in_crowd() || preferred.heard_at >= first_at + from_seconds(turn_ * to_seconds(all_turns));
}

// The new connection takes the seat over once it has carried a message of full size. It is in most need of
// that when it stalls, since TCP is slow to mend a loss.
// Not only the feeder's seat is moved, since a key from the counter is as slow on TCP as frames are, and so
// are those of a relay that stands in for a silent feeder.
void FeederChoice::keep_best_carrier(Instant now) {
  if (set_.feeder() == nullptr) return;
  const auto on_other = std::ranges::find_if(set_.all(), [&](const Link& each) {
    return each.state == State::kSeated && each.carrier != set_.best_carrier() &&
           (&each == set_.feeder() || counter_.is_at(each) || is_silent(now, *set_.feeder()));
  });
  if (on_other == set_.all().end()) {
    if (set_.feeder()->answers(now)) dialer_.on_best_carrier();
    return;
  }
  if (is_silent(now, *on_other)) return;
  const std::string contact = on_other->contact;
  dialer_.try_best_carrier(now, contact);
  const auto link = std::ranges::find_if(set_.all(), [&](const Link& each) {
    return each.state == State::kWaiting && each.is_probed && each.carrier == set_.best_carrier() &&
           is_same_relay(each.contact, contact);
  });
  if (link != set_.all().end()) set_.ask(now, *link);
}

bool FeederChoice::is_stalled(Instant now, const Link& link) {
  return link.drops_large_packets() || alarm_.reached(now, link.stalls_at(has_picture_of(link)));
}

bool FeederChoice::is_silent(Instant now, const Link& link) {
  return alarm_.reached(now, link.silent_from());
}

bool FeederChoice::has_picture_of(const Link& link) const {
  wire::ViewerReport held;
  playout_.describe(held);
  return held.confirmed.epoch == link.seat.notice.epoch && held.newest_spine != FrameId{};
}

}  // namespace holdfast::inline core
