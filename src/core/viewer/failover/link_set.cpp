#include "core/viewer/failover/link_set.h"

#include <utility>

#include "core/viewer/failover/contact_book.h"

namespace holdfast::inline core {
namespace {

using State = Link::State;

// More than a seat can send to a viewer that does not answer.
constexpr std::uint64_t kSequenceGap = 16384;

}  // namespace

bool LinkSet::is_at_primary(const Link& link) const {
  return primary_ != nullptr && is_same_relay(link.contact, primary_->contact);
}

bool LinkSet::is_at_seat(const Link& link) const {
  return is_at_primary(link) || (helper_ != nullptr && is_same_relay(link.contact, helper_->contact));
}

Link* LinkSet::find(ConnectionId id) {
  const auto found = std::ranges::find(links_, id, &Link::id);
  return found == links_.end() ? nullptr : &*found;
}

void LinkSet::dial(Instant now, const std::string& contact, Carrier carrier) {
  const Link& link = links_.emplace_back(now, ConnectionId{++dialed_}, contact, carrier);
  host_.connect(link.id, link.contact, carrier);
}

void LinkSet::wait(Instant now, Link& link) {
  enter(now, link, State::kWaiting);
}

// The new base tells this seat's packets from the late ones of the last.
void LinkSet::ask(Instant now, Link& link) {
  const bool has_vouched = link.state == State::kSeated && link.seat.has_vouched;
  enter(now, link, State::kAsking);
  if (link.hello != 0) link.sequence_base += link.seat.arrivals.newest() + kSequenceGap;
  link.seat = Seating(now);
  link.seat.has_vouched = has_vouched;
}

void LinkSet::seat(Instant now, Link& link) {
  // A relay has one seat for each viewer, so this link has taken over any other's there.
  const auto is_here = [&](const Link* other) {
    return other != nullptr && other->seat.notice.relay == link.seat.notice.relay;
  };
  if (is_here(primary_)) {
    link.seat.has_vouched = primary_->seat.has_vouched;
    Link* const helper = std::exchange(helper_, nullptr);
    // If UDP has only paused, that connection is the way back, and costs no handshake.
    const bool may_resume = primary_->carrier == Carrier::kWebTransport &&
                            link.carrier == Carrier::kWebSocket && link.seat.notice.keyed_in != SessionId{};
    primary_->is_probed = false;
    may_resume ? wait(now, *primary_) : close(*primary_);
    helper_ = helper;
  } else if (helper_ != nullptr) {
    if (is_here(helper_)) link.seat.answering_since = helper_->seat.answering_since;
    leave(*helper_);
  }
  enter(now, link, State::kSeated);
  link.seat.fed_at = link.seat.passed_at = now;
  link.seat.feedback.request(now);
  (primary_ == nullptr ? primary_ : helper_) = &link;
  recorder_.record({.kind = EventKind::kWelcomed, .viewer = viewer_, .relay = link.seat.notice.relay});
}

void LinkSet::leave(Link& link, wire::Goodbye goodbye) {
  if (link.state != State::kDialing) host_.send(link.id, wire::write(goodbye).view());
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
  if (&link == helper_) helper_ = nullptr;
  if (&link == primary_) primary_ = std::exchange(helper_, nullptr);
}

}  // namespace holdfast::inline core
