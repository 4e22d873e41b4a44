#include "core/relay/admission/admission.h"

#include <cmath>
#include <utility>

#include "core/base/saturating.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kRetryAfter = 3s;
constexpr std::size_t kOffers = 3;
// The fleet's sums are up to this many reviews old.
constexpr std::size_t kReviewsToTheRootAndBack = 6;
// Capacity leaves more slack than this, so a figure that wavers moves nobody.
constexpr double kToleratedExcess = 1.1;
constexpr double kBytesPerMbit = 1e6 / 8;

}  // namespace

Admission::Admission(const RelayConfig& config, const Stream& stream, Directory& directory)
    : config_(config),
      stream_(stream),
      directory_(directory),
      passes_(config),
      account_(config.ledger),
      link_(config.link_gauge ? config.link_gauge : std::make_shared<LinkGauge>(config.egress_mbps)),
      recent_free_seats_(kReviewsToTheRootAndBack) {}

std::optional<wire::Refusal> Admission::judge(Instant now, const wire::Hello& hello, SeatPass pass,
                                              std::size_t seated) {
  if (hello.stream != config_.stream) return wire::Refusal{RefusalReason::kUnknownStream, kRetryAfter};
  reservations_.on_viewer_heard(now);
  const auto whole_host = account_.lock();
  const bool is_watcher = pass != SeatPass{};
  const bool is_owed_to_others = has_seat_elsewhere(hello) && are_all_owed(seated);
  if (is_owed_to_others && hello.borrows) return wire::Refusal{RefusalReason::kUnavailable};
  Room its_room = room(seated);
  if (is_watcher)
    its_room.free_here = minus_or_zero(its_room.free_here, reservations_.closed_to(pass.holder));
  const Decision decision = decide(its_room, is_watcher && !hello.by_choice && !is_owed_to_others);
  if (decision != Decision::kAdmit && hello.by_choice) return wire::Refusal{RefusalReason::kUnavailable};
  // Before it has heard of any encoder, it cannot know that the others are full too.
  if (decision != Decision::kAdmit && stream_.stream_status.fleet.relays == 0)
    return wire::Refusal{capacity().limit, kRetryAfter, directory_.pick_blindly(kOffers, config_.id)};
  if (decision == Decision::kRefuse) return wire::Refusal{capacity().limit, kRetryAfter};
  if (decision == Decision::kRedirect)
    return wire::Refusal{capacity().limit, kRetryAfter, offers_past(is_watcher ? 0 : its_room.held_in_fleet)};
  if (!is_watcher && (must_newcomers_wait(now) || seated >= cpu_.seats_for_now))
    return wire::Refusal{RefusalReason::kUnavailable, kRetryAfter};
  open_seats_ = minus_or_zero(open_seats_, 1);
  if (has_seat_elsewhere(hello) && is_watcher) {
    reservations_.remove(pass.holder);
  } else {
    reservations_.on_admitted(now, pass.holder, is_watcher);
  }
  post(seated + 1);
  return std::nullopt;
}

bool Admission::must_newcomers_wait(Instant now) const {
  if (reservations_.is_counting_returns(now)) return true;
  // Out of touch with the fleet, it gives away only the seats that it knew were owed to nobody.
  const bool stood_still = now - reviewed_at_ > kCutOffAfter;
  return (reservations_.is_blind() || stood_still) && open_seats_ == 0;
}

void Admission::review(Instant now, std::size_t seated, std::size_t lossy, std::size_t children) {
  lossy_ = lossy;
  children_ = children;
  if (seated > 0) reservations_.on_viewer_heard(now);
  reservations_.review(now, stream_.is_cut_off(now) ? nullptr : &stream_.stream_status);
  recent_free_seats_.push_back(free_seats(seated));
  reviewed_at_ = now;
  if (const Room here = room(seated); !reservations_.is_blind())
    open_seats_ = minus_or_zero(here.free_here, here.held_here);
  const auto whole_host = account_.lock();
  post(seated);
}

// Of the free seats, those that other lectures have booked. Its own class may take them up to its own
// booking.
std::uint32_t Admission::booked_by_others(std::size_t seated) const {
  const std::uint32_t unbooked = capacity_with(children_, Ledger::Rank::kBooked).seats;
  return minus_or_zero(free_seats(seated), minus_or_zero(std::max(unbooked, config_.booked_seats), seated));
}

void Admission::post(std::size_t seated) {
  account_.post({.seat = {.seats = 1,
                          .bytes_per_s = std::llround(stream_cap_mbps() * kSeatToCap * kBytesPerMbit),
                          .cpu = Ledger::Claim::kWholeCpu / std::max(cpu_.seats, 1U)},
                 .trunks = static_cast<std::uint32_t>(children_),
                 .seated = static_cast<std::uint32_t>(seated),
                 .owed = std::min(room(seated).held_here - booked_by_others(seated), free_seats(seated)),
                 .booked = closed_ ? 0 : config_.booked_seats});
}

// Until the root has told it, it is taken to be the default.
double Admission::stream_cap_mbps() const {
  const std::uint32_t kbps = stream_.stream_status.max_kbps;
  return kbps == 0 ? kDefaultMaxMbps : kbps / 1000.0;
}

double Admission::mbps_for_children(std::size_t seated) const {
  const double each = stream_cap_mbps() * kSeatToCap;
  const auto others = static_cast<double>(account_.others(Ledger::Rank::kTaken).bytes_per_s) / kBytesPerMbit;
  return std::max(config_.egress_mbps - others - each * static_cast<double>(seated),
                  each * static_cast<double>(std::max<std::size_t>(children_, 1)));
}

// The host's limits, less what its other lectures claim.
Capacity Admission::capacity_with(std::size_t children, Ledger::Rank yields_to) const {
  const Ledger::Claim others = account_.others(yields_to);
  const std::uint32_t most = std::min(minus_or_zero(config_.max_viewers, others.seats), config_.most_seats);
  const double cpu_left = std::max(1 - static_cast<double>(others.cpu) / Ledger::Claim::kWholeCpu, 0.0);
  const double link_mbps = slow_link_mbps().value_or(config_.egress_mbps);
  return capacity_of({.max_viewers = closed_ ? 0 : most,
                      .cpu_seats = static_cast<std::uint32_t>(cpu_.seats * cpu_left),
                      .egress_mbps = link_mbps - static_cast<double>(others.bytes_per_s) / kBytesPerMbit,
                      .stream_cap_mbps = stream_cap_mbps(),
                      .children = children});
}

std::uint32_t Admission::free_seats(std::size_t seated) const {
  const bool is_overloaded = deepest_level() < kDeepestLevel || link_->was_full_lately(reviewed_at_);
  return is_overloaded ? 0 : minus_or_zero(capacity_with(children_, Ledger::Rank::kOwed).seats, seated);
}

bool Admission::has_room_for_child(std::size_t seated) const {
  const Capacity then = capacity_with(children_ + 1);
  return !closed_ && (then.limit != RefusalReason::kEgress || then.seats >= std::max<std::size_t>(seated, 1));
}

std::uint32_t Admission::surplus(std::size_t seated) const {
  const std::uint32_t seats = capacity().seats;
  const double tolerated = seats * (deepest_level() < kDeepestLevel ? 1 : kToleratedExcess);
  return static_cast<double>(seated) > tolerated ? minus_or_zero(seated, seats) : 0;
}

std::size_t Admission::to_move(std::size_t seated) const {
  return closed_ || stream_.stream_status.fleet.free_seats > 0 ? surplus(seated) : 0;
}

// The fleet's sums are a moment old, so a relay's share of what is owed follows the most seats that it has
// had free since then. Newcomers could otherwise take them all before the next count.
double Admission::share_of(std::uint64_t owed, std::size_t seated) const {
  std::uint32_t most = free_seats(seated);
  for (const std::uint32_t free_then : recent_free_seats_) most = std::max(most, free_then);
  const double whole = std::max({stream_.stream_status.fleet.free_seats, most, 1U});
  return static_cast<double>(owed * most) / whole;
}

// Every relay that returns misses the same viewers. It holds seats for them all unless the fleet has twice as
// many free.
std::uint32_t Admission::awaited(std::size_t seated) const {
  const std::uint32_t missing = reservations_.missing(stream_.stream_status.fleet, seated);
  const auto share = static_cast<std::uint32_t>(std::ceil(share_of(std::uint64_t{2} * missing, seated)));
  return std::min({missing, share, free_seats(seated)});
}

// From newcomers only. Losses waver, and one who was watching must find the seat that it had.
std::uint32_t Admission::kept_empty(std::size_t seated) const {
  const Capacity with_losses = capacity_with(children_ + lossy_ / kLossyViewersPerEmptySeat);
  return std::min(capacity().seats - with_losses.seats, free_seats(seated));
}

// If enough relays are listed, the first hold a seat each. Otherwise all round their shares up but the first.
// That still leaves enough, and it has a seat for a newcomer whenever the fleet has.
std::uint32_t Admission::held_for(std::uint32_t owed, std::size_t seated) const {
  const std::vector<RelayId>& listed = stream_.stream_status.fleet.first_with_room;
  const auto before = std::ranges::count_if(listed, [&](RelayId id) { return id < config_.id; });
  if (owed <= listed.size()) return std::cmp_less(before, owed) ? 1 : 0;
  const double share = share_of(owed, seated);
  const bool is_first = listed.size() > 1 && listed.front() == config_.id;
  return static_cast<std::uint32_t>(is_first ? std::floor(share) : std::ceil(share));
}

// For one who may take none of the seats that are `owed`. When few others are free, only the first relay with
// room is sure to have one of them.
std::vector<wire::Offer> Admission::offers_past(std::uint32_t owed) {
  const Load& fleet = stream_.stream_status.fleet;
  if (owed <= fleet.first_with_room.size() || fleet.first_with_room.empty() ||
      fleet.free_seats >= owed + fleet.relays)
    return directory_.pick(kOffers, config_.id);
  std::vector<wire::Offer> offers = directory_.pick(SIZE_MAX, config_.id);
  std::ranges::stable_partition(
      offers, [&](const wire::Offer& each) { return each.relay == fleet.first_with_room.front(); });
  offers.resize(std::min(offers.size(), kOffers));
  return offers;
}

// It has free seats, and holds them all for viewers who have none.
bool Admission::are_all_owed(std::size_t seated) const {
  const std::uint32_t owed = std::max(stream_.stream_status.fleet.seatless, reservations_.seatless());
  return free_seats(seated) > 0 && free_seats(seated) <= held_for(owed, seated);
}

Room Admission::room(std::size_t seated) const {
  const Load& fleet = stream_.stream_status.fleet;
  // Alone, it knows better than the root.
  const bool is_alone = fleet.relays <= 1;
  const std::uint32_t owed =
      std::max(is_alone ? 0 : fleet.displaced, reservations_.named() + kept_empty(seated));
  // No other relay holds a seat for a claim that it has not heard of.
  const std::uint32_t share = held_for(owed, seated);
  const std::uint32_t with_new = std::min(share + reservations_.just_left(), reservations_.named());
  return {.free_here = free_seats(seated),
          .held_here =
              std::max({share, with_new, awaited(seated), kept_empty(seated)}) + booked_by_others(seated),
          .free_in_fleet = fleet.free_seats + fleet.lent,
          .held_in_fleet = owed};
}

Load Admission::load(Instant /*now*/, std::size_t seated) const {
  const RefusalReason limit = capacity().limit;
  return {
      .relays = 1,
      .free_seats = offered_seats(seated),
      .displaced = std::max(reservations_.named(), awaited(seated)) + surplus(seated) + kept_empty(seated),
      .seatless = reservations_.seatless(),
      .refusals = refusals_,
      .egress_bound = limit == RefusalReason::kEgress ? 1U : 0U,
      .cpu_bound = limit == RefusalReason::kCpu ? 1U : 0U,
      .overloaded = deepest_level() < kDeepestLevel ? 1U : 0U,
      .first_with_room = offered_seats(seated) > 0 ? std::vector{config_.id} : std::vector<RelayId>{},
      .claims = reservations_.marks()};
}

}  // namespace holdfast::inline core
