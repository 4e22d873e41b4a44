#include "core/relay/admission/admission.h"

#include <cmath>
#include <ranges>
#include <utility>

#include "core/base/saturating.h"
#include "core/fleet/placement.h"
#include "core/relay/admission/policy.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kRetryAfter = 3s;
// Of the last review's refusals, in the running figure.
constexpr double kNewsWeight = 0.1;
// A figure for the CPU that dips for less than this moves nobody, unless frames are already left out.
constexpr Duration kToleratedDip = 1s;
constexpr double kTooBusyToLend = 0.95;
constexpr double kMostOverfilled = 1.15;
constexpr double kUnusedAtCap = 0.1;  // of a seat, by an audience on mixed links
constexpr Duration kJam = 60ms;
constexpr std::ptrdiff_t kWitnessesOfAJam = 3;
constexpr Duration kJamMemory = 5s;
// A viewer that has reached no other relay asks again after 750 ms, and gives up at the next time.
constexpr Duration kRedirectTakes = 650ms;
constexpr std::size_t kMostSentOn = 32'768;
constexpr double kBytesPerMbit = 1e6 / 8;
// Losses waver. So up to this many seats for each viewer are kept only from newcomers.
constexpr double kWaveringLossySeats = 0.125;
// Of a dense lecture's seat, what its frames and sound take at most. The rest is for keys.
constexpr double kSeatInUse = 0.9;
// Behind others' keys, a joiner's may wait for this long.
constexpr Duration kLongestKeyLine = 800ms;

Signposts::Seats seats_open_to(bool is_watcher) {
  return is_watcher ? &wire::MapRow::free_seats : &wire::MapRow::open_seats;
}

}  // namespace

Admission::Admission(const RelayConfig& config, const Stream& stream, const FleetMap& map)
    : config_(config),
      stream_(stream),
      map_(map),
      random_(Random(config.seed).fork(4)),
      signposts_(map, config.id, random_.fork(1)),
      account_(config.ledger),
      link_(config.link_gauge ? config.link_gauge : std::make_shared<LinkGauge>(config.egress_mbps)) {}

std::optional<wire::Refusal> Admission::judge(Instant now, const wire::Hello& hello, SeatPass pass,
                                              std::size_t seated) {
  if (hello.stream != config_.stream) return wire::Refusal{RefusalReason::kUnknownStream, kRetryAfter};
  reservations_.on_viewer_heard(now);
  const auto whole_host = account_.lock();
  const bool is_watcher = pass != SeatPass{};
  if (would_be_as_late(hello)) return wire::Refusal{RefusalReason::kUnavailable, kRetryAfter};
  const bool is_owed_to_others = has_seat_elsewhere(hello) && are_all_owed(seated);
  if (is_owed_to_others && hello.borrows) return wire::Refusal{RefusalReason::kUnavailable};
  const bool is_owed = is_watcher && !hello.by_choice && !is_owed_to_others;
  const std::uint32_t closed = is_watcher ? reservations_.closed_to(pass.holder) : 0;
  const bool is_lost = is_watcher && has_lost_relay(hello);
  const bool is_rescued = is_lost && can_overfill(seated);
  const bool is_moved = is_watcher && is_sent_on(hello, stream_.stream_status.fleet);
  if ((is_moved || !is_watcher) && leaves_keys_no_room(seated, is_watcher))
    return turn_away(now, hello, is_watcher);
  if (is_rescued && seated >= capacity().seats) overfilled_at_ = now;
  // What other lectures hold for their lost viewers is a guess, and a moment old. This one is here.
  const bool is_here_for_it = is_owed && hello.stalled && !hello.borrows;
  const std::uint32_t free = free_seats(seated, is_here_for_it ? Ledger::Rank::kKept : Ledger::Rank::kOwed);
  if (!is_rescued && free <= closed + (is_owed ? 0 : held_seats(seated)) &&
      !may_try_link(now, hello, is_watcher, seated) && !is_last_resort(now, hello, is_watcher, seated))
    return hello.by_choice ? wire::Refusal{RefusalReason::kUnavailable} : turn_away(now, hello, is_watcher);
  if (!is_watcher && (must_newcomers_wait(now) || is_rush_ahead_of_gauge(seated)))
    return wire::Refusal{RefusalReason::kUnavailable, kRetryAfter};
  if (!is_watcher && !has_time_for_key(now, hello, seated)) return turn_away(now, hello, is_watcher);
  if (!has_seat_elsewhere(hello)) ++key_queue_.keys;
  open_seats_ = minus_or_zero(open_seats_, 1);
  if (has_seat_elsewhere(hello) && is_watcher) {
    reservations_.remove(pass.holder);
  } else {
    reservations_.on_admitted(now, pass.holder, is_watcher);
  }
  if (is_lost || is_moved) ++key_queue_.owed;
  booked_.on_admitted(now);
  post(seated + 1);
  return std::nullopt;
}

// A seat reserves a quarter more than the cap. So one whose relay has gone is fed first, and moved later to a
// seat that is free elsewhere.
bool Admission::can_overfill(std::size_t seated) const {
  const std::size_t all = seated_on_host(seated);
  const Capacity host = host_capacity(seated);
  return !closed_ && !account_.lending().has_dense_lecture() && host.limit == RefusalReason::kEgress &&
         !slow_link_mbps() && deepest_level() == kDeepestLevel &&
         all < std::min<std::size_t>(config_.max_viewers, cpu().seats) && seated < config_.most_seats &&
         static_cast<double>(all) < kMostOverfilled * host.seats &&
         seated < capacity().seats + seats_elsewhere(&wire::MapRow::free_seats);
}

std::optional<KeyRoom> Admission::key_room(std::size_t seated) const {
  const Capacity host = host_capacity(seated);
  const SharedFrame& key = stream_.cache.newest_key();
  if (closed_ || !key || host.limit != RefusalReason::kEgress) return std::nullopt;
  return KeyRoom{
      .seated = seated_on_host(seated),
      .seats = host.seats,
      .seated_per_own = static_cast<double>(1 + seated_on_host(seated)) / static_cast<double>(1 + seated),
      .keys = key_queue_.owed,
      .movable = key_queue_.movable,
      .key_seats =
          key->bytes() / to_seconds(KeyRoom::kSending) / static_cast<double>(seat_claim().bytes_per_s),
      .unused = rate().is_dense() ? 1 - kSeatInUse : kUnusedAtCap};
}

bool Admission::has_long_key_line(std::size_t seated) const {
  const Load& fleet = stream_.stream_status.fleet;
  if (fleet.overdrawn == 0) return false;
  const std::optional<KeyRoom> room = key_room(seated);
  return room && room->spare(fleet) < 1;
}

// And another relay has more.
bool Admission::leaves_keys_no_room(std::size_t seated, bool is_watcher) const {
  if (!has_long_key_line(seated)) return false;
  if (is_watcher) return seats_elsewhere(&wire::MapRow::free_seats) > 0;
  // Were all to send a newcomer on, it would be refused.
  const wire::MapRow* own = map_.row(config_.id);
  return own != nullptr && std::ranges::any_of(map_.rows(), [&](const wire::MapRow& row) {
           return row.open_seats > own->open_seats;
         });
}

// Only the figure for its link stands in the way, and the student has nowhere else to go.
bool Admission::may_try_link(Instant now, const wire::Hello& hello, bool is_watcher, std::size_t seated) {
  if (!slow_link_mbps() || free_seats(seated) > 0 || hello.by_choice || has_seat_elsewhere(hello) ||
      seats_elsewhere(seats_open_to(is_watcher)) > 0)
    return false;
  const auto as_told = [&](Ledger::Rank rank) {
    return capacity_on(config_.egress_mbps, children_, rank).seats;
  };
  const bool has_room =
      is_watcher ? seated < as_told(Ledger::Rank::kOwed)
                 : stream_.stream_status.fleet.seatless == 0 &&
                       seated + reservations_.named() <
                           std::min(as_told(Ledger::Rank::kOwed),
                                    std::max(as_told(Ledger::Rank::kBooked), booked_.assured(now, seated)));
  // Those who had a seat when the link was found full would have kept it, had they not lost touch in that
  // jam.
  if (is_watcher && seated_on_host(seated) < link_->figure().viewers) return has_room;
  return has_room && deepest_level() == kDeepestLevel && link_->try_one_more(now, seated_on_host(seated));
}

// It drains and is not full. No other relay serves, or the viewer cannot reach the seats that it was sent to.
bool Admission::is_last_resort(Instant now, const wire::Hello& hello, bool is_watcher, std::size_t seated) {
  if (!closed_ || (hello.has_seat && !hello.stalled) || deepest_level() < kDeepestLevel) return false;
  if (!is_last_to_serve_) {
    // In a full fleet it would later take the seat of one who is here now.
    if (hello.borrows || seats_elsewhere(seats_open_to(is_watcher)) == 0) return false;
    if (sent_on_at_.size() == kMostSentOn) sent_on_at_.clear();
    if (now < sent_on_at_.try_emplace(hello.viewer, now).first->second + kRedirectTakes) return false;
  }
  const Capacity open = capacity_if_open(slow_link_mbps().value_or(config_.egress_mbps), children_,
                                         is_watcher ? Ledger::Rank::kOwed : Ledger::Rank::kBooked);
  return seated + (is_watcher ? 0 : reservations_.named()) < open.seats;
}

bool Admission::is_rush_ahead_of_gauge(std::size_t seated) const {
  const double others =
      static_cast<double>(account_.others(Ledger::Rank::kTaken).cpu) / Ledger::Claim::kWholeCpu;
  return static_cast<double>(seated) + others * cpu().seats >= cpu().seats_for_now;
}

// With no offers it says that the whole fleet is full, which only a fresh map can show.
wire::Refusal Admission::turn_away(Instant now, const wire::Hello& hello, bool is_watcher) {
  const wire::StreamStatus& stream_status = stream_.stream_status;
  const Signposts::Seats seats = seats_open_to(is_watcher);
  wire::Refusal refusal{.reason = capacity().limit, .retry_after = kRetryAfter, .audience = audience()};
  const double seekers = is_watcher ? stream_status.fleet.seatless : seekers_;
  if (hello.was_refused && seats_elsewhere(seats) > 0 && map_.is_fresh(now) &&
      random_.unit() >= chance_of_a_try(seats_elsewhere(seats), seekers))
    return refusal;
  refusal.offers = signposts_.to_room(wire::kMaxOffers - 1, seats);
  if (refusal.offers.empty() && !map_.is_fresh(now))
    refusal.offers = signposts_.blindly(wire::kMaxOffers - 1);
  refusal.seats_are_lent = !hello.was_refused && stream_status.fleet.lent > 0;
  return refusal;
}

std::uint64_t Admission::seats_elsewhere(Signposts::Seats seats) const {
  std::uint64_t sum = 0;
  for (const wire::MapRow& row : map_.rows()) sum += row.relay == config_.id ? 0 : row.*seats;
  return sum;
}

// For a viewer that has a feeder. A second feed would also delay those whose only feed this is.
bool Admission::would_be_as_late(const wire::Hello& hello) const {
  const bool is_beyond_jam =
      reviewed_at_ < jammed_at_ + kJamMemory && jammed_at_ != kLongAgo && hello.home_site != map_.here().site;
  return has_seat_elsewhere(hello) &&
         (is_beyond_jam || (cpu_.busy > kTooBusyToLend && (hello.borrows || hello.by_choice)));
}

bool Admission::must_newcomers_wait(Instant now) const {
  // Out of touch with the fleet, it gives away only the seats that it knew were owed to nobody.
  const bool stood_still = now - reviewed_at_ > kCutOffAfter;
  return (reservations_.is_blind() || stood_still) && open_seats_ == 0;
}

void Admission::measure_link(Instant now, const LinkGauge::Sample& sample) {
  if (!sample.viewer_queues.empty()) reservations_.on_seats_answered(now);
  // A queue at the parent would hold up no viewer.
  const auto is_long = [](Duration queue) { return queue > kJam; };
  if (is_long(sample.upward_queue) &&
      std::ranges::count_if(sample.viewer_queues, is_long) >= kWitnessesOfAJam)
    jammed_at_ = now;
  link_->add(now, sample, cpu_.busy, this);
}

void Admission::review(Instant now, std::size_t seated, std::size_t lossy, std::size_t children,
                       std::size_t crowded) {
  lossy_ = lossy;
  overweight_ = rate().is_dense()
                    ? minus_or_zero(lossy_seats(), static_cast<std::size_t>(kWaveringLossySeats *
                                                                            static_cast<double>(seated)))
                    : 0;
  if (!closed_) sent_on_at_.clear();
  erase_if(kept_from_line_, [&](const auto& each) { return each.second + kRetryAfter < now; });
  crowded_ = static_cast<std::uint32_t>(crowded);
  children_ = children;
  if (seated > 0) reservations_.on_viewer_heard(now);
  if (seated == 0 || stream_.is_starved(now) || stream_.stream_status.source != SourceState::kLive)
    reservations_.on_seats_answered(now);
  reservations_.review(now, stream_.is_cut_off(now) ? nullptr : &stream_.stream_status);
  const std::uint32_t refusals = stream_.stream_status.fleet.refusals;
  // The sum leaps when a relay comes back with its old count.
  const double news = std::min<double>(
      minus_or_zero(refusals, std::exchange(fleet_refusals_, refusals)) / to_seconds(kReportInterval),
      4 * seekers_ + 10);
  seekers_ = std::lerp(seekers_, news, kNewsWeight);
  reviewed_at_ = now;
  if (excess(seated) == 0) overfilled_at_ = kLongAgo;
  if (excess(seated) == 0 && crowded_ == 0) fitted_at_ = now;
  if (!stream_.is_cut_off(now))
    booked_.review(now, map_.rows(), stream_.stream_status.fleet, seated, free_seats(seated));
  if (!reservations_.is_blind()) open_seats_ = free_seats(seated) - held_seats(seated);
  const auto whole_host = account_.lock();
  post(seated);
  post_stake(now, seated);
}

// Of the free seats, those that other lectures have booked. Its own class may take them up to its own
// booking.
std::uint32_t Admission::booked_by_others(std::size_t seated) const {
  const std::uint32_t unbooked = capacity_with(children_, Ledger::Rank::kBooked).seats;
  return minus_or_zero(free_seats(seated),
                       minus_or_zero(std::max(unbooked, booked_.assured(reviewed_at_, seated)), seated));
}

Ledger::Claim Admission::seat_claim() const {
  return {.seats = 1,
          .bytes_per_s = std::llround(stream_cap_mbps() * kSeatToCap * kBytesPerMbit),
          .cpu = Ledger::Claim::kWholeCpu / std::max(cpu().seats, 1U)};
}

void Admission::post_leaving(std::size_t seated, bool awaits_turn, bool gives_way) {
  const auto seats = static_cast<std::int64_t>(seated);
  account_.post_leaving({{seats, seats * seat_claim().bytes_per_s}, awaits_turn ? 1 : 0, gives_way ? 1 : 0});
}

// It cannot know whether seats or bytes run out first at the others.
std::uint32_t Admission::seats_for_all_leaving() const {
  const Ledger::Claim all = all_leaving().seated;
  return static_cast<std::uint32_t>(std::max(all.seats, all.bytes_per_s / seat_claim().bytes_per_s));
}

std::size_t Admission::seated_on_host(std::size_t seated) const {
  return seated + account_.others(Ledger::Rank::kTaken).seats;
}

void Admission::post(std::size_t seated) {
  account_.post({.seat = seat_claim(),
                 .trunks = static_cast<std::uint32_t>(children_ + overweight_),
                 .seated = static_cast<std::uint32_t>(seated),
                 .kept = reservations_.closed_to({}),
                 .owed = owed_here(seated),
                 .booked = closed_ ? 0 : booked_.kept(),
                 .key_bytes = key_bytes()});
}

// It holds its even part of the class from the start, so that what others can borrow stays as it fills.
void Admission::post_stake(Instant now, std::size_t seated) {
  const auto seats = static_cast<double>(1 + children_ +
                                         std::max<std::size_t>(config_.booked_seats, seated + lossy_seats()));
  const auto seat_bytes = static_cast<double>(seat_claim().bytes_per_s);
  const double room =
      std::min(slow_link_mbps().value_or(config_.egress_mbps) * kBytesPerMbit, cpu().seats * seat_bytes);
  loans_.post(now, {.held = std::llround(seats * seat_bytes),
                    .lendable = std::llround(seats * rate().guaranteed_mbps * kSeatToCap * kBytesPerMbit)});
  if (!rate().is_dense()) return;
  account_.lending().set_room(deepest_level() < kDeepestLevel ? 0 : std::llround(room));
  account_.lending().hold_back_until(key_queue_.waited_at + 2 * kReportInterval);
}

void Admission::on_frame(Instant now, const CutFrame& frame) {
  const FrameHeader& header = frame.header();
  // The old frames that a relay is sent when it attaches go to hardly any viewer.
  if (!rate().is_dense() || is_copy(header.kind) || stream_.clock.at(now) - header.captured > 1s) return;
  loans_.on_frame(now, header, from_seconds(frame.bytes() / (rate().guaranteed_mbps * kBytesPerMbit)));
}

std::size_t Admission::lossy_seats() const {
  return static_cast<std::size_t>(static_cast<double>(lossy_) * rate().lossy_extra());
}

std::int64_t Admission::key_bytes() const {
  const SharedFrame& key = stream_.cache.newest_key();
  return key && rate().is_dense() ? std::int64_t{key_queue_.keys} * key->bytes() : 0;
}

// In a dense lecture a key has only the room that frames leave, and they may take all that they are sure of.
Duration Admission::key_line(std::size_t seated) const {
  if (key_bytes() == 0) return {};
  const Ledger::Claim others = account_.others(Ledger::Rank::kTaken);
  const auto seats = static_cast<std::int64_t>(seated + children_);
  const double left = slow_link_mbps().value_or(config_.egress_mbps) * kBytesPerMbit -
                      kSeatInUse * static_cast<double>(others.bytes_per_s + seats * seat_claim().bytes_per_s);
  return from_seconds(static_cast<double>(others.key_bytes + key_bytes()) / std::max(left, 1.0));
}

// One who is turned away asks once more before it takes that for its answer, and then has little time left.
bool Admission::has_time_for_key(Instant now, const wire::Hello& hello, std::size_t seated) {
  const bool asks_again = !hello.was_refused && kept_from_line_.contains(hello.viewer);
  if (key_line(seated) < (asks_again ? kLongestKeyLine / 4 : kLongestKeyLine)) return true;
  if (kept_from_line_.size() < kMostSentOn) kept_from_line_.try_emplace(hello.viewer, now);
  return false;
}

// Until the root has told it, it is taken to be the plan's, or else the default.
Rate Admission::rate() const {
  if (stream_.stream_status.max_kbps != 0) return stream_.stream_status.rate();
  return config_.planned_kbps == 0 ? Rate{}
                                   : Rate::of_kbps(config_.planned_kbps, config_.planned_guaranteed_kbps);
}

double Admission::mbps_for_children(std::size_t seated) const {
  const double each = stream_cap_mbps() * kSeatToCap;
  const auto others = static_cast<double>(account_.others(Ledger::Rank::kTaken).bytes_per_s) / kBytesPerMbit;
  return std::max(config_.egress_mbps - others - each * static_cast<double>(seated),
                  each * static_cast<double>(std::max<std::size_t>(children_, 1)));
}

Capacity Admission::capacity_with(std::size_t children, Ledger::Rank yields_to) const {
  return capacity_on(slow_link_mbps().value_or(config_.egress_mbps), children, yields_to);
}

Capacity Admission::capacity_on(double link_mbps, std::size_t children, Ledger::Rank yields_to) const {
  if (closed_) return {.seats = 0, .limit = RefusalReason::kSeats};
  return capacity_if_open(link_mbps, children, yields_to);
}

// The host's limits, less what its other lectures claim.
Capacity Admission::capacity_if_open(double link_mbps, std::size_t children, Ledger::Rank yields_to) const {
  const Ledger::Claim others = account_.others(yields_to);
  const std::uint32_t most = std::min(minus_or_zero(config_.max_viewers, others.seats), config_.most_seats);
  const double cpu_left = std::max(1 - static_cast<double>(others.cpu) / Ledger::Claim::kWholeCpu, 0.0);
  return capacity_of({.max_viewers = most,
                      .cpu_seats = static_cast<std::uint32_t>(cpu().seats * cpu_left),
                      .egress_mbps = link_mbps - static_cast<double>(others.bytes_per_s) / kBytesPerMbit,
                      .stream_cap_mbps = stream_cap_mbps(),
                      .children = children + overweight_});
}

Capacity Admission::host_capacity(std::size_t seated) const {
  const Ledger::Claim others = account_.others(Ledger::Rank::kTaken);
  if (others.seats == 0) return capacity();
  const Ledger::Claim seat = seat_claim();
  const auto own = static_cast<std::int64_t>(seated);
  const auto mean = [&](std::int64_t sum) {
    return static_cast<double>(sum) / static_cast<double>(others.seats + own);
  };
  const double bytes = mean(others.bytes_per_s - others.trunk_bytes_per_s + own * seat.bytes_per_s);
  const double cpu = std::max(mean(others.cpu + own * seat.cpu), 1.0);
  const double trunks_mbps =
      static_cast<double>(others.trunk_bytes_per_s + (children_ + overweight_) * seat.bytes_per_s) /
      kBytesPerMbit;
  return capacity_of({.max_viewers = config_.max_viewers,
                      .cpu_seats = static_cast<std::uint32_t>(Ledger::Claim::kWholeCpu / cpu),
                      .egress_mbps = slow_link_mbps().value_or(config_.egress_mbps) - trunks_mbps,
                      .stream_cap_mbps = bytes / kBytesPerMbit / kSeatToCap});
}

std::uint32_t Admission::free_seats(std::size_t seated, Ledger::Rank yields_to) const {
  const bool is_overloaded = deepest_level() < kDeepestLevel || link_->was_full_lately(reviewed_at_);
  return is_overloaded ? 0 : minus_or_zero(capacity_with(children_, yields_to).seats, seated);
}

bool Admission::has_room_for_child(std::size_t seated) const {
  return !closed_ && can_feed(children_ + 1, seated);
}

std::size_t Admission::room_for_children(std::size_t seated) const {
  const auto counts = std::views::iota(std::size_t{0}, kMaxCountedByRelay + kMaxSparesOfRelay);
  const auto fits_one_more = [&](std::size_t children) { return can_feed(children + 1, seated); };
  return static_cast<std::size_t>(std::ranges::partition_point(counts, fits_one_more) - counts.begin());
}

bool Admission::can_feed(std::size_t children, std::size_t seated) const {
  const Capacity then = capacity_with(children);
  return then.limit != RefusalReason::kEgress || then.seats >= std::max<std::size_t>(seated, 1);
}

std::uint32_t Admission::surplus(std::size_t seated) const {
  // In a fleet that is nearly full, haste would only hold the others' seats for a figure that wavers.
  const bool is_urgent =
      deepest_level() < kDeepestLevel && seats_elsewhere(&wire::MapRow::open_seats) >= seated;
  if (fitted_at_ + kToleratedDip < reviewed_at_ || is_urgent) return std::max(excess(seated), crowded_);
  return !closed_ && host_capacity(seated).limit == RefusalReason::kCpu ? 0 : excess(seated);
}

// Its own part of the host's, which all the lectures see.
std::uint32_t Admission::excess(std::size_t seated) const {
  if (closed_) return static_cast<std::uint32_t>(seated);
  const std::size_t all = seated_on_host(seated);
  const std::uint32_t seats = host_capacity(seated).seats;
  const bool is_over = is_overfull(all, seats, overfilled_at_ != kLongAgo || deepest_level() < kDeepestLevel);
  const std::optional<KeyRoom> room = key_room(seated);
  const std::size_t for_keys = room ? room->to_move(stream_.stream_status.fleet) : 0;
  return static_cast<std::uint32_t>(part_of(std::max(is_over ? all - seats : 0, for_keys), seated, all));
}

// No more are sent looking than its share of the seats that there are to find.
std::size_t Admission::to_move(std::size_t seated) const {
  const std::uint32_t over = surplus(seated);
  if (over == 0) return 0;
  const Load& fleet = stream_.stream_status.fleet;
  // Its other threads' seats are no place to move to.
  const std::uint32_t elsewhere = minus_or_zero(fleet.free_seats, free_seats(seated));
  return closed_ ? over
                 : static_cast<std::size_t>(std::ceil(over * chance_of_a_try(elsewhere, fleet.displaced)));
}

// From newcomers only. Losses waver, and one who was watching must find the seat that it had.
std::uint32_t Admission::kept_empty(std::size_t seated) const {
  const Capacity with_losses = capacity_with(children_ + lossy_seats() - overweight_);
  return std::min(capacity().seats - with_losses.seats, free_seats(seated));
}

std::uint32_t Admission::share_of(std::uint32_t owed, std::size_t seated) const {
  return owed == 0 ? 0 : share_of_owed(map_.rows(), config_.id, free_seats(seated), owed);
}

// It has free seats, and holds them all for viewers who have none.
bool Admission::are_all_owed(std::size_t seated) const {
  const std::uint32_t owed = std::max(stream_.stream_status.fleet.seatless, reservations_.seatless());
  return free_seats(seated) > 0 && free_seats(seated) <= share_of(owed, seated);
}

std::uint32_t Admission::owed_here(std::size_t seated) const {
  const Load& fleet = stream_.stream_status.fleet;
  // Alone, it knows better than the root.
  const std::uint32_t by_root = fleet.relays <= 1 ? 0 : std::max(fleet.displaced, fleet.missing);
  const std::uint32_t share = share_of(
      std::max({by_root, reservations_.named() + kept_empty(seated), reservations_.missing(fleet, seated)}),
      seated);
  // No other relay holds a seat for a claim that it has not heard of.
  const std::uint32_t with_new = std::min(share + reservations_.just_left(), reservations_.named());
  return std::min(std::max({share, with_new, kept_empty(seated)}), free_seats(seated));
}

std::uint32_t Admission::held_seats(std::size_t seated) const {
  return std::min(owed_here(seated) + booked_by_others(seated), free_seats(seated));
}

wire::MapRow Admission::row(std::size_t seated) const {
  if (!is_reachable_ || config_.max_viewers == 0) return {.relay = config_.id, .is_shut = true};
  const std::uint32_t free = free_seats(seated);
  return {.relay = config_.id,
          .free_seats = free,
          .open_seats = free - held_seats(seated),
          .has_long_key_line = has_long_key_line(seated)};
}

Load Admission::load(std::size_t seated) const {
  const RefusalReason limit = capacity().limit;
  Load load{.relays = 1,
            .free_seats = is_reachable_ ? free_seats(seated) : 0,
            .displaced = surplus(seated) + kept_empty(seated),
            .refusals = refusals_,
            .egress_bound = limit == RefusalReason::kEgress ? 1U : 0U,
            .cpu_bound = limit == RefusalReason::kCpu ? 1U : 0U,
            .overloaded = deepest_level() < kDeepestLevel ? 1U : 0U,
            .missing = reservations_.missing(stream_.stream_status.fleet, seated)};
  // Those of the owed seats that are dealt to this relay may be out of their reach.
  if (reservations_.are_seats_silent()) load.missing += std::min(load.missing, load.free_seats);
  if (const std::optional<KeyRoom> room = key_room(seated)) load.overdrawn = room->overdrawn();
  reservations_.add_load(load);
  return load;
}

}  // namespace holdfast::inline core
