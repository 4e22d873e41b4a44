#include "core/viewer/failover/link_set.h"

#include <utility>

#include "core/viewer/failover/contact_book.h"

namespace holdfast::inline core {
namespace {

using State = Link::State;

// More than a seat can send to a viewer that does not answer.
constexpr std::uint64_t kSequenceGap = 16384;

}  // namespace

bool LinkSet::is_at_feeder(const Link& link) const {
  return feeder_ != nullptr && is_same_relay(link.contact, feeder_->contact);
}

bool LinkSet::is_at_seat(const Link& link) const {
  return any([&](const Link& other) {
    return other.state == State::kSeated && is_same_relay(link.contact, other.contact);
  });
}

bool LinkSet::is_stale_welcome(Instant now, const Link& link, const wire::Notice& notice) const {
  return link.state == State::kAsking && any([&](const Link& other) {
           const wire::Notice& newest = other.seat.notice;
           return other.state == State::kSeated && newest.relay == notice.relay &&
                  newest.epoch == notice.epoch && newest.source_now > notice.source_now &&
                  other.seat.noticed_at > std::max(link.since, now - Link::kPatience);
         });
}

Instant LinkSet::heard_at() const {
  Instant at = kLongAgo;
  for (const Link& link : links_) {
    if (link.state != State::kDialing) at = std::max({at, link.heard_at, link.seat.woken_at});
  }
  return at;
}

bool LinkSet::is_sounding_spares(Instant at) const {
  return is_in_crowd() && feeder_ != nullptr && feeder_->heard_at <= at - Link::kStall;
}

Link* LinkSet::find(ConnectionId id) {
  const auto found = std::ranges::find(links_, id, &Link::id);
  return found == links_.end() ? nullptr : &*found;
}

Duration LinkSet::long_round_trip() const {
  return quickest_ > Link::kSilence ? quickest_ : Duration{};
}

Link& LinkSet::dial(Instant now, const std::string& contact, Carrier carrier) {
  Link& link = links_.emplace_back(now, ConnectionId{++dialed_}, contact, carrier);
  effort_.on_tried(now, carrier == Carrier::kWebTransport ? std::optional(link.id) : std::nullopt);
  host_.connect(link.id, link.contact, carrier);
  return link;
}

void LinkSet::wait(Instant now, Link& link) {
  // Giving up a silent relay's seat does not make it look well again.
  if (link.state == State::kSeated && now - link.heard_at > Link::kSilence)
    link.unanswered_since = link.heard_at;
  enter(now, link, State::kWaiting);
  link.no_better_at = now;
}

// The new base tells this seat's packets from the late ones of the last.
void LinkSet::ask(Instant now, Link& link) {
  enter(now, link, State::kAsking);
  effort_.on_tried(now);
  if (link.pings.has_asked()) link.sequence_base += link.seat.arrivals.newest() + kSequenceGap;
  link.seat = Seating(now);
}

void LinkSet::seat(Instant now, Link& link) {
  // A relay has one seat for each viewer, so this link has taken over any other's there.
  const auto former = std::ranges::find_if(links_, [&](const Link& other) {
    return other.state == State::kSeated && other.seat.notice.relay == link.seat.notice.relay;
  });
  if (link.carrier == Carrier::kWebSocket) {
    // Large datagrams may be what failed.
    for (Link& other : links_) other.is_probed = other.is_probed && other.carrier == Carrier::kWebSocket;
  }
  if (feeder_ == nullptr || (former != links_.end() && feeder_ == &*former)) feeder_ = &link;
  if (former != links_.end()) {
    // If UDP has only paused, that connection is the way back, and costs no handshake.
    const bool may_resume = former->carrier == Carrier::kWebTransport &&
                            link.carrier == Carrier::kWebSocket && link.seat.notice.keyed;
    link.seat.key_piece_at = former->seat.key_piece_at;  // the key goes on over this link
    may_resume ? wait(now, *former) : close(*former);
  }
  link.pings.stop();
  if (&link != feeder_) effort_.on_tried(now);
  enter(now, link, State::kSeated);
  link.seat.fed_at = now;
  link.seat.losses.on_passage(now);
  link.seat.reports.request(now);
  recorder_.record({.kind = EventKind::kWelcomed, .viewer = viewer_, .relay = link.seat.notice.relay});
}

void LinkSet::say_goodbye(const Link& link, wire::Goodbye goodbye) {
  if (link.state != State::kDialing) host_.send(link.id, wire::write(goodbye).view());
}

void LinkSet::leave(Link& link, wire::Goodbye goodbye) {
  say_goodbye(link, goodbye);
  close(link);
}

void LinkSet::close(Link& link) {
  host_.close(link.id);
  forget(link);
}

void LinkSet::forget(Link& link) {
  unseat(link);
  links_.remove_if([&](const Link& each) { return &each == &link; });
}

void LinkSet::enter(Instant now, Link& link, State state) {
  unseat(link);
  link.state = state;
  link.since = link.next_hello_at = now;
}

void LinkSet::unseat(const Link& link) {
  if (link.state != State::kSeated) return;
  recorder_.record({.kind = EventKind::kParted, .viewer = viewer_, .relay = link.seat.notice.relay});
  if (&link != feeder_) return;
  const auto next = std::ranges::find_if(
      links_, [&](const Link& other) { return &other != &link && other.state == State::kSeated; });
  feeder_ = next == links_.end() ? nullptr : &*next;
}

}  // namespace holdfast::inline core
