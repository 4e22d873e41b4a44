#include "viewer/links.h"

#include <utility>

namespace holdfast {
namespace {

using Phase = Link::Phase;

constexpr Duration kSilence = 300ms;

// A relay that is back within this time has kept its session, and a viewer that waited needs no key.
constexpr Duration kPatience = 1500ms;
constexpr Duration kGiveUp = 10s;
constexpr Duration kDialTimeout = 4s;
constexpr Duration kFirstRace = 150ms;
constexpr Duration kRetryRepeat = 300ms;
constexpr Duration kStandbyKeepAlive = 4s;
// From here on a new handshake takes too much of the second that a failover may last.
constexpr Duration kStandbyRoundTrip = 55ms;
constexpr Duration kDisplacedClaim = 60s;
constexpr std::size_t kMaxLinks = 6;

Carrier other_than(Carrier carrier) {
  return carrier == Carrier::kWebTransport ? Carrier::kWebSocket : Carrier::kWebTransport;
}

}  // namespace

Links::Links(const ViewerConfig& config, const Playout& playout, ViewerHost& host, Recorder& recorder)
    : config_(config),
      playout_(playout),
      host_(host),
      recorder_(recorder),
      random_(config.seed),
      contacts_(config.contacts),
      carrier_(config.has_webtransport ? Carrier::kWebTransport : Carrier::kWebSocket) {}

Link* Links::find(ConnectionId id) {
  const auto found =
      std::find_if(links_.begin(), links_.end(), [&](const Link& link) { return link.id == id; });
  return found == links_.end() ? nullptr : &*found;
}

void Links::on_opened(Instant now, Link& link) {
  if (link.phase != Phase::kDialing) return;
  link.handshake = now - link.phase_began_at;
  link.phase = Phase::kOpen;
  link.phase_began_at = now;
  deadline_ = now;
  // The fallback may have won by luck, so the usual carrier gets one more chance on a path that now works.
  if (link.carrier != carrier_ && search_ && links_.size() <= kMaxLinks) dial(now, link.contact, carrier_);
}

void Links::on_closed(Instant now, Link& link) {
  const bool failed_early = link.phase >= Phase::kAsking && now - link.phase_began_at < kGiveUp;
  if (failed_early && link.carrier == carrier_) ++carrier_failures_;
  forget(link);
  deadline_ = now;
}

void Links::on_notice(Instant now, Link& link, const wire::Notice& notice) {
  if (link.phase < Phase::kAsking || notice.sequence < link.notice.sequence) return;
  link.cut_off_since = notice.cut_off ? std::min(link.cut_off_since, now) : kNever;
  link.notice = notice;
  deadline_ = now;
  std::for_each(notice.offers.rbegin(), notice.offers.rend(),
                [&](const auto& offer) { contacts_.add(offer.contact); });
  if (link.phase == Phase::kAsking) {
    // Two contacts may name one relay.
    close_if(
        [&](const Link& each) { return each.phase == Phase::kSeated && each.notice.relay == notice.relay; });
    if (stand_in_ != nullptr) close(*stand_in_);
    link.phase = Phase::kSeated;
    link.feedback.request(now);
    link.phase_began_at = now;
    (own_ == nullptr ? own_ : stand_in_) = &link;
    recorder_.record({.kind = EventKind::kWelcomed, .viewer = config_.id, .relay = notice.relay});
    if (link.carrier != carrier_) carrier_failures_ = 0;
    carrier_ = link.carrier;
    carrier_proven_ = true;
    refusal_.reset();
  }
  if (&link == own_) {
    keyed_in_ = notice.keyed_in;
    handed_over_ = notice.draining && notice.keyed_in != SessionId{};
  }
}

void Links::on_refusal(Instant now, Link& link, const wire::Refusal& refusal) {
  if (link.phase != Phase::kAsking || !search_) return;
  const std::string contact = link.contact;
  const bool is_final = refusal.offers.empty() && refusal.reason != RefusalReason::kUnavailable;
  // It will ask again on the same connection, since handshakes cost a full relay more than anything else
  // does.
  if (is_final) link.phase = Phase::kOpen;
  close_if([&](const Link& each) {
    return each.phase != Phase::kSeated && (is_final ? &each != &link : is_same_relay(each.contact, contact));
  });
  contacts_.note_refusal(now, contact);
  deadline_ = now;
  if (!refusal.offers.empty()) {
    std::for_each(refusal.offers.rbegin(), refusal.offers.rend(),
                  [&](const auto& offer) { contacts_.add(offer.contact); });
    if (search_->redirects++ == 0) search_->redirected_at = now;
    search_->dials = 0;
    search_->next_dial_at = now;
    search_->next_fallback_at = now + kPatience;
  } else if (is_final) {
    const bool is_told = config_.retry_max == Duration{};
    const Duration least =
        is_told ? std::clamp<Duration>(refusal.retry_after * 2 / 3, 1s, 60s) : config_.retry_min;
    const Duration most = is_told ? 2 * least : config_.retry_max;
    retry_at_ = now + least + from_seconds(to_seconds(most - least) * random_.unit());
    refusal_ = refusal.reason;
    refused_at_ = now;
    search_.reset();

    if (own_ == nullptr) hold_refusal();
  }
}

void Links::hold_refusal() {
  recorder_.record(
      {.kind = EventKind::kRefused, .viewer = config_.id, .count = raw(refusal_.value_or(RefusalReason{}))});
  must_record_asking_ = true;
}

// Only once in each silence, since a background tab oversleeps every timer.
void Links::on_woken(Instant now, Instant slept_from) {
  for (Link& link : links_) {
    const bool was_working = link.working_until() + kSilence >= slept_from;
    if (was_working && link.woken_at < link.arrivals.answered_at())
      link.woken_at = now + link.notice.round_trip;
  }
  if (search_) search_->dials = 0;
}

void Links::leave() {
  left_ = true;
  close_if([](const Link& /*link*/) { return true; });
}

bool Links::reached(Instant now, Instant at) {
  if (now < at) deadline_ = std::min(deadline_, at);
  return now >= at;
}

bool Links::has_working_stand_in(Instant now) {
  if (stand_in_ == nullptr) return false;
  const bool works = !is_silent(now, *stand_in_) && !stand_in_->notice.cut_off;
  stand_in_->working_since = works ? std::min(stand_in_->working_since, now) : kNever;
  return works;
}

bool Links::is_silent(Instant now, const Link& link) {
  return reached(now, link.working_until() + kSilence);
}

bool Links::is_failing(Instant now, const Link& link) {
  if (link.notice.source == SourceState::kEnded && link.notice.cut_off) return is_silent(now, link);
  const Duration patience = playout_.counts().verified == 0 ? kSilence : kPatience;
  return link.notice.draining || is_silent(now, link) ||
         (link.cut_off_since != kNever && reached(now, link.cut_off_since + patience));
}

void Links::poll(Instant now) {
  // While it searches, any packet from its own relay may end the search.
  if (now < deadline_ && !search_ && stand_in_ == nullptr) return;
  deadline_ = kNever;
  if (left_) return;
  choose_between_seats(now);
  close_if([&](const Link& link) {
    const bool is_waiting = link.phase == Phase::kDialing || link.phase == Phase::kAsking;
    if (!is_waiting || !reached(now, link.phase_began_at + kDialTimeout)) return false;
    if (link.phase == Phase::kAsking && link.carrier == carrier_) ++carrier_failures_;
    return true;
  });
  if (own_ != nullptr && (has_working_stand_in(now) || !is_failing(now, *own_))) {
    rest(now);
  } else if (reached(now, retry_at_)) {
    search(now);
  }
  for (Link& link : links_) {
    const bool speaks = link.phase == Phase::kAsking || (link.phase == Phase::kOpen && !search_);
    if (speaks && reached(now, link.next_hello_at)) say_hello(now, link);
  }
}

void Links::choose_between_seats(Instant now) {
  if (own_ == nullptr) return;
  const bool silent = is_silent(now, *own_);
  if (!is_failing(now, *own_)) {
    if (stand_in_ != nullptr && !own_->notice.cut_off) close(*stand_in_);
    if (stand_in_ == nullptr) retry_at_ = kLongAgo;
    refusal_.reset();
    return;
  }
  // Only once another relay has answered is it known that the silence is not this viewer's own link.
  if (has_working_stand_in(now)) {
    // A member leaves a draining relay only once it counts at the next.
    const bool is_early = own_->notice.draining && own_->notice.member && !stand_in_->notice.member;
    // After a break that hit both, its own relay gets time to be heard too.
    const Instant working_since = std::max(stand_in_->working_since, stand_in_->woken_at);
    const Instant commit_at = std::max(stand_in_->phase_began_at + kPatience, working_since + 2 * kSilence);
    if ((!silent && !is_early) || reached(now, commit_at)) close(*own_);
  } else if (refusal_ && stand_in_ == nullptr && !own_->notice.draining &&
             reached(now, (silent ? refused_at_ : playout_.last_displayed_at()) + kPatience)) {
    close(*own_);
    hold_refusal();
  } else if (reached(now, own_->working_until() + kGiveUp)) {
    close(*own_);
  }
}

void Links::search(Instant now) {
  if (!search_) {
    if (std::exchange(must_record_asking_, false)) {
      recorder_.record({.kind = EventKind::kAsked, .viewer = config_.id});
      contacts_.start_from_home();
    }
    // A carrier that opens and then fails, again and again, is given up.
    if (carrier_failures_ >= 3 && config_.has_webtransport && config_.has_websocket) {
      carrier_ = other_than(carrier_);
      carrier_failures_ = 0;
      carrier_proven_ = false;
    }
    search_ = {
        .began_at = now, .next_dial_at = now, .next_fallback_at = now + (carrier_proven_ ? 2s : 700ms)};
    for (const Link& link : links_) {
      if (link.phase == Phase::kOpen) {
        search_->next_dial_at = now + (refusal_ ? kRetryRepeat : Duration{}) + kFirstRace +
                                std::min<Duration>(link.handshake / 2, 200ms);
      }
    }
  }
  ask(now);
  if (reached(now, search_->next_dial_at)) dial_next(now);
  const bool has_fallback =
      config_.has_webtransport && config_.has_websocket && !search_->last_contact.empty();
  const bool own_answers = own_ != nullptr && !is_silent(now, *own_);
  if (has_fallback && !own_answers && reached(now, search_->next_fallback_at)) {
    search_->next_fallback_at = now + 1s;
    reached(now, search_->next_fallback_at);
    dial(now, search_->last_contact, other_than(carrier_));
  }
}

// It asks at one relay at a time, unless that one is slow to answer, so as not to take two seats.
void Links::ask(Instant now) {
  for (Link& link : links_) {
    if (link.phase != Phase::kOpen) continue;
    const Duration head_start = std::max<Duration>(300ms, link.handshake * 3 / 2);
    if (link.carrier != carrier_ && !reached(now, link.phase_began_at + head_start)) continue;
    const bool must_wait = std::any_of(links_.begin(), links_.end(), [&](const Link& other) {
      if (other.phase != Phase::kAsking) return false;
      const Duration wait = is_same_relay(other.contact, link.contact) ? 1s : 100ms;
      return !reached(now, other.phase_began_at + wait + std::min<Duration>(other.handshake, 300ms));
    });
    if (must_wait) continue;
    // A relay has one seat for each viewer, which the newest request takes over.
    close_if([&](const Link& other) {
      return other.phase >= Phase::kAsking && is_same_relay(other.contact, link.contact);
    });
    link.phase = Phase::kAsking;
    link.phase_began_at = now;
    say_hello(now, link);
    if (!refusal_) say_hello(now, link);
  }
}

// A lost handshake packet costs more than a second handshake, so a slow one is raced.
void Links::dial_next(Instant now) {
  const bool own_answers = own_ != nullptr && !is_silent(now, *own_);
  const bool keeps_own = own_ != nullptr && (own_answers || now - own_->working_until() < kPatience);
  const bool races_same =
      search_->dials == 1 && own_ == nullptr && search_->redirects == 0 && !search_->last_contact.empty();
  if (!races_same) search_->last_contact = contacts_.take(now, keeps_own ? own_->contact : "");
  // When a whole fleet is cut off, its viewers must not all keep dialing.
  const Duration longest = own_answers && !own_->notice.draining ? 4000ms
                           : now - search_->began_at < kGiveUp   ? 450ms
                                                                 : 1000ms;
  const Duration wait = kFirstRace * (1 << std::min(search_->dials++ / 2, 5U));
  search_->next_dial_at = now + std::min(wait, longest);
  reached(now, search_->next_dial_at);
  if (!search_->last_contact.empty()) dial(now, search_->last_contact, carrier_);
}

// With a working seat it keeps only a standby connection, and only if it is far away.
void Links::rest(Instant now) {
  if (search_) next_standby_at_ = now + 3s;
  search_.reset();
  const bool wants_standby =
      own_->notice.round_trip >= kStandbyRoundTrip && carrier_ == Carrier::kWebTransport;
  bool has_standby = false;
  close_if([&](const Link& link) {
    if (link.phase == Phase::kSeated) return false;
    const bool is_usable = link.phase != Phase::kAsking && link.carrier == Carrier::kWebTransport &&
                           own_->notice.round_trip >= kStandbyRoundTrip / 2 && link.carrier == carrier_ &&
                           !is_same_relay(link.contact, own_->contact);
    return !is_usable || std::exchange(has_standby, true);
  });
  if (wants_standby && !has_standby && reached(now, next_standby_at_)) {
    next_standby_at_ = now + kGiveUp;
    const std::string contact = contacts_.take(now, own_->contact);
    if (!contact.empty()) dial(now, contact, carrier_);
  }
}

void Links::dial(Instant now, const std::string& contact, Carrier carrier) {
  const auto oldest = std::find_if(links_.begin(), links_.end(),
                                   [](const Link& link) { return link.phase == Phase::kDialing; });
  if (links_.size() >= kMaxLinks) {
    // On a very long link the oldest handshake is about to finish, and must not be cut short.
    if (oldest == links_.end() || now - oldest->phase_began_at < 1500ms) return;
    close(*oldest);
  }
  const Link& link = links_.emplace_back(now, ConnectionId{++connections_}, contact, carrier);
  reached(now, now + kDialTimeout);
  host_.connect(link.id, link.contact, carrier);
}

// A chase that has lasted this long must end in an answer. The count of its redirects does not end it.
std::uint32_t Links::redirects_claimed(Instant now) const {
  if (!search_) return 0;
  // When a whole site moves, offers go stale at once. One who was watching has longer to find a seat.
  const bool was_watching = own_ != nullptr || now - playout_.last_displayed_at() < kDisplacedClaim;
  const bool is_overdue =
      search_->redirects >= 2 && now - search_->redirected_at > (was_watching ? 2 : 1) * kPatience;
  return is_overdue ? wire::Hello::kMaxRedirects
                    : std::min<std::uint32_t>(search_->redirects, wire::Hello::kMaxRedirects - 1);
}

void Links::say_hello(Instant now, Link& link) {
  const bool standby = link.phase == Phase::kOpen;
  // Thousands may be waiting at a full relay, and must not ask faster when it slows down.
  const Duration repeat = refusal_ ? kRetryRepeat : std::clamp<Duration>(link.handshake / 4, 40ms, 200ms);
  link.next_hello_at = now + (standby ? kStandbyKeepAlive : repeat);
  reached(now, link.next_hello_at);
  const wire::Hello hello{.stream = config_.stream,
                          .viewer = config_.id,
                          .redirects = redirects_claimed(now),
                          .round_trip = own_ != nullptr ? own_->notice.round_trip : link.handshake / 2,
                          .keyed_in = keyed_in_,
                          .standby = standby,
                          .watching = own_ != nullptr || now - playout_.last_displayed_at() < kDisplacedClaim,
                          .has_seat = own_ != nullptr,
                          .handed_over = handed_over_,
                          .report = next_report(link)};
  host_.send(link.id, wire::write(hello).view());
}

wire::ViewerReport Links::next_report(const Link& link) {
  wire::ViewerReport report{.number = ++reports_, .settled = own_ == nullptr || own_ == &link};
  playout_.describe(report);
  return report;
}

void Links::close(Link& link) {
  if (link.phase >= Phase::kAsking) host_.send(link.id, wire::write(wire::Goodbye{}).view());
  host_.close(link.id);
  forget(link);
}

void Links::forget(Link& link) {
  if (link.phase == Phase::kSeated) {
    recorder_.record({.kind = EventKind::kParted, .viewer = config_.id, .relay = link.notice.relay});
  }
  if (&link == stand_in_) stand_in_ = nullptr;
  if (&link == own_) own_ = std::exchange(stand_in_, nullptr);
  links_.remove_if([&](const Link& each) { return &each == &link; });
}

}  // namespace holdfast
