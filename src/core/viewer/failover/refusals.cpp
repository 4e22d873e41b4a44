#include "core/viewer/failover/refusals.h"

#include <ranges>
#include <utility>

#include "core/wire/viewer_timing.h"

namespace holdfast::inline core {
namespace {

using State = Link::State;

// For a seat or a key to bring a picture.
constexpr Duration kChanceOfASeat = 2s;
// Within 10 s a viewer is promised a live picture or a refusal.
constexpr Duration kLongestSearch = 5s;
// When a whole site moves, offers go stale at once, so one who was watching follows them for this long.
constexpr Duration kLongestRedirectChain = 3s;
constexpr std::uint32_t kFewSeats = 8;

bool is_lack_of_room(RefusalReason reason) {
  return reason == RefusalReason::kSeats || reason == RefusalReason::kEgress || reason == RefusalReason::kCpu;
}

bool is_about_seats(RefusalReason reason) {
  return is_lack_of_room(reason) || reason == RefusalReason::kUnavailable;
}

}  // namespace

void Refusals::on_search(Instant now) {
  if (must_record_asking_) {
    contacts_.start_from_home(now);
    for (Link& link : set_.all()) link.refused_at = kLongAgo;
  }
  record_asking(now);
  redirects_ = 0;
  redirects_end_at_ = now + kLongestRedirectChain;
}

void Refusals::on_refusal(Instant now, const wire::Refusal& refusal, bool is_stalled) {
  // Offered seats may be gone before the viewer gets there, or be held for others, so a chain of redirects
  // has an end.
  const bool is_final = refusal.offers.empty() && !refusal.seats_are_lent;
  refused_at_ = now;
  full_until_ = is_final && set_.feeder() != nullptr ? now + draw_wait(refusal.retry_after) : kLongAgo;
  // It is not told that the lecture is full while it knows of a seat that it has yet to reach.
  const RefusalReason reason = refusal.offers.empty() ? refusal.reason : RefusalReason::kUnavailable;
  note_no_room(now, refusal);
  const Instant first_at = refused_ ? refused_->at : now;
  // After a hiccup, those who watch hold second seats for a moment. So a first request is made once more.
  const bool asks_again =
      !answer_ && is_lack_of_room(refusal.reason) && now < asked_at_ + Link::kRefusalMemory;
  const Instant final_at = asks_again ? now + Link::kRefusalMemory + Link::kStall : now;
  if (is_final || redirects_ > 0)
    refused_ = {reason, first_at, is_final ? final_at : redirects_end_at_, refusal.retry_after};
  if (is_final) return;
  // Relays with a last seat or two may go on offering each other, so a second try goes where there is room.
  // So does the first in a stall, since the relay's other viewers are after the same seats.
  std::vector<wire::Offer> offers = refusal.offers;
  if (redirects_ > 0 || is_stalled) {
    std::ranges::stable_sort(offers, std::greater{},
                             [](const wire::Offer& offer) { return std::min(offer.free_seats, kFewSeats); });
  }
  for (const wire::Offer& offer : std::views::reverse(offers)) {
    const std::string contact = contacts_.with_pins(offer.contact);
    offer.free_seats > 0 ? contacts_.put_first(now, contact, offer.location.site)
                         : contacts_.add(now, contact, offer.location.site);
  }
  if (redirects_++ > 0 || is_stalled) return;
  redirects_end_at_ = now + Link::kPatience;
  // The fleet was full a moment ago, and this offer is newer.
  if (refused_ && is_about_seats(refused_->reason))
    refused_ = {reason, first_at, redirects_end_at_, refusal.retry_after};
}

// A relay that fails again and again ends each search with a few old pictures, and those are no answer.
void Refusals::note_no_room(Instant now, const wire::Refusal& refusal) {
  const Link* feeder = set_.feeder();
  const auto is_elsewhere = [&](const wire::Offer& offer) {
    return !is_same_relay(offer.contact, feeder->contact);
  };
  // While its relay answers, the fault may be its own link's, and it is let in where it is sent.
  const bool is_sent_on =
      feeder != nullptr && feeder->answers(now) && std::ranges::any_of(refusal.offers, is_elsewhere);
  if (answer_ || is_sent_on) return;
  if (no_room_since_ < std::max(playout_.counts().live_at, now - 2 * kLongestSearch)) no_room_since_ = now;
  if (now < no_room_since_ + kLongestSearch) return;
  no_room_since_ = stranded_at_ = now;
}

void Refusals::on_no_key(Instant now, Link& link) {
  if (no_key_since_ <= std::max(playout_.last_displayed_at(), retry_at_)) no_key_since_ = now;
  Instant final_at = no_key_since_ + Link::kPatience;
  // A request that is under way by then is still waited for.
  const Instant due_at = asked_at_ + kAnswerDue - Link::kSilence - Link::kStall;
  if (playout_.last_displayed_at() < asked_at_ && no_key_since_ < due_at + Link::kSilence) final_at = due_at;
  refused_ = {RefusalReason::kNoKey, no_key_since_, final_at, 3s};
  // It asks once more at the last moment, so that the reason is still true when it is given.
  const Instant last_call_at = final_at - Link::kStall / 2;
  link.refused_at = now < last_call_at ? std::min(now, last_call_at - Link::kRefusalMemory) : now;
}

// Only once in each freeze, since a background tab oversleeps every timer.
void Refusals::on_woken(Instant now, Instant slept_from) {
  if (playout_.counts().displayed > 0 && woken_at_ <= playout_.last_displayed_at() &&
      now - slept_from > Link::kPatience)
    woken_at_ = now;
}

void Refusals::on_seated(Instant now) {
  refused_.reset();
  answer_.reset();
  record_asking(now);
  retry_at_ = kLongAgo;
}

// A viewer that was watching takes a refusal as its answer only when it has long been frozen. It goes on
// asking the relay that had it, which gives the seat back if it wakes.
void Refusals::hold(Instant now) {
  // The old pictures of a relay that fails again and again put its answer off only for so long.
  const Instant shown_at = std::min(playout_.last_displayed_at(),
                                    is_stranded() ? playout_.counts().live_at + kLongestSearch : kNever);
  const Instant frozen_since = std::max(shown_at, fed_unseen_at_);
  Instant final_at = std::max(refused_->final_at, frozen_since + wire::kAlwaysReplayed);
  // Its own relay may still have its seat, and it could not dial that one while it slept.
  final_at = std::max(final_at, woken_at_ + kChanceOfASeat);
  const Link* feeder = set_.feeder();
  // A seat is not worth waiting on if it has long brought no first picture, and its relay is silent again.
  if (feeder != nullptr && (has_watched() || !is_stranded() || feeder->answers(now))) {
    // It has a seat at a relay that is well, so the others' lack of room is not what it is waiting for.
    // One that has long had the stream only for moments is not well.
    const bool flickers = is_stranded() && now - unsound_at_ < Link::kRefusalMemory;
    if (is_about_seats(refused_->reason) && has_sound_feeder() && !flickers) {
      if (feeder->answers(now)) {
        refused_.reset();
        return;
      }
      // A jam on its own link silences every relay, and the seat is then still its own. It gives that up only
      // if another relay was quick to answer while this one had long been silent.
      if (witnessed_at_ < served_at_ + Link::kPatience) return;
    }
    const Instant served_at = std::max(feeder->since, feeder->seat.finished_key_at);
    final_at = std::max({final_at, served_at + kChanceOfASeat, refused_->at + 2 * Link::kSilence});
  }
  // Later requests are not waited for, since a chain of redirects always has one under way.
  const auto may_yet_welcome = [&](const Link& link) {
    const bool has_long_been_silent = link.unanswered_since < link.since - Link::kPatience;
    return link.state == State::kAsking && link.since <= final_at && !has_long_been_silent &&
           !alarm_.reached(now, link.since + link.round_trip + Link::kSilence);
  };
  if (!alarm_.reached(now, final_at) || set_.any(may_yet_welcome)) return;
  while (set_.feeder() != nullptr) {
    if (has_watched()) {
      set_.ask(now, *set_.feeder());
    } else {
      set_.leave(*set_.feeder());
    }
  }
  retry_at_ = now + draw_wait(refused_->advised_wait);
  must_record_asking_ = true;
  no_room_since_ = kLongAgo;
  answer_ = std::exchange(refused_, std::nullopt)->reason;
  // The others' lack of room does not matter to one whose seat is being kept.
  if (is_about_seats(*answer_) &&
      set_.any([&](const Link& link) { return link.holds_seat && link.answers(now); }))
    answer_ = RefusalReason::kNoKey;
  recorder_.record({.kind = EventKind::kRefused, .viewer = config_.id, .count = raw(*answer_)});
}

Duration Refusals::draw_wait(Duration advised) {
  const bool takes_advice = config_.retry_max == Duration{};
  const Duration least = takes_advice ? std::clamp<Duration>(advised * 2 / 3, 1s, 60s) : config_.retry_min;
  const Duration most = takes_advice ? 2 * least : config_.retry_max;
  return least + from_seconds(to_seconds(most - least) * random_.unit());
}

// One that only asks the viewer to leave has the stream to give it.
bool Refusals::has_sound_feeder() const {
  const Link* feeder = set_.feeder();
  return feeder != nullptr && !feeder->seat.notice.starved &&
         (!feeder->seat.notice.cut_off || !feeder->is_giving_up());
}

void Refusals::watch_feeder(Instant now) {
  const std::uint64_t verified = playout_.counts().verified;
  if (std::exchange(verified_, verified) != verified && !playout_.is_visible()) fed_unseen_at_ = now;
  if (set_.feeder() == nullptr) return;
  if (!has_sound_feeder()) unsound_at_ = now;
  const Instant answered_at = set_.feeder()->seat.arrivals.answered_at();
  if (std::exchange(answered_at_, answered_at) != answered_at)
    served_at_ = std::min(now, set_.feeder()->heard_at);
}

void Refusals::record_asking(Instant now) {
  if (!std::exchange(must_record_asking_, false)) return;
  asked_at_ = now;
  recorder_.record({.kind = EventKind::kAsked, .viewer = config_.id});
}

}  // namespace holdfast::inline core
