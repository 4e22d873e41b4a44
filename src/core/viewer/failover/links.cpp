#include "core/viewer/failover/links.h"

#include <ranges>
#include <utility>

#include "core/repair/room.h"
#include "core/viewer/failover/way_home.h"
#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {
namespace {

using State = Link::State;

constexpr Duration kPing = 1s;
constexpr Duration kLongestPlace = 60s;

}  // namespace

Links::Links(const ViewerConfig& config, const Playout& playout, ViewerHost& host, Recorder& recorder)
    : config_(config),
      playout_(playout),
      host_(host),
      set_(config.id, Random(config.seed).fork(1), host, recorder),
      dialer_(config, set_, alarm_),
      refusals_(config, playout, set_, dialer_.contacts(), alarm_, recorder),
      pass_(config.pass) {}

void Links::on_opened(Instant now, Link& link) {
  if (link.state != State::kDialing) return;
  dialer_.on_opened(now, link);
  alarm_.set(now);
  const auto has_won_the_race = [&](const Link& other) {
    return is_same_relay(other.contact, link.contact) && other.carrier == link.carrier &&
           other.state != State::kDialing && other.heard_at > link.since && other.answers(now);
  };
  if (dialer_.is_spent(link) || set_.any(has_won_the_race)) {
    set_.close(link);
    return;
  }
  // Later dials only stood in for one that might have been lost. A relay shakes no hand that has been
  // withdrawn.
  if (std::exchange(link.has_place, false)) {
    set_.close_if([&](const Link& other) {
      return other.state == State::kDialing && other.id > link.id && other.carrier == link.carrier &&
             is_same_relay(other.contact, link.contact);
    });
  }
  dialer_.make_room(now);
  const Link* feeder = set_.feeder();
  const Duration guess = (now - link.since) / (link.carrier == Carrier::kWebTransport ? 2 : 3);
  // A slow handshake is distance, unless the feeder shows that the viewer's own uplink is jammed.
  const bool is_jammed =
      feeder != nullptr && now - feeder->heard_at < Link::kSilence && !feeder->is_prompt(now);
  set_.note_round_trip(guess);
  link.round_trip = std::min({guess, Link::kSilence, is_jammed ? feeder->round_trip : guess});
  link.heard_at = now;
  // After a relay's restart, each round trip on a young TCP connection is felt.
  link.is_probed =
      link.carrier == Carrier::kWebTransport && do_large_datagrams_pass_ && set_.is_at_seat(link);
  set_.wait(now, link);
}

void Links::on_closed(Instant now, Link& link) {
  // A proxy may have reset it. The relay then still counts the viewer, and another would have to send a key.
  const bool may_be_reset = link.carrier == Carrier::kWebSocket && link.counts_viewer && counter_.is_at(link);
  // A drain has run out of time, since no other relay had a seat. The restarted relay will have one.
  const bool had_nowhere_to_go = &link == set_.feeder() && link.seat.notice.leave;
  if (may_be_reset || had_nowhere_to_go) dialer_.on_counter_reset(link.contact, link.carrier);
  if (link.refused_at != kLongAgo && need_ == Need::kMove) refusals_.expect_room();
  set_.forget(link);
  alarm_.set(now);
}

void Links::on_wait_ack(Instant now, Link& link, const wire::WaitAck& ack) {
  if (link.state != State::kWaiting) return;
  const Link* feeder = set_.feeder();
  // From afar, the answer to the newest hello follows that to an earlier one.
  const Duration ping = link.pings.is_newest(ack.hello) ? now - link.pings.asked_at() : link.round_trip;
  link.pings.on_answer(now, ack.hello);
  if (link.pings.is_newest(ack.hello)) {
    if (ping < Link::kPatience) refusals_.on_witness(now);
    const bool is_own_link_clear = feeder != nullptr && feeder->is_prompt(now);
    const Duration rise = is_own_link_clear && !std::exchange(link.is_timed, true) ? Link::kSilence : 20ms;
    set_.note_round_trip(ping);
    link.round_trip = std::min({ping, link.round_trip + rise, Link::kSilence});
  }
  if (link.unanswered_since == kNever) return;
  choice_.on_wait_ack(now, link, ack, ping);
  link.on_answer(now);
  link.site = ack.site;
  link.is_ready = ack.ready;
  set_.note_crowding(ack);
  // A source that had ended may be back, which a relay that is cut off does not hear.
  for (Link& each : set_.all()) {
    if (!ack.starved && each.seat.starved_since < now - link.pings.took() - Link::kPatience)
      each.seat.is_out_of_date = true;
  }
  if (ack.cut_off || ack.starved) {
    if (queue_ == link.id) queue_ = {};
  } else if (!set_.any([&](const Link& each) { return is_queued_at(now, each); })) {
    queue_ = link.id;
  }
  link.counts_viewer = ack.member;
  if (carriers_.is_sounding(link))
    link.prompt_pings = link.pings.is_newest(ack.hello) ? link.prompt_pings + 1 : 0;
  link.is_probed = link.carrier == Carrier::kWebSocket ? !carriers_.is_sounding(link)
                                                       : link.is_probed || !ack.padding.empty();
  if (link.carrier == Carrier::kWebTransport && !ack.padding.empty()) do_large_datagrams_pass_ = true;
  counter_.on_wait_ack(now, link, ack);
  link.next_hello_at = counter_.needs(link) || carriers_.is_sounding(link)
                           ? link.pings.asked_at() + wire::kIdleReport
                           : now + kPing;
  alarm_.set(now);
}

void Links::on_unawaited_notice(Link& link) {
  if (std::exchange(link.may_yet_be_seated, false) && link.state == State::kWaiting &&
      set_.feeder() == nullptr)
    link.state = State::kAsking;
}

void Links::on_notice(Instant now, Link& link, const wire::Notice& notice) {
  if (notice.sequence < link.seat.notice.sequence) return;
  if (set_.is_stale_welcome(now, link, notice)) return set_.ask(now, link);
  if (notice.no_key) {
    on_no_key(now, link);
    return;
  }
  const bool has_resumed = std::exchange(link.seat.notice, notice).starved && !notice.starved;
  pass_ = notice.pass;
  link.seat.noticed_at = now;
  link.unanswered_since = kNever;
  // Until a relay has measured it, it believes in no longer round trip than this.
  if (notice.round_trip < Link::kSilence) set_.note_round_trip(notice.round_trip);
  link.round_trip = std::max(notice.round_trip, std::min(link.round_trip, set_.long_round_trip()));
  const bool hears_no_leader = notice.starved && notice.cut_off;
  link.seat.starved_since = hears_no_leader ? std::min(link.seat.starved_since, now) : kNever;
  link.seat.is_out_of_date = link.seat.is_out_of_date && hears_no_leader;
  // A relay that hears no leader does not know whether there is a lecture.
  const bool is_idle = notice.starved ? link.has_ended() : notice.source != SourceState::kLive;
  // The wait for a key begins only when the relay can get one.
  if (is_idle || (has_resumed && !choice_.has_picture_of(link))) link.seat.fed_at = now;
  if (notice.source != SourceState::kLive || notice.starved) link.seat.losses.on_passage(now);
  link.site = notice.site;
  link.counts_viewer = notice.member;
  if (home_site_ == 0) home_site_ = notice.site;
  for (const wire::Offer& offer : std::views::reverse(notice.offers)) {
    if (offer.free_seats > 0 || offer.relay == notice.relay) {
      dialer_.contacts().add(now, offer.contact, offer.location.site);
    } else {
      dialer_.contacts().learn(offer.contact, offer.location.site);
    }
  }
  if (notice.audience.viewers > 0) audience_ = notice.audience;
  weigh_going_home(now, link, set_, home_site_);
  counter_.on_notice(now, link, link.seat.notice);
  if (&link == set_.feeder()) carriers_.on_notice(now, link, playout_.counts().verified);
  if (link.state == State::kAsking) {
    if (!notice.keyed || set_.feeder() == nullptr) dialer_.on_new_seat();
    if (link.carrier == Carrier::kWebSocket &&
        (notice.keyed || set_.any(std::mem_fn(&Link::drops_large_packets))))
      do_large_datagrams_pass_ = false;
    // One relay at a time is on trial.
    for (Link& other : set_.all()) {
      if (set_.is_at_feeder(link) || other.state != State::kSeated || &other == set_.feeder() ||
          !choice_.is_stalled(now, other) || is_same_relay(other.contact, link.contact))
        continue;
      choice_.give_up_seat(now, other);
      other.refused_at = now;
    }
    // The time that it spent asking shows nothing in its favour.
    if (need_ != Need::kNothing) link.no_better_at = std::max(link.no_better_at, now);
    set_.seat(now, link);
    if (!refusals_.answer()) refusals_.on_seated(now);
  }
  // Its old seat at a relay that has nothing to give is no reason to take the answer back.
  const bool is_in_vain = notice.starved && refusals_.has_watched() && now < refusals_.retry_at();
  if (refusals_.answer() && link.state == State::kSeated && !is_in_vain) refusals_.on_seated(now);
  alarm_.set(now);
}

void Links::on_sent_elsewhere(Instant now, Link& link, const wire::Refusal& refusal) {
  ContactBook& contacts = dialer_.contacts();
  for (const wire::Offer& offer : std::views::reverse(refusal.offers))
    contacts.put_first(now, contacts.with_pins(offer.contact), offer.location.site);
  contacts.forget(link.contact);
  set_.leave(link);
  alarm_.set(now);
  if (set_.feeder() == nullptr && !refusal.offers.empty()) dialer_.begin_search(now);
}

void Links::on_refusal(Instant now, Link& link, const wire::Refusal& refusal) {
  if (refusal.reason == RefusalReason::kElsewhere) return on_sent_elsewhere(now, link, refusal);
  if (link.state != State::kAsking) return;
  link.on_answer(now);
  if (refusal.request == link.sequence_base && now - link.since < Link::kPatience) refusals_.on_witness(now);
  FeederChoice::put_off(now, link);
  // It has nothing to give just now, which may change at any moment.
  if (refusal.reason == RefusalReason::kUnavailable) {
    ContactBook& contacts = dialer_.contacts();
    for (const wire::Offer& offer : refusal.offers)
      contacts.add(now, contacts.with_pins(offer.contact), offer.location.site);
    // One that is too busy to help is not asked again and again.
    if (set_.feeder() != nullptr && refusal.retry_after > Duration{} && !set_.is_at_seat(link)) {
      set_.wait(now, link);
      link.refused_at = now;
    }
    if (set_.feeder() != nullptr) return;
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
  if (refusal.audience.viewers > 0) audience_ = refusal.audience;
  // Its connections stay while it searches, since nothing costs a full relay more than handshakes.
  set_.close_if([&](const Link& other) {
    return &other != &link && other.state == State::kWaiting && !counter_.needs(other) &&
           is_same_relay(other.contact, link.contact);
  });
  set_.wait(now, link);
  link.refused_at = now;
  link.holds_seat = false;
  link.may_yet_be_seated = refusal.request != link.sequence_base && !refusals_.has_watched();
  // The relay reserves a seat for it, until it hears that none is needed.
  if (need_ != Need::kNothing) link.next_hello_at = now + (counter_.needs(link) ? wire::kIdleReport : kPing);
  alarm_.set(now);
  refusals_.on_refusal(now, refusal, need_ == Need::kFrames);
  // The map may lack the other side of a split.
  const Instant doubted_at = now + Link::kRefusalMemory + kPing;
  if (!refusal.offers.empty() && refusal.offers.front().free_seats > 0) {
    dialer_.follow_offers(now, doubted_at);
  } else {
    dialer_.begin_search(refusal.offers.empty() ? doubted_at : now);
  }
}

// One who holds a refusal waits at the relay that gave it.
void Links::keep_one_place() {
  Instant last = kLongAgo;
  for (const Link& link : set_.all()) last = std::max(last, link.refused_at);
  set_.close_if([&](const Link& link) {
    return link.state == State::kWaiting && link.refused_at != kLongAgo && link.refused_at < last &&
           !link.holds_seat && !counter_.needs(link);
  });
}

bool Links::is_queued_at(Instant now, const Link& link) const {
  return link.id == queue_ && !set_.is_at_seat(link) && link.answers(now);
}

// Another relay may be on the side of a split that can make keys.
void Links::on_no_key(Instant now, Link& link) {
  link.on_answer(now);
  set_.wait(now, link);
  alarm_.set(now);
  // The relay keeps a watcher's seat for as long as this connection waits.
  link.holds_seat = refusals_.has_watched();
  // A seat that led to no picture must not put it on a level with those who watch.
  if (!refusals_.has_watched()) pass_ = {};
  refusals_.on_no_key(now, link);
  dialer_.begin_search(now);
}

void Links::on_frame(Instant now, Link& link, const FrameHeader& frame) {
  if (is_key(frame.kind)) counter_.on_key(now);
  // Behind a slow encoder no frame is ever young, so the viewer asks for less as time goes on.
  const Duration live_age = std::max(Link::kSilence, (now - link.since) / 5);
  const bool is_live = link.seat.source_now(now) - frame.captured < live_age;
  // Until the relay has heard of it, its loss costs a needless key. Only a leaf is not confirmed at once.
  if (counter_.is_at(link) && is_live && !frame.is_leaf()) counter_.on_live();
  choice_.on_frame(now, link, frame);
}

void Links::on_key_piece(Instant now, const Link& link, const wire::FrameTag& key) {
  wire::ViewerReport held;
  playout_.describe(held);
  if (!choice_.has_picture_of(link) || (key.kind == FrameKind::kJoinKey && key.id > held.newest_spine))
    counter_.on_key_piece(now, link, reports_ + 1);
}

void Links::set_begun_key(Instant now, const Assembler::BegunKey& key) {
  begun_key_ = key;
  key_began_at_ = key.tag == wire::FrameTag{} ? kNever : std::min(key_began_at_, now);
  counter_.set_key_begun(key_began_at_ != kNever);
}

// Only once in each silence, since a background tab oversleeps every timer.
void Links::on_woken(Instant now, Instant slept_from) {
  counter_.on_woken(now);
  refusals_.on_woken(now, slept_from);
  for (Link& link : set_.all()) {
    if (set_.is_in_crowd()) link.pings.on_woken(slept_from);  // whose first spare may send it on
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
  if (now < alarm_.at() && need_ == Need::kNothing) return;
  alarm_.clear();
  if (left_) return;
  blackout_.poll(now);
  dialer_.redial_counter(now);
  dialer_.end_blind_probes(now);
  choice_.poll(now);
  if (const Link* feeder = set_.feeder()) kbps_ = feeder->seat.notice.kbps;
  counter_.poll(now, reports_ + 1);
  refusals_.watch_feeder(now);
  if (refusals_.is_pending() &&
      (set_.feeder() == nullptr || (need_ == Need::kFrames && choice_.is_stalled(now, *set_.feeder()))))
    refusals_.hold(now);
  if (refusals_.answer() && now < refusals_.retry_at()) keep_one_place();
  set_.close_if([&](const Link& link) {
    return !set_.may_have_taken_seat(link) &&
           alarm_.reached(now, std::max(link.heard_at, link.seat.woken_at) +
                                   (link.has_place ? kLongestPlace : wire::kSeatSilence));
  });

  const Need before = std::exchange(need_, find_need(now));
  // Its spares hold a seat for it while it has lost its own, so they hear at once of either change.
  for (Link& link : set_.all()) {
    if (link.state == State::kWaiting && need_ != before)
      link.next_hello_at = std::min(link.next_hello_at, link.pings.asked_at() + Link::kStall);
  }
  if (need_ == Need::kNothing) {
    refusals_.forget_pending();
    choice_.ask_preferred(now);
    spares_.close_others(now, home_site_);
    dialer_.regain_probes(now);
  } else {
    const bool is_new = before == Need::kNothing || (need_ == Need::kSeat && before != need_);
    if (now >= refusals_.retry_at() && (is_new || refusals_.is_asking_anew())) search_.begin(now, need_);
    search_.take_step(now, need_, home_site_, pass_ != SeatPass{});
  }
  if (set_.feeder() != nullptr && set_.feeder()->answers(now)) {
    spares_.fill(now, home_site_);
    const auto counter =
        std::ranges::find_if(set_.all(), [&](const Link& link) { return counter_.is_at(link); });
    if (counter != set_.all().end()) dialer_.replace_if_shut(now, *counter);
  }
  choice_.keep_best_carrier(now);
  for (Link& link : set_.all()) {
    if (speaks(now, link) &&
        alarm_.reached(now, std::max(link.next_hello_at, next_word_at(link.pings.asked_at()))))
      say_hello(now, link);
  }
}

Need Links::find_need(Instant now) {
  Need need = set_.feeder() == nullptr ? Need::kSeat : Need::kFrames;
  for (const Link& link : set_.all()) {
    if (link.state != State::kSeated || choice_.is_stalled(now, link)) continue;
    need = link.is_giving_up() && need != Need::kNothing ? Need::kMove : Need::kNothing;
  }
  return need;
}

// A relay judges each repeat of a request afresh, and would grant one that the viewer no longer needs.
bool Links::speaks(Instant now, const Link& link) {
  if (link.state != State::kAsking) return link.state == State::kWaiting;
  if (!set_.is_at_seat(link)) return need_ != Need::kNothing || FeederChoice::is_preferred(link);
  // It would take the seat from a connection that is as good.
  return !set_.any([&](const Link& other) {
    return other.state == State::kSeated && is_same_relay(other.contact, link.contact) &&
           set_.has_as_good_a_carrier(other, link) && !choice_.is_silent(now, other) &&
           !other.drops_large_packets();
  });
}

void Links::say_hello(Instant now, Link& link) {
  const bool waits = link.state == State::kWaiting;
  link.may_yet_be_seated = false;
  const Link* feeder = set_.feeder();
  const bool hears_feeder = feeder != nullptr && now - feeder->heard_at < Link::kSilence;
  const bool by_choice = !waits && need_ == Need::kNothing && FeederChoice::is_preferred(link);
  // A relay that has long been silent may be gone. Even one with no frames then gives it a seat, or holds
  // one.
  const bool has_seat = set_.any([&](const Link& each) {
    return each.state == State::kSeated &&
           now - std::max(each.heard_at, each.seat.woken_at) < Link::kPatience;
  });
  const wire::Hello hello{
      .stream = config_.stream,
      .viewer = config_.id,
      .sequence_base = link.sequence_base,
      .round_trip = link.round_trip,
      .kbps = kbps_,
      .source_now =
          hears_feeder && !feeder->seat.notice.starved ? feeder->seat.source_now(now) : SourceTime{},
      .home_site = home_site_,
      .pass = pass_,
      .waits = waits,
      .padded =
          waits && (link.carrier == Carrier::kWebTransport ? !link.is_probed : carriers_.is_sounding(link)),
      .has_seat = has_seat,
      .stalled = need_ == Need::kFrames || !(waits || by_choice || need_ == Need::kMove),
      .by_choice = by_choice,
      .borrows = need_ != Need::kMove && hears_feeder && !feeder->seat.notice.starved &&
                 now - feeder->heard_at < Link::kStall,
      .is_queued_elsewhere =
          link.id != queue_ && set_.any([&](const Link& each) { return is_queued_at(now, each); }),
      .was_refused = refusals_.answer().has_value(),
      .longest_batch = static_cast<std::uint8_t>(config_.takes_long_batches ? kLongBurst : kShortBurst),
      .is_patient = need_ == Need::kFrames && feeder != nullptr && feeder->seat.notice.patience > Duration{},
      .audience = hears_feeder && !feeder->seat.notice.starved ? wire::Audience{} : audience_,
      .report = next_report(now, link)};
  host_.send(link.id, wire::write(hello).view());
  // Repeats thin out, since some 22 unanswered messages shut a browser's congestion window. Thousands may be
  // waiting at a full relay, and must not ask faster when it slows down.
  link.unanswered_since = std::min(link.unanswered_since, now);
  const Duration unanswered = now - (waits ? link.unanswered_since : link.since);
  const Duration ping = counter_.needs(link) ? wire::kIdleReport : link.round_trip + Link::kStall;
  const Duration least = refusals_.answer() ? Link::kSilence : waits ? ping : 30ms;
  const Duration longest = unanswered > Link::kPatience ? Link::kSilence : Link::kSilence / 2;
  const bool is_urgent = !waits || (set_.is_sounding_spares(now) && playout_.counts().displayed > 0 &&
                                    link.replied_at < feeder->heard_at + Link::kStall);
  const bool is_first = is_urgent && !refusals_.answer() && unanswered == Duration{};
  link.next_hello_at = now + (is_first ? 8ms : std::max(least, std::min(unanswered / 4, longest)));
  link.pings.on_hello(now, hello.report.number, waits);
  alarm_.set(link.next_hello_at);
}

wire::ViewerReport Links::next_report(Instant now, const Link& link) {
  wire::ViewerReport report{.number = ++reports_,
                            .settled = set_.feeder() == nullptr || set_.is_at_feeder(link),
                            .wants_offers = !spares_.is_full()};
  counter_.describe(link, report);
  playout_.describe(report);
  report.time_left = playout_.absence().time_left(now);
  report.least_term = playout_.least_term(now, link.seat.notice.epoch, link.seat.source_now(now));
  report.least_term_epoch = wire::epoch_tag(link.seat.notice.epoch);
  const Instant pays_from = key_pays_from(link);
  report.holds_key = now < pays_from;
  if (report.asks_for_key && key_began_at_ >= pays_from &&
      begun_key_.tag.epoch == wire::epoch_tag(report.confirmed.epoch)) {
    report.begun_key = begun_key_.tag.id;
    report.key_blocks = begun_key_.whole_blocks;
  }
  return report;
}

}  // namespace holdfast::inline core
