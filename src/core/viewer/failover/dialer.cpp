#include "core/viewer/failover/dialer.h"

#include <ranges>
#include <utility>

namespace holdfast::inline core {
namespace {

using enum Carrier;
using State = Link::State;

// A lost handshake packet costs more than a second handshake, so a slow one is raced.
constexpr Duration kRace = 200ms;
// An offer or a dial tells how things are for about this long.
constexpr Duration kRecent = 1s;
// At a relay that has just served the page, or been offered, a slow handshake is likely waiting its turn.
constexpr Duration kLongestQueue = 3s;
// At one that says so it is not raced for this long, which is all that it costs where UDP is blocked.
constexpr Duration kBusyRace = 1s;
constexpr Duration kLongestWait = 8s;
constexpr std::ptrdiff_t kMaxLinks = 5;
// A search holds a link to each relay of a fleet this small, and so dials no more and hears at once.
constexpr std::ptrdiff_t kSmallFleet = 10;
// Chromium doubles the delay of a new WebSocket for each that has failed in this time, divided by one more
// than those that opened. Ten keep it under 80 ms.
constexpr Duration kSocketMemory = 240s;
constexpr std::size_t kMostBlindSockets = 10;
constexpr std::size_t kSocketsOfASilence = 6;
// TCP resends its first packet after 1 s.
constexpr Duration kBlindSocketLife = 950ms;
// From further away, the four round trips of a WebSocket and its request outlast the frames in hand.
constexpr Duration kFar = 90ms;
// A counter that falls silent by itself is left sooner than this.
constexpr Duration kOwnOutage = 2500ms;

// When no relay has been heard for half of this time, it dials its whole map in each such span. Whichever
// relays are up, it then finds one before it is stuck. Until then, the fault is more likely its own link's.
constexpr Duration kSweep = 8s;

// A connection that does not answer may be to a process that has since restarted.
bool is_live(Instant now, const Link& link) {
  return link.state == State::kDialing ? now < link.awaited_until : link.answers(now);
}

bool is_open(const Link& link) {
  return link.state != State::kDialing;
}

}  // namespace

// New pins show a relay that has just started, which is all that a viewer with no WebSocket can go by.
void Dialer::add_contact(const std::string& contact) {
  if (config_.has_websocket || contacts_.renewed(contact).contact == contact) {
    contacts_.add(kLongAgo, contact);
  } else {
    contacts_.put_first(kLongAgo, contact);
    links_.effort().on_network_proven();
  }
}

void Dialer::on_opened(Instant now, const Link& link) {
  links_.effort().on_opened(link.id);
  const bool is_first = !std::exchange(has_opened_any_, true);
  if (link.carrier == kWebTransport) {
    has_udp_ever_opened_ = true;
    return;
  }
  blind_sockets_.clear();
  unopened_sockets_ = 0;
  if (!is_first) return;
  // A join's handshake that a later WebSocket has overtaken waits in no queue. It has lost packets, and backs
  // off for seconds, while TCP is slow with the key on such a link.
  for (Link& other : links_.all()) {
    if (!is_open(other) && other.carrier == kWebTransport && is_same_relay(other.contact, link.contact))
      other.awaited_until = now;
  }
}

// While nothing at all is heard, WebSocket does most of the trying, since browsers punish it less.
void Dialer::search(Instant now) {
  race_first_handshake(now);
  if (waits_in_line(now) || !alarm_.reached(now, search_.at)) return;
  const Link* feeder = links_.feeder();
  const bool udp_works = works(now, kWebTransport);
  const bool tcp_works = works(now, kWebSocket);
  const bool by_udp = (udp_works || !tcp_works) && may_use_webtransport(now, !udp_works);
  const bool is_first_of_join = feeder == nullptr && search_.count == 0;
  bool by_tcp = !by_udp || (!udp_works && !is_first_of_join);
  const bool feeder_answers = feeder != nullptr && feeder->answers(now) && !feeder->drops_large_packets();
  // If only UDP has stopped, or the relay has restarted, the viewer's own seat is still the best.
  const bool redials_feeder = feeder != nullptr && !feeder_answers && now >= redial_feeder_at_;
  for (const Carrier carrier : {kWebTransport, kWebSocket}) {
    if (!(carrier == kWebTransport ? by_udp : by_tcp && config_.has_websocket)) continue;
    const bool has_other = dial_other(now, carrier);
    if (has_other && carrier == kWebSocket) offset_failed_sockets(now);
    by_tcp = by_tcp || (udp_works && !has_other);
    // After that it takes its turn with the others, since browsers also hold back sockets when many have
    // failed.
    const bool is_its_turn =
        !has_other || (carrier == kWebSocket && search_.at <= redial_feeder_at_ + 4 * kRace);
    if (redials_feeder && is_its_turn && !is_linked(now, feeder->contact, carrier))
      dial(now, feeder->contact, carrier);
  }
  // When a whole fleet is starved, more dials only add to the trouble, so they thin out. But not far, since
  // only a dial finds a relay on the other side of a split, or one that has restarted.
  const bool is_heard = feeder != nullptr && now - feeder->heard_at < Link::kSilence;
  const Duration starved_wait = std::clamp<Duration>((now - searches_from_) / 16, 2 * kRace, 4 * kRace);
  heard_at_ = std::min(heard_at_, now);
  for (const Link& link : links_.all()) {
    if (is_open(link)) heard_at_ = std::max(heard_at_, link.heard_at);
  }
  const bool sweeps = config_.has_websocket && now - heard_at_ > kSweep / 2;
  const Duration turn = std::clamp<Duration>(
      kSweep / std::max(std::ssize(contacts_.entries()), std::ptrdiff_t{1}), kRace / 2, 4 * kRace);
  search_.step(now, is_heard ? starved_wait : kRace, is_heard ? starved_wait : sweeps ? turn : 4 * kRace);
  // Once, so that a class that lost its relays together does not dial in step.
  if (search_.count == 4) search_.at = now + links_.effort().jitter(search_.at - now);
  alarm_.set(search_.at);
}

// A relay that is down must be tried again and again, and Chromium delays every later WebSocket by the ratio
// of those that failed to those that opened. So now and then one goes to a relay that is up.
void Dialer::offset_failed_sockets(Instant now) {
  const auto heard = std::ranges::find_if(
      links_.all(), [&](const Link& link) { return is_open(link) && now - link.heard_at < Link::kSilence; });
  if (heard == links_.all().end() || ++unopened_sockets_ < kSocketsOfASilence) return;
  unopened_sockets_ = 0;
  sure_socket_ = dial(now, std::string(heard->contact), kWebSocket).id;
}

// It would have no probe left for the next silence. It waits, so as not to join its neighbours' return.
void Dialer::regain_probes(Instant now) {
  if (blind_sockets_.size() < kMostBlindSockets) return;
  const Duration wait = 2s + config_.seed % 2000 * 1ms;
  if (regained_at_ > blind_sockets_.back() || !alarm_.reached(now, blind_sockets_.back() + wait)) return;
  std::erase_if(blind_sockets_, [&](Instant at) { return now - at > kSocketMemory; });
  // Where WebSocket is blocked, it never opens.
  if (blind_sockets_.size() < kMostBlindSockets) return;
  regained_at_ = now;
  sure_socket_ = dial(now, std::string(links_.feeder()->contact), kWebSocket).id;
}

// Otherwise all who share a break of about a second would reach their relays together as it ends.
void Dialer::end_blind_probes(Instant now) {
  // If only another relay is heard, the break was not the viewer's, and a resend is its next try.
  const Link* feeder = links_.feeder();
  if (search_.count > 0 || feeder == nullptr || links_.any([&](const Link& link) {
        return is_open(link) && link.heard_at > feeder->heard_at + Link::kSilence;
      }))
    return;
  links_.close_if([&](const Link& link) { return !is_open(link) && alarm_.reached(now, link.dialed_until); });
}

// A crowd that raced its handshakes by TCP would take the core that they wait for.
bool Dialer::waits_in_line(Instant now) {
  if (!config_.is_home_busy || has_opened_any_ || links_.all().empty()) return false;
  const Link& first = links_.all().front();
  return first.carrier == kWebTransport && !alarm_.reached(now, first.since + kBusyRace);
}

// At 8% loss, one handshake in four loses a packet. A second costs nothing if the first was only far, since
// the viewer needs a spare in any case.
void Dialer::race_first_handshake(Instant now) {
  if (search_.count != 1 || links_.all().size() != 1) return;
  const Link& first = links_.all().front();
  if (first.state == State::kDialing && first.carrier == kWebTransport &&
      alarm_.reached(now, first.since + kRace / 2) && may_use_webtransport(now, true))
    dial_other(now, kWebTransport);
}

// The relay may have restarted, or UDP may have stopped. If the spares are silent too, they may have shared
// its fate. A break of the viewer's own link looks the same, but then the old connection is back before a new
// one.
void Dialer::probe_silence(Instant now) {
  const Link& feeder = *links_.feeder();
  const Instant doubted_at = feeder.heard_at + 2 * Link::kStall;
  if (redial_.at < feeder.heard_at) redial_ = {};
  // Later it has no more to offer than any other relay, and takes its turn with them.
  if (!config_.has_websocket || now >= doubted_at + Link::kPatience ||
      !alarm_.reached(now, std::max(doubted_at, redial_.at)))
    return;
  const bool is_any_heard = links_.any(
      [&](const Link& link) { return is_open(link) && link.heard_at > feeder.heard_at + Link::kStall; });
  const bool is_blind = !is_any_heard && links_.any([&](const Link& link) {
    return is_open(link) && !links_.is_at_feeder(link);
  });
  std::erase_if(blind_sockets_, [&](Instant at) { return now - at > kSocketMemory; });
  // When few are left, each silence gets only its first probe, which is the one that UDP's end needs.
  const auto earlier = static_cast<std::size_t>(
      std::ranges::count_if(blind_sockets_, [&](Instant at) { return at < doubted_at; }));
  const bool may_be_blind = earlier + (redial_.count == 0 ? 0 : kSocketsOfASilence) < kMostBlindSockets;
  // On a full link all of TCP's connections pause for this long, and a relay that restarts would reset its
  // own.
  if (is_blind && (feeder.carrier == kWebSocket || !may_be_blind)) return;
  const std::size_t before = links_.all().size();
  const bool is_dialed = links_.any(
      [&](const Link& link) { return &link != &feeder && links_.is_at_feeder(link) && link.answers(now); });
  if (!is_dialed) dial(now, feeder.contact, kWebSocket);
  // WebTransport saves a round trip on the only way back. It is worth a handshake if a spare with no seat
  // shows that UDP works, or if a WebSocket would come too late.
  const bool is_turned_away = links_.any([&](const Link& link) { return link.refused_at > feeder.heard_at; });
  const bool is_far = !is_any_heard && feeder.carrier == kWebTransport && feeder.round_trip > kFar;
  const bool tries_udp =
      redial_.count == 0 ? is_far : redial_.count == 1 && is_turned_away && works(now, kWebTransport);
  if (!is_dialed && tries_udp && may_use_webtransport(now, true)) dial(now, feeder.contact, kWebTransport);
  // Once the search has begun, it dials the others.
  if (!is_any_heard && search_.count == 0 && redial_.count % 2 == 1) dial_other(now, kWebSocket);
  for (Link& link : links_.all() | std::views::drop(before)) {
    if (!is_blind || link.carrier != kWebSocket) continue;
    blind_sockets_.push_back(now);
    if (4 * feeder.round_trip < kBlindSocketLife) link.dialed_until = now + kBlindSocketLife;
    alarm_.set(link.dialed_until);
  }
  redial_.step(now, kRace / 2, 4 * kRace);
  alarm_.set(redial_.at);
}

// A proxy that restarts resets new connections too, so this goes on for as long as the relay counts the
// viewer.
void Dialer::redial_counter(Instant now) {
  // Until some relay answers, the search does the dialing. It ends at the first seat, wherever that is.
  if (reset_.contact.empty() || !links_.any([&](const Link& link) { return link.answers(now); })) return;
  reset_.until = std::min(reset_.until, now + Link::kPatience);
  const bool is_reached = links_.any(
      [&](const Link& link) { return is_same_relay(link.contact, reset_.contact) && link.answers(now); });
  if (is_reached || now >= reset_.until) {
    reset_ = {};
  } else if (alarm_.reached(now, reset_.next_at)) {
    dial(now, reset_.contact, kWebSocket);
    // That saves a round trip, and mends a lost packet sooner.
    if (reset_.tries_udp && !is_linked(now, reset_.contact, kWebTransport) && may_use_webtransport(now, true))
      dial(now, reset_.contact, kWebTransport);
    reset_.next_at = now + kRace;
    alarm_.set(reset_.next_at);
  }
}

// After a long outage, a browser may send nothing on an old connection for seconds more. The viewer would
// then leave a counter that is well, and need a key at the next.
void Dialer::replace_if_shut(Instant now, Link& counter) {
  const Instant answered_at = std::max(counter.replied_at, counter.seat.arrivals.answered_at());
  if (!config_.has_websocket || counter.carrier != kWebTransport || counter.state != State::kWaiting ||
      counter.is_replaced || links_.is_at_seat(counter) || !alarm_.reached(now, answered_at + kOwnOutage))
    return;
  counter.is_replaced = true;
  const std::string contact = counter.contact;
  if (!is_linked(now, contact, kWebSocket)) dial(now, contact, kWebSocket);
}

// Only a relay that was offered just now is known to be running.
void Dialer::find_spare(Instant now, const SpareChoice& choose) {
  // Relays that fail one after another spend the budget, and the next failure must still be hidden.
  const bool has_spare =
      links_.any([&](const Link& link) { return !links_.is_at_feeder(link) && is_live(now, link); });
  if (!alarm_.reached(now, std::max(spare_.at, has_spare ? links_.effort().next_at(now) : kLongAgo))) return;
  const Link& feeder = *links_.feeder();
  const bool by_udp = feeder.carrier == kWebTransport && may_use_webtransport(now, false);
  if (!by_udp && !config_.has_websocket) return;
  const Carrier carrier = by_udp ? kWebTransport : kWebSocket;
  std::vector<ContactBook::Entry> offered;
  std::ranges::copy_if(
      contacts_.entries(), std::back_inserter(offered), [&](const ContactBook::Entry& entry) {
        return now - entry.offered_at < kRecent && !is_same_relay(entry.contact, feeder.contact) &&
               !is_linked(now, entry.contact, carrier);
      });
  if (offered.empty()) return;
  // Of equals, each has its turn, since few may be ready.
  std::ranges::stable_sort(offered, {}, &ContactBook::Entry::tried_as_spare_at);
  const std::string contact = choose(offered, carrier);
  if (contact.empty()) return;
  contacts_.on_tried_as_spare(now, contact);
  dial(now, contact, carrier);
  if (now - spare_.at > kLongestWait) spare_.count = 0;
  spare_.step(now, kRace, kLongestWait);
  alarm_.set(spare_.at);
}

bool Dialer::has_long_sought_spare() const {
  return kRace * (1 << std::min(spare_.count, 16)) > kLongestWait;
}

void Dialer::try_best_carrier(Instant now, const std::string& contact) {
  const Carrier carrier = links_.best_carrier();
  // After batches the spares were asked later, and have not been silent for quite as long.
  const bool udp_works = works(now + Link::kBatchWait, kWebTransport);
  const bool is_under_way = links_.any([&](const Link& link) {
    if (link.carrier != carrier || !is_same_relay(link.contact, contact)) return false;
    // Once UDP has stopped, a second handshake only fails beside the first. Otherwise a slow one is unlucky,
    // and a silent link is to a process that has gone.
    return link.answers(now) || (has_udp_worked_ && !udp_works);
  });
  // Relays that are down may have spent the budget, and this one is up.
  const bool is_first = upgrade_.count == 0 && config_.has_webtransport;
  if (is_under_way || is_linked(now, contact, carrier) || !alarm_.reached(now, upgrade_.at) ||
      !(carrier == kWebSocket ? config_.has_websocket : is_first || may_use_webtransport(now, false))) {
    return;
  }
  dial(now, contact, carrier);
  upgrade_.step(now, 2s, 64s);
}

bool Dialer::works(Instant now, Carrier carrier) const {
  if (carrier == kWebTransport && links_.any([](const Link& link) { return link.drops_large_packets(); }))
    return false;
  return links_.any([&](const Link& link) { return link.carrier == carrier && link.answers(now); });
}

bool Dialer::may_use_webtransport(Instant now, bool is_blind) {
  if (!config_.has_websocket)
    return !is_blind || alarm_.reached(now, links_.effort().next_lone_handshake_at(now));
  return config_.has_webtransport && alarm_.reached(now, links_.effort().next_handshake_at(now, is_blind));
}

bool Dialer::is_linked(Instant now, const std::string& contact, Carrier carrier) const {
  return links_.any([&](const Link& link) {
    return link.carrier == carrier && is_same_relay(link.contact, contact) && is_live(now, link);
  });
}

// Each relay has its turn, and those that have already been silent on one connection come last.
bool Dialer::dial_other(Instant now, Carrier carrier) {
  // While UDP works, a handshake that hangs shows a relay that is down, and another would be punished too.
  const bool spares_budget = carrier == kWebTransport && config_.has_websocket && works(now, kWebTransport);
  const auto turn = [&](const ContactBook::Entry& entry) -> std::optional<ContactBook::Turn> {
    if (is_linked(now, entry.contact, carrier) ||
        (now < guided_.until && entry.redirected_at < guided_.from - kRecent))
      return std::nullopt;
    if (carrier == kWebTransport && config_.has_websocket && contacts_.may_lack_pins(entry))
      return std::nullopt;
    // Once both carriers have failed, the relay is more likely at fault than either.
    Instant tried_at =
        search_.count > 1 ? std::ranges::max(entry.dialed_at) : entry.dialed_at.at(raw(carrier));
    for (const Link& link : links_.all()) {
      if (!is_same_relay(link.contact, entry.contact)) continue;
      if (link.state == State::kDialing) {
        if (spares_budget && link.carrier == carrier) return std::nullopt;
        continue;
      }
      // One that others still offer has restarted, and may have the only free seats.
      const bool is_offered = entry.offered_at >= link.heard_at + kRecent;
      const bool is_feeder = &link == links_.feeder();
      if (link.answers(now) || (is_feeder && now < redial_feeder_at_)) return std::nullopt;
      if (!is_offered) tried_at = std::max(tried_at, link.heard_at);
    }
    // When several in a row have failed, whole sites may be down, so the sites take turns.
    return ContactBook::Turn{search_.count > 2 ? contacts_.site_dialed_at(entry.site) : kLongAgo, tried_at};
  };
  const std::string contact = contacts_.take(now, carrier, turn);
  if (contact.empty()) return false;
  dial(now, contact, carrier);
  return true;
}

void Dialer::make_room(Instant now) {
  const std::ptrdiff_t known = std::ssize(contacts_.entries());
  const std::ptrdiff_t most = known <= kSmallFleet ? std::max(known, kMaxLinks) : kMaxLinks;
  // Browsers punish a handshake that is abandoned, and a paused relay may have the viewer's seat on a
  // request.
  while (std::ranges::count_if(links_.all(), is_open) >= most) {
    links_.close(*std::ranges::min_element(links_.all(), {}, [&](const Link& link) {
      return std::tuple(!is_open(link), link.state == State::kSeated, links_.may_have_taken_seat(link),
                        link.counts_viewer, link.answers(now), link.state, link.since);
    }));
  }
}

Link& Dialer::dial(Instant now, const std::string& contact, Carrier carrier) {
  const ContactBook::Entry known = contacts_.renewed(contact);
  Link& link = links_.dial(now, known.contact, carrier);
  link.site = known.site;
  const auto under_way = std::ranges::count_if(links_.all(), [&](const Link& each) {
    return !is_open(each) && each.carrier == carrier && is_same_relay(each.contact, link.contact);
  });
  const bool is_running = !has_opened_any_ || (under_way == 1 && now - known.offered_at < kRecent);
  link.awaited_until = now + (is_running ? kLongestQueue * under_way : kRecent);
  // With no other relay to race it at, a join's first handshake is raced there too, but later.
  if (!has_opened_any_ && under_way == 1 && carrier == kWebTransport && contacts_.entries().size() == 1)
    link.awaited_until = now + 2 * kRace;
  link.has_place = is_running && under_way == 1 && carrier == kWebSocket;
  return link;
}

}  // namespace holdfast::inline core
