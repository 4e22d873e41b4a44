#include "core/relay/admission/reservations.h"

#include <algorithm>
#include <utility>

#include "core/base/saturating.h"
#include "core/fleet/holdings.h"
#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

// Long enough to dial again, or for several hellos of a viewer that waits to be lost.
constexpr Duration kReservationLife = 5s;
// A course page may be slow to reach its player. A closed tab says the same goodbye, so the rest of this time
// is kept only from newcomers.
constexpr Duration kReloadLife = 15s;
constexpr std::size_t kMaxReservations = 32'768;
constexpr Duration kDeafAfter = 1s;
// The longest silence of a newcomer who has been refused.
constexpr Duration kAsksAgainWithin = 5s;
// With a hub on the way, and a report or two lost.
constexpr Duration kToTheRootAndBack = 1s;
constexpr Duration kFirstMoments = 2s;
// One that has lost all its relays may have to find another by WebSocket, which a browser can put off for 5
// s.
constexpr Duration kSearchLife = 8s;
constexpr Duration kSeatsSilentAfter = 300ms;

std::uint32_t viewers_of(const Load& fleet) {
  return minus_or_zero(fleet.members + fleet.guests, fleet.lent);
}

}  // namespace

void Reservations::add(ViewerId holder, Reservation reservation) {
  in_earshot_since_ = kNever;
  if (named_.size() < kMaxReservations || named_.contains(holder)) named_[holder] = reservation;
}

void Reservations::on_waiting(Instant now, ViewerId holder, ConnectionId connection, bool has_seat,
                              bool is_queued_elsewhere) {
  add(holder, {.renewed_at = now,
               .life = kReservationLife,
               .connection = connection,
               .is_seatless = !has_seat,
               .is_queued_elsewhere = is_queued_elsewhere});
}

void Reservations::on_hung_up(ViewerId holder, ConnectionId connection) {
  const auto reservation = named_.find(holder);
  if (reservation != named_.end() && reservation->second.connection == connection) named_.erase(reservation);
}

void Reservations::on_vanished(Instant now, ViewerId holder, Duration used) {
  add(holder, {now, std::min(used, kReservationLife)});
  ++just_left_;
}

void Reservations::on_reloading(Instant now, ViewerId holder, Duration used) {
  add(holder, {.renewed_at = now, .life = std::min(used, kReloadLife), .is_reloading = true});
  ++reloading_;
  ++just_left_;
}

std::uint32_t Reservations::closed_to(ViewerId holder) const {
  const auto own = named_.find(holder);
  return own != named_.end() && own->second.is_reloading ? 0 : reloading_;
}

void Reservations::on_told_of_audience(wire::Audience audience) {
  if (audience.epoch != wire::epoch_tag(epoch_) && audience.viewers > told_.viewers && heeds_viewers_) {
    told_ = audience;
    expected_ = std::max(expected_, told_.viewers);
  }
}

void Reservations::on_admitted(Instant now, ViewerId holder, bool was_watching) {
  in_earshot_since_ = kNever;
  if (was_watching) {
    remove(holder);
  } else {
    ++newcomers_admitted_;
    newest_newcomers_.push_back(now);
  }
}

// The silences between a newcomer's hellos were no fault, once the missing have had as long to be heard.
void Reservations::on_viewer_heard(Instant now) {
  const bool goes_on = now < std::exchange(heard_at_, now) + kAsksAgainWithin;
  in_earshot_since_ = goes_on ? std::min(in_earshot_since_, now) : now;
  if (now - in_earshot_since_ > kReservationLife) deaf_at_ = std::min(deaf_at_, in_earshot_since_);
}

void Reservations::review(Instant now, const wire::StreamStatus* stream_status) {
  if (!started_at_) started_at_ = heard_at_ = informed_at_ = now;
  watch_fleet(now, stream_status);

  // While it hears no viewer at all the fault may be its own, and reservations do not age. But where others
  // turn viewers away, those that it misses could wait there, and hold their seats by name.
  if (stream_status != nullptr &&
      std::exchange(refusals_, stream_status->fleet.refusals) < stream_status->fleet.refusals)
    heard_at_ = now;
  if (now - heard_at_ > kDeafAfter && now - heard_at_ < kLongestFault) deaf_at_ = now;
  // Silence is no sign of a fault if everyone has said goodbye.
  const bool have_all_left =
      std::ranges::all_of(named_, [](const auto& each) { return each.second.is_reloading; });
  const auto has_lapsed = [&](const Reservation& reservation) {
    const bool may_be_unheard = !(reservation.is_reloading && have_all_left) &&
                                now - deaf_at_ <= std::min(reservation.life, kReservationLife);
    // Silence may follow silence.
    return now - reservation.renewed_at > reservation.life + (may_be_unheard ? kLongestFault : Duration{});
  };
  boost::unordered::erase_if(named_, [&](const auto& reservation) { return has_lapsed(reservation.second); });
  seatless_ = static_cast<std::uint32_t>(
      std::ranges::count_if(named_, [](const auto& each) { return each.second.is_seatless; }));
  reloading_ = static_cast<std::uint32_t>(std::ranges::count_if(named_, [&](const auto& each) {
    return each.second.is_reloading && now - each.second.renewed_at < kReservationLife;
  }));
  just_left_ = static_cast<std::uint32_t>(std::ranges::count_if(named_, [&](const auto& each) {
    return !each.second.connection && now - each.second.renewed_at < kToTheRootAndBack;
  }));
  for (std::deque<Instant>* news : {&newest_newcomers_, &newest_releases_}) {
    while (!news->empty() && now - news->front() > 2 * kSeatsSilentAfter) news->pop_front();
  }
  if (stream_status == nullptr) return;
  watch_seats(now, stream_status->fleet);
  if (has_lapsed({expected_since_, kSearchLife})) expected_ = 0;
  if (expected_ == 0 && stream_status->fleet.missing == 0)
    newcomers_admitted_ = static_cast<std::uint32_t>(newest_newcomers_.size());
}

// A relay that is cut off from its students is not missed by the fleet, and those of them whose own link is
// down cannot claim a seat. So it counts them as missing itself, until they show up elsewhere.
void Reservations::watch_seats(Instant now, const Load& fleet) {
  are_seats_silent_ = answered_at_ < now - kSeatsSilentAfter;
  if (answered_at_ > now - kSeatsSilentAfter / 2)
    audience_ = minus_or_zero(viewers_of(fleet), expected_ > 0 || fleet.missing > 0 ? fleet.newcomers : 0);
}

void Reservations::watch_fleet(Instant now, const wire::StreamStatus* stream_status) {
  if (stream_status == nullptr) {
    is_blind_ = now - informed_at_ < kLongestFault;
    back_since_ = kNever;
    newcomers_admitted_ = 0;
    return;
  }
  informed_at_ = now;
  back_since_ = std::min(back_since_, now);
  const bool is_gathering = now - back_since_ < kFleetGathers;
  const bool has_lost_relay =
      std::exchange(relays_, stream_status->fleet.relays) > stream_status->fleet.relays;
  epoch_ = stream_status->run.epoch;
  if (told_.epoch == wire::epoch_tag(epoch_)) told_ = {};
  // Viewers are heeded once, and only by a new fleet, so that one that lies can hold seats for no longer.
  const bool is_told =
      std::exchange(heeds_viewers_, heeds_viewers_ && told_.viewers == 0) && told_.viewers > 0;
  if (std::max(now - *started_at_, stream_status->source_now) > kLongestFault) heeds_viewers_ = false;
  if (is_gathering || has_lost_relay || is_told) {
    expected_ = std::max(stream_status->recent_audience, told_.viewers);
    expected_since_ = now;
  } else if (expected_ == 0) {
    told_ = {};
  }
  const bool is_empty_house =
      expected_ == 0 && std::max(now - *started_at_, stream_status->source_now) < kFirstMoments;
  is_blind_ = is_gathering && !is_empty_house && (is_blind_ || back_since_ == now);
}

void Reservations::add_load(Load& load) const {
  for (const auto& [holder, reservation] : named_) {
    if (reservation.is_queued_elsewhere) continue;
    ++load.displaced;
    if (reservation.is_seatless) ++load.seatless;
    load.claims.push_back(static_cast<std::uint32_t>(raw(holder) ^ raw(holder) >> 32));
  }
  keep_lowest(load.claims);
  load.newcomers = newcomers_admitted_;
}

// The fleet's count is a moment old, and so may lack those that are seated here, and have some that have
// left.
std::uint32_t Reservations::missing(const Load& fleet, std::size_t seated) const {
  const std::uint32_t counted = minus_or_zero(viewers_of(fleet), newest_releases_.size());
  const std::uint32_t stayed =
      minus_or_zero(std::max<std::size_t>(counted, seated), std::max(fleet.newcomers, newcomers_admitted_));
  if (!are_seats_silent_) return minus_or_zero(expected_, stayed);
  return minus_or_zero(std::max(expected_, audience_), minus_or_zero(stayed, seated));
}

}  // namespace holdfast::inline core
