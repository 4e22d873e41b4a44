#include "core/viewer/failover/links.h"

#include <ranges>
#include <utility>

namespace holdfast::inline core {
namespace {

using State = Link::State;

// A helper that has sent frames for this long while the primary sent none shows whose fault it is.
constexpr Duration kProof = 200ms;
// So does one that is ahead by this many frames of a primary that trickles.
constexpr std::uint32_t kProofFrames = 8;
constexpr Duration kPing = 1s;
// A viewer stays where it fails over to, so a spare that is this much further serves only until a nearer is
// found.
constexpr Duration kFarSpare = 70ms;
// A relay that has turned the viewer away would say the same for this long.
constexpr Duration kRefusalMemory = 750ms;
// Longer than any break that must cost nothing, and well within the time in which an answer is promised.
constexpr Duration kFreezeBeforeRefusal = 2s;
// When a whole site moves, offers go stale at once, so one who was watching follows them for this long.
constexpr Duration kLongestRedirectChain = 3s;
constexpr std::uint32_t kFewSeats = 8;
// By then a relay has freed the seat, and a browser has given up the handshake.
constexpr Duration kGiveUp = 10s;

bool is_keyed(const Link& link) {
  return link.seat.notice.keyed_in != SessionId{};
}

// Staying at a relay can save a key only if it may yet be back in time.
bool may_save_key(const Link& link) {
  const bool is_sent_key = link.heard_at < link.seat.key_piece_at + link.round_trip + Link::kSilence;
  return (is_keyed(link) || is_sent_key) &&
         link.heard_at - std::min(link.heard_at, link.seat.troubled_since) < Link::kPatience;
}

// It counts the viewer no more, or soon will not.
bool wants_rid_of_viewer(const Link& link) {
  const wire::Notice& notice = link.seat.notice;
  if (notice.source == SourceState::kEnded && notice.cut_off) return false;
  return notice.leave || (notice.cut_off && !may_save_key(link));
}

}  // namespace

Links::Links(const ViewerConfig& config, const Playout& playout, ViewerHost& host, Recorder& recorder)
    : config_(config),
      playout_(playout),
      host_(host),
      recorder_(recorder),
      random_(config.seed),
      set_(config.id, host, recorder),
      dialer_(config, set_, alarm_),
      pass_(config.pass) {}

void Links::on_opened(Instant now, Link& link) {
  if (link.state != State::kDialing) return;
  const Link* primary = set_.primary();
  const Duration guess = (now - link.since) / (link.carrier == Carrier::kWebTransport ? 2 : 3);
  // While the primary is heard, a slow handshake may be the viewer's own jammed uplink. Otherwise it is
  // distance.
  const bool hears_primary = primary != nullptr && now - primary->heard_at < Link::kSilence;
  link.round_trip = std::min({guess, Link::kSilence, hears_primary ? primary->round_trip : guess});
  link.heard_at = now;
  set_.wait(now, link);
  dialer_.on_opened(link);
  alarm_.set(now);
}

void Links::on_closed(Instant now, Link& link) {
  set_.forget(link);
  alarm_.set(now);
}

void Links::on_wait_ack(Instant now, Link& link, const wire::WaitAck& ack) {
  if (link.state != State::kWaiting) return;
  // From afar, the answer to the newest hello follows that to an earlier one.
  if (ack.hello == link.hello) {
    const Link* primary = set_.primary();
    const bool is_own_link_clear = primary != nullptr && now < primary->answer_due_at() + Link::kStall;
    const Duration rise = is_own_link_clear && !std::exchange(link.is_timed, true) ? Link::kSilence : 20ms;
    link.round_trip = std::min({now - link.hello_at, link.round_trip + rise, Link::kSilence});
  }
  if (link.unanswered_since == kNever) return;
  link.on_answer(now);
  link.is_ready = ack.ready;
  link.is_probed = link.is_probed || !ack.padding.empty() || link.carrier == Carrier::kWebSocket;
  link.next_hello_at = now + kPing;
  alarm_.set(now);
}

void Links::on_notice(Instant now, Link& link, const wire::Notice& notice) {
  if (notice.sequence < link.seat.notice.sequence) return;
  if (notice.no_key) {
    on_no_key(now, link);
    return;
  }
  if (link.state == State::kAsking && !set_.is_at_seat(link) && is_handover_under_way(now)) {
    set_.wait(now, link);
    alarm_.set(now);
    return;
  }
  link.seat.notice = notice;
  pass_ = notice.pass;
  link.seat.noticed_at = now;
  link.unanswered_since = kNever;
  link.round_trip = notice.round_trip;
  // A relay that hears no leader does not know whether there is a lecture.
  const bool is_idle =
      notice.starved ? notice.source == SourceState::kEnded : notice.source != SourceState::kLive;
  if (is_idle) link.seat.fed_at = now;
  if (notice.source != SourceState::kLive || notice.starved) link.seat.on_passage(now);
  link.seat.troubled_since =
      notice.starved || notice.cut_off ? std::min(link.seat.troubled_since, now) : kNever;
  for (const wire::Offer& offer : std::views::reverse(notice.offers))
    dialer_.contacts().add(now, offer.contact);
  link.seat.has_vouched = link.seat.has_vouched && is_keyed(link);
  if (&link == set_.primary() && !link.seat.has_vouched) has_voucher_ = notice.leave && is_keyed(link);
  if (link.state == State::kAsking) {
    set_.seat(now, link);
    refused_.reset();
    answer_.reset();
    record_asking();
    retry_at_ = kLongAgo;
  }
  alarm_.set(now);
}

void Links::on_refusal(Instant now, Link& link, const wire::Refusal& refusal) {
  if (link.state != State::kAsking) return;
  link.on_answer(now);
  // It has nothing to give just now, which may change at any moment.
  if (refusal.reason == RefusalReason::kUnavailable) {
    // Relays with nothing take turns, since any of them may be the first to have the stream again.
    for (Link& other : set_.all()) {
      const bool is_better = other.carrier == Carrier::kWebTransport && link.carrier != other.carrier;
      if (other.state != State::kAsking || other.since >= link.since || other.heard_at <= other.since ||
          is_better)
        continue;
      set_.wait(now, other);
      other.refused_at = now;
    }
    return;
  }
  // It may ask again on the same connection, since nothing costs a full relay more than handshakes.
  set_.close_if([&](const Link& other) {
    return &other != &link && other.state == State::kWaiting &&
           (other.refused_at != kLongAgo || is_same_relay(other.contact, link.contact));
  });
  set_.wait(now, link);
  link.refused_at = now;
  link.next_hello_at = now + kPing;
  alarm_.set(now);
  // Offered seats may be gone before the viewer gets there, or be held for others, so a chain of redirects
  // has an end.
  const bool is_final = refusal.offers.empty();
  const Instant first_at = refused_ ? refused_->at : now;
  if (is_final || redirects_ > 0)
    refused_ = {refusal.reason, first_at, is_final ? now : redirects_end_at_, refusal.retry_after};
  if (is_final) {
    dialer_.begin_search(now + kRefusalMemory + kPing);
    return;
  }
  // Relays with a last seat or two may go on offering each other, so a second try goes where there is room.
  std::vector<wire::Offer> offers = refusal.offers;
  if (redirects_ > 0) {
    std::ranges::stable_partition(offers,
                                  [](const wire::Offer& offer) { return offer.free_seats >= kFewSeats; });
  }
  for (const wire::Offer& offer : std::views::reverse(offers)) dialer_.contacts().add(now, offer.contact);
  if (redirects_++ == 0 && need_ != Need::kFrames) redirects_end_at_ = now + Link::kPatience;
  dialer_.begin_search(now);
}

// Another relay may be on the side of a split that can make keys.
void Links::on_no_key(Instant now, Link& link) {
  link.on_answer(now);
  set_.wait(now, link);
  link.refused_at = now;
  alarm_.set(now);
  if (no_key_since_ <= std::max(playout_.last_displayed_at(), retry_at_)) no_key_since_ = now;
  refused_ = {RefusalReason::kNoKey, no_key_since_, no_key_since_ + Link::kPatience, 3s};
  dialer_.begin_search(now);
}

void Links::on_frame(Instant now, Link& link, FrameId id) {
  if (&link != set_.helper() || set_.primary()->seat.has_begun(id)) return;
  ++link.seat.leads;
  link.seat.led_at = now;
}

// Only once in each silence, since a background tab oversleeps every timer.
void Links::on_woken(Instant now, Instant slept_from) {
  for (Link& link : set_.all()) {
    Seating& seat = link.seat;
    if (link.silent_from() >= slept_from && seat.woken_at < seat.arrivals.answered_at())
      seat.woken_at = now + link.round_trip;
  }
}

void Links::leave(bool may_return) {
  left_ = true;
  while (!set_.all().empty()) set_.leave(set_.all().front(), {may_return});
}

void Links::poll(Instant now) {
  // While anything is amiss, any packet may mend it.
  if (now < alarm_.at() && need_ == Need::kNothing && set_.helper() == nullptr) return;
  alarm_.clear();
  if (left_) return;
  settle_seats(now);
  if (const Link* primary = set_.primary()) {
    keyed_in_ = primary->seat.notice.keyed_in;
    kbps_ = primary->seat.notice.kbps;
  }
  if (refused_) hold_refusal(now);
  set_.close_if([&](const Link& link) {
    return alarm_.reached(now, std::max(link.heard_at, link.seat.woken_at) + kGiveUp);
  });

  const Need before = std::exchange(need_, find_need(now));
  if (need_ == Need::kNothing) {
    refused_.reset();
    keep_one_spare(now);
  } else if (alarm_.reached(now, retry_at_)) {
    if (before == Need::kNothing || must_record_asking_ || (need_ == Need::kSeat && before != need_))
      begin_search(now);
    if (need_ == Need::kFrames && now - set_.primary()->heard_at < Link::kStall)
      doubted_until_ = now + set_.primary()->round_trip + Link::kStall / 2;
    ask_next(now);
    dialer_.search(now);
  } else if (pass_ != SeatPass{} && !set_.any([&](const Link& link) { return link.answers(now); })) {
    // A connection that answers is its place in the queue.
    dialer_.search(now);
  }
  keep_webtransport(now);
  for (Link& link : set_.all()) {
    const bool speaks = link.state == State::kWaiting || link.state == State::kAsking;
    if (speaks && alarm_.reached(now, link.next_hello_at)) say_hello(now, link);
  }
}

// Ends a time with two seats: the helper goes back to waiting, or becomes the primary.
void Links::settle_seats(Instant now) {
  Link* primary = set_.primary();
  Link* helper = set_.helper();
  for (Link* link : {primary, helper}) {
    if (link == nullptr) continue;
    link->seat.answering_since = is_silent(now, *link) ? kNever : std::min(link->seat.answering_since, now);
  }
  // A primary's word is good for one seat, since the relay that takes it may be lost in its turn.
  Link* next = primary != nullptr && primary->seat.notice.leave ? helper : primary;
  if (has_voucher_ && next != nullptr) {
    has_voucher_ = false;
    next->seat.is_vouched_for = true;
    next->seat.feedback.request(now);
    if (next != primary) primary->seat.has_vouched = true;
  }

  // A welcome may have waited long in a jammed uplink, so only an echo shows that the helper hears the
  // viewer.
  const bool is_covered = helper != nullptr &&
                          helper->seat.arrivals.answered_at() >= helper->since - wire::kEchoTick &&
                          is_stalled(now, *primary) && !is_stalled(now, *helper);
  covered_since_ = is_covered ? std::min(covered_since_, now) : kNever;
  // A member that cannot be vouched for would pay for the move with a key.
  is_leaving_ = helper != nullptr && !is_silent(now, *helper) && !helper->seat.notice.cut_off &&
                (is_keyed(*primary) || !primary->seat.notice.member) &&
                (is_leaving_ || helper->seat.leads >= kProofFrames ||
                 (is_covered && alarm_.reached(now, covered_since_ + kProof)));
  if (helper == nullptr) return;
  if (is_primary_given_up(now, *primary, *helper)) {
    set_.leave(*primary);
  } else if (primary->seat.has_vouched && helper->seat.is_vouched_for) {
    // The helper may already count the viewer, so a handover is seen through unless that is lost.
    if (!is_silent(now, *helper) && helper->seat.notice.cut_off && !helper->seat.notice.member) {
      // That relay has not counted the viewer, and cannot.
      primary->seat.has_vouched = false;
    } else if (!is_lost(now, *helper, *primary)) {
      return;
    }
    set_.leave(*helper);
  } else if (is_stalled(now, *primary) || wants_rid_of_viewer(*primary) ||
             (is_leaving_ && !is_stalled(now, *helper)) ||
             !alarm_.reached(now, std::max(doubted_until_, helper->seat.led_at + Link::kSilence))) {
    return;
  } else {
    set_.wait(now, *helper);
  }
  is_leaving_ = false;
  covered_since_ = kNever;
}

bool Links::is_primary_given_up(Instant now, const Link& primary, const Link& helper) {
  if (is_silent(now, helper)) return false;
  // A member stays until it counts at the next.
  if (helper.seat.is_vouched_for && is_keyed(helper) &&
      (helper.seat.notice.member || !primary.seat.notice.member))
    return true;
  // With no picture there is nothing to go back to.
  if (!has_picture_of(helper) && is_stalled(now, primary) && !helper.seat.notice.cut_off) return true;
  if (is_silent(now, primary)) return is_lost(now, primary, helper);
  // One that is well answers a request to leave, and may by then have a key to vouch for.
  return !may_save_key(primary) && !helper.seat.notice.cut_off &&
         ((is_leaving_ && primary.seat.troubled_since != kNever) || wants_rid_of_viewer(primary));
}

// Only while another relay answers is it known that the silence is not the viewer's own link.
bool Links::is_lost(Instant now, const Link& link, const Link& witness) {
  return !is_silent(now, witness) &&
         alarm_.reached(
             now, std::max({link.answers_until(), witness.seat.answering_since, witness.seat.woken_at}) +
                      Link::kPatience);
}

// A viewer with a seat takes a refusal as its answer only when it has long been frozen. It goes on asking the
// relay that had it, which gives the seat back if it wakes.
void Links::hold_refusal(Instant now) {
  Instant final_at = refused_->final_at;
  if (const Link* primary = set_.primary()) {
    if (need_ != Need::kFrames || !is_stalled(now, *primary)) return;
    const Instant served_at =
        std::max({playout_.last_displayed_at(), primary->since, primary->seat.finished_key_at});
    final_at = std::max({final_at, served_at + kFreezeBeforeRefusal, refused_->at + 2 * Link::kSilence});
  }
  // Later requests are not waited for, since a chain of redirects always has one under way.
  const auto may_yet_welcome = [&](const Link& link) {
    return link.state == State::kAsking && link.since <= final_at &&
           !alarm_.reached(now, link.since + link.round_trip + Link::kSilence);
  };
  if (!alarm_.reached(now, final_at) || set_.any(may_yet_welcome)) return;
  while (set_.primary() != nullptr) {
    if (playout_.counts().displayed > 0) {
      set_.ask(now, *set_.primary());
    } else {
      set_.leave(*set_.primary());
    }
  }
  const bool takes_advice = config_.retry_max == Duration{};
  const Duration least =
      takes_advice ? std::clamp<Duration>(refused_->advised_wait * 2 / 3, 1s, 60s) : config_.retry_min;
  const Duration most = takes_advice ? 2 * least : config_.retry_max;
  retry_at_ = now + least + from_seconds(to_seconds(most - least) * random_.unit());
  must_record_asking_ = true;
  answer_ = std::exchange(refused_, std::nullopt)->reason;
  recorder_.record({.kind = EventKind::kRefused, .viewer = config_.id, .count = raw(*answer_)});
}

Links::Need Links::find_need(Instant now) {
  const Link* primary = set_.primary();
  const Link* helper = set_.helper();
  if (primary == nullptr) return Need::kSeat;
  if (is_stalled(now, *primary) && (helper == nullptr || is_stalled(now, *helper))) return Need::kFrames;
  const bool has_next = helper != nullptr && !is_silent(now, *helper) && !helper->seat.notice.cut_off;
  return wants_rid_of_viewer(*primary) && !has_next ? Need::kMove : Need::kNothing;
}

void Links::record_asking() {
  if (std::exchange(must_record_asking_, false))
    recorder_.record({.kind = EventKind::kAsked, .viewer = config_.id});
}

void Links::begin_search(Instant now) {
  if (must_record_asking_) {
    dialer_.contacts().start_from_home(now);
    for (Link& link : set_.all()) link.refused_at = kLongAgo;
  }
  record_asking();
  redirects_ = 0;
  redirects_end_at_ = now + kLongestRedirectChain;
  const bool has_other = set_.any([&](const Link& link) {
    return link.state != State::kDialing && !set_.is_at_primary(link) && is_fit_spare(now, link);
  });
  // If a second relay does no better, the fault is likely the viewer's own link or the encoder, and brief.
  const bool has_key_to_save = need_ != Need::kSeat && playout_.counts().displayed > 0;
  const Instant patient_until = now + (has_key_to_save ? Link::kPatience - Link::kStall : Link::kSilence);
  const Instant unaided_at = now + (need_ == Need::kFrames ? Link::kSilence - Link::kStall : Duration{});
  dialer_.begin_search(has_other ? patient_until + (answer_ ? Link::kSilence : Duration{}) : unaided_at);
  dialer_.spare_primary_until(patient_until);
}

// It asks one relay at a time, unless that one is slow to answer, so as not to take two seats.
void Links::ask_next(Instant now) {
  if (is_handover_under_way(now)) return;
  for (Link& link : set_.all()) {
    if (link.state != State::kWaiting || !alarm_.reached(now, link.refused_at + kRefusalMemory)) continue;
    const auto is_in_the_way = [&](const Link& other) {
      const bool is_there = is_same_relay(other.contact, link.contact);
      if (other.state == State::kSeated)
        return is_there && !is_silent(now, other) && !other.drops_large_packets();
      if (other.state != State::kAsking) return false;
      return !alarm_.reached(now, is_there ? std::max(other.since, other.heard_at) + kPing
                                           : other.since + other.round_trip + Link::kStall);
    };
    if (!set_.any(is_in_the_way)) set_.ask(now, link);
  }
}

void Links::keep_one_spare(Instant now) {
  const Link& primary = *set_.primary();
  const auto is_near = [&](const Link& link) { return link.round_trip < primary.round_trip + kFarSpare; };
  const auto rank = [&](const Link& link) {
    return std::tuple(is_fit_spare(now, link), link.carrier == primary.carrier, is_near(link),
                      !is_same_host(link.contact, primary.contact), link.heard_at + 2 * kPing > now);
  };
  const Link* spare = nullptr;
  for (Link& link : set_.all()) {
    // One that asks where the viewer has a seat may have taken that seat over already.
    if (link.state == State::kDialing || set_.is_at_seat(link)) continue;
    if (link.state == State::kAsking && alarm_.reached(now, doubted_until_)) set_.wait(now, link);
    if (spare == nullptr || rank(link) > rank(*spare)) spare = &link;
  }
  const bool is_fit = spare != nullptr && is_fit_spare(now, *spare);
  const bool is_good = is_fit && is_near(*spare);
  set_.close_if([&](const Link& link) {
    const bool is_websocket = link.carrier == Carrier::kWebSocket;
    if (link.state == State::kDialing) return is_websocket && (is_good || set_.is_at_seat(link));
    const bool is_upgrade = !is_websocket && set_.any([&](const Link& seated) {
      return seated.state == State::kSeated && seated.carrier != link.carrier &&
             is_same_relay(seated.contact, link.contact);
    });
    return link.state == State::kWaiting && &link != spare && !is_upgrade;
  });
  // A helper is the spare, unless it is about to be the primary.
  has_spare_ = is_fit || (set_.helper() != nullptr && !is_leaving_);
  if (is_good && (spare->carrier == primary.carrier || spare->carrier == Carrier::kWebTransport)) {
    // One on the primary's host would die with it.
    if (is_same_host(spare->contact, primary.contact) && dialer_.is_offered_another_host(now)) {
      dialer_.find_spare(now, true);
    } else if (spare->is_probed) {
      dialer_.on_spare_found();
    }
  } else if (is_fit || !has_spare_) {
    has_spare_ = false;
    dialer_.find_spare(now, is_good);
  }
}

// The new connection takes the seat over once it has carried a message of full size. It is in most need of
// that when it stalls, since TCP is slow to mend a loss.
void Links::keep_webtransport(Instant now) {
  if (set_.primary() == nullptr) return;
  Link& seated =
      set_.helper() != nullptr && is_silent(now, *set_.primary()) ? *set_.helper() : *set_.primary();
  if (seated.carrier == Carrier::kWebTransport) {
    dialer_.on_webtransport_seated();
    return;
  }
  if (is_silent(now, seated) || is_handover_under_way(now)) return;
  dialer_.try_webtransport(now, seated.contact);
  const auto link = std::ranges::find_if(set_.all(), [&](const Link& each) {
    return each.state == State::kWaiting && each.is_probed && each.carrier == Carrier::kWebTransport &&
           is_same_relay(each.contact, seated.contact);
  });
  if (link != set_.all().end()) set_.ask(now, *link);
}

bool Links::is_being_replaced(Instant now, const Link& link) const {
  return set_.any([&](const Link& other) {
    return other.state == State::kAsking && other.carrier == Carrier::kWebTransport &&
           link.carrier != other.carrier && other.is_probed && is_same_relay(other.contact, link.contact) &&
           other.answers(now);
  });
}

void Links::say_hello(Instant now, Link& link) {
  const bool waits = link.state == State::kWaiting;
  const Link* primary = set_.primary();
  const bool hears_primary = primary != nullptr && now - primary->heard_at < Link::kSilence;
  const wire::Hello hello{.stream = config_.stream,
                          .viewer = config_.id,
                          .sequence_base = link.sequence_base,
                          .round_trip = link.round_trip,
                          .kbps = kbps_,
                          .source_now = hears_primary && !primary->seat.notice.starved
                                            ? primary->seat.source_now(now)
                                            : SourceTime{},
                          .keyed_in = keyed_in_,
                          .pass = pass_,
                          .waits = waits,
                          .padded = waits && !link.is_probed && link.carrier == Carrier::kWebTransport,
                          .has_seat = primary != nullptr,
                          .stalled = waits ? need_ == Need::kFrames : need_ != Need::kMove,
                          .report = next_report(now, link)};
  host_.send(link.id, wire::write(hello).view());
  // Repeats thin out, since some 22 unanswered messages shut a browser's congestion window. Thousands may be
  // waiting at a full relay, and must not ask faster when it slows down.
  link.unanswered_since = std::min(link.unanswered_since, now);
  const Duration unanswered = now - (waits ? link.unanswered_since : link.since);
  const Duration least = answer_ ? Link::kSilence : waits ? link.round_trip + Link::kStall : 30ms;
  const Duration longest = unanswered > Link::kPatience ? Link::kSilence : Link::kSilence / 2;
  const bool is_first = !waits && !answer_ && unanswered == Duration{};
  link.next_hello_at = now + (is_first ? 8ms : std::max(least, std::min(unanswered / 4, longest)));
  link.hello = hello.report.number;
  link.hello_at = now;
  alarm_.set(link.next_hello_at);
}

wire::ViewerReport Links::next_report(Instant now, const Link& link) {
  const bool is_primary = set_.primary() == nullptr ? !has_voucher_ : set_.is_at_primary(link);
  const bool is_handing_over = set_.helper() != nullptr && set_.helper()->seat.is_vouched_for;
  wire::ViewerReport report{
      .number = ++reports_,
      .settled = is_primary,
      .handed_over = link.state == State::kSeated && link.seat.is_vouched_for,
      .leaving = is_primary && (is_leaving_ || (link.seat.has_vouched && is_handing_over)),
      .dropped = link.seat.has_vouched && !is_handing_over,
      .wants_offers = is_primary ? !has_spare_ : is_leaving_ && !has_spare_};
  playout_.describe(report);
  report.least_term = playout_.least_term(now, link.seat.notice.epoch, link.seat.source_now(now));
  report.least_term_epoch = wire::epoch_tag(link.seat.notice.epoch);
  return report;
}

const Link* Links::serving() const {
  return covered_since_ != kNever && set_.helper() != nullptr ? set_.helper() : set_.primary();
}

// A second helper would take the place of the one that holds the voucher.
bool Links::is_handover_under_way(Instant now) {
  const Link* helper = set_.helper();
  return helper != nullptr && helper->seat.is_vouched_for &&
         !alarm_.reached(now, helper->answers_until() + Link::kPatience);
}

bool Links::is_stalled(Instant now, const Link& link) {
  return link.drops_large_packets() || alarm_.reached(now, link.stalls_at(has_picture_of(link)));
}

bool Links::is_silent(Instant now, const Link& link) {
  return alarm_.reached(now, link.silent_from());
}

// A spare's silence counts only while the primary is heard.
bool Links::is_fit_spare(Instant now, const Link& link) const {
  const Link* primary = set_.primary();
  const Instant judged_until = primary != nullptr ? primary->heard_at : now;
  const Instant judged_from = primary != nullptr ? primary->seat.answering_since : kLongAgo;
  return link.is_ready &&
         judged_until - std::min(judged_until, std::max(link.heard_at, judged_from)) < 2 * kPing;
}

bool Links::has_picture_of(const Link& link) const {
  wire::ViewerReport held;
  playout_.describe(held);
  return held.confirmed.epoch == link.seat.notice.epoch && held.newest_spine != FrameId{};
}

}  // namespace holdfast::inline core
