#include "relay/admission.h"

#include "wire/chase.h"

namespace holdfast {
namespace {

constexpr Duration kRetryAfter = 3s;
// A displaced viewer's claim on a seat lasts until it has had time to ask again.
constexpr Duration kClaimLife = 4500ms;
constexpr std::size_t kMaxClaims = 1024;
// Parity, resends and packet headers.
constexpr double kEgressPerStreamByte = 1.15;

}  // namespace

Admission::Admission(const RelayConfig& config, const Stream& stream, Directory& directory)
    : config_(config), stream_(stream), directory_(directory) {}

std::optional<wire::Refusal> Admission::judge(Instant now, const wire::Hello& hello, std::size_t seated) {
  if (hello.stream != config_.stream) return wire::Refusal{RefusalReason::kUnknownStream, kRetryAfter};
  if (hello.has_seat && stream_.is_cut_off(now))
    return wire::Refusal{RefusalReason::kUnavailable, kRetryAfter};

  const Load& fleet = stream_.bulletin.fleet;
  const std::uint32_t reserved = was_watching(hello) ? 0 : fleet.displaced;
  const bool fleet_has_room = fleet.free_seats > reserved;
  if (free_seats(seated) > 0 && (reserved == 0 || fleet_has_room)) return std::nullopt;

  wire::Refusal refusal{free_seats(seated) > 0 ? RefusalReason::kSeats : capacity().limit, kRetryAfter};
  if (fleet_has_room && !wire::is_chase_futile(hello.redirects, fleet, seated))
    refusal.offers = directory_.pick(3, config_.id);
  return refusal;
}

void Admission::on_turned_away(Instant now, const wire::Hello& hello) {
  ++refusals_;
  if (was_watching(hello) && hello.stream == config_.stream) claim(now, hello.viewer);
}

void Admission::on_waiting(Instant now, const wire::Hello& hello) {
  if (was_watching(hello) && !hello.has_seat) claim(now, hello.viewer);
}

void Admission::on_released(Instant now, ViewerId viewer, VisitEnd end) {
  if (end == VisitEnd::kSilent) claim(now, viewer);
}

void Admission::claim(Instant now, ViewerId viewer) {
  std::erase_if(displaced_,
                [&](const auto& claim) { return claim.first == viewer || now - claim.second > kClaimLife; });
  if (displaced_.size() < kMaxClaims) displaced_.emplace_back(viewer, now);
}

void Admission::review(Instant /*now*/, std::size_t /*seated*/, std::size_t children) {
  children_ = children;
}

std::size_t Admission::to_move(std::size_t seated) const {
  if (closed_) return seated;
  return std::min<std::size_t>(seated - std::min<std::size_t>(seated, capacity().seats),
                               stream_.bulletin.fleet.free_seats);
}

Load Admission::load(Instant now, std::size_t seated) const {
  return {.relays = 1,
          .free_seats = free_seats(seated),
          .displaced = displaced(now),
          .refusals = refusals_,
          .egress_bound = capacity().limit == RefusalReason::kEgress ? 1U : 0U,
          .cpu_bound = capacity().limit == RefusalReason::kCpu ? 1U : 0U,
          .overloaded = deepest_level() < kDeepestLevel ? 1U : 0U};
}

// An epoch is 64 random bits that only a seat reveals, so a newcomer cannot name it.
bool Admission::was_watching(const wire::Hello& hello) const {
  const Epoch held = hello.report.confirmed.epoch;
  return hello.watching && held != Epoch{} &&
         (held == stream_.cache.epoch() || held == stream_.earlier_epoch);
}

std::uint32_t Admission::free_seats(std::size_t seated) const {
  const std::uint32_t seats = capacity().seats;
  return seated < seats ? seats - static_cast<std::uint32_t>(seated) : 0;
}

std::uint32_t Admission::displaced(Instant now) const {
  return static_cast<std::uint32_t>(
      std::count_if(displaced_.begin(), displaced_.end(),
                    [&](const auto& claim) { return now - claim.second <= kClaimLife; }));
}

bool Admission::has_room_for_child(std::size_t seated) const {
  return !closed_ && streams_for_viewers() >= static_cast<double>(seated + 1);
}

double Admission::streams_for_viewers() const {
  // Until the root has told the stream's cap, it is taken to be the default.
  const double kbps = stream_.bulletin.max_kbps == 0 ? kDefaultMaxMbps * 1000 : stream_.bulletin.max_kbps;
  return config_.egress_mbps * 1000 / (kbps * kEgressPerStreamByte) - static_cast<double>(children_);
}

Capacity Admission::capacity() const {
  if (closed_) return {0, RefusalReason::kSeats};
  const double streams = streams_for_viewers();
  Capacity lowest{config_.max_viewers, RefusalReason::kSeats};
  if (streams < lowest.seats)
    lowest = {static_cast<std::uint32_t>(std::max(0.0, streams)), RefusalReason::kEgress};
  if (cpu_.seats < lowest.seats) lowest = {cpu_.seats, RefusalReason::kCpu};
  // Sums over the fleet must not overflow.
  lowest.seats = std::min(lowest.seats, 100'000U);
  return lowest;
}

}  // namespace holdfast
