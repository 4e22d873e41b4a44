#include "core/relay/admission/booked_seats.h"

#include "core/base/saturating.h"
#include "core/fleet/timing.h"
#include "core/relay/admission/capacity.h"

namespace holdfast::inline core {

void BookedSeats::review(Instant now, std::span<const wire::MapRow> rows, const Load& fleet,
                         std::size_t seated, std::uint32_t free_seats) {
  if (rows.empty() || config_.booked_in_fleet < config_.booked_seats) return;
  awaited_ =
      minus_or_zero(config_.booked_in_fleet,
                    std::max<std::size_t>(minus_or_zero(fleet.members + fleet.guests, fleet.lent), seated));
  std::size_t own = free_seats;
  std::size_t others = 0;
  for (const wire::MapRow& row : rows) {
    if (row.relay == config_.id) own = std::max<std::size_t>(own, row.free_seats);
    if (row.relay != config_.id) others += row.free_seats;
  }
  // Never less than its even part: another relay may be out of the students' reach, or keep less than its
  // share.
  const std::size_t even = std::min(*awaited_, minus_or_zero(config_.booked_seats, seated));
  const std::size_t share = std::min<std::size_t>(part_of(*awaited_, own, own + others), free_seats);
  const auto needed = static_cast<std::uint32_t>(seated + std::max(even, share));
  // In a rush the rows are of different moments, and the others need time to take up what it gives away.
  if (needed < kept() && now < kept_at_ + kFleetGathers) return;
  kept_ = needed;
  kept_at_ = now;
}

std::uint32_t BookedSeats::assured(Instant now, std::size_t seated) const {
  if (awaited_ == 0U) return 0;
  // The fleet's count lacks those who have only just come.
  const bool is_one_awaited = awaited_ && admitted_at_ + kFleetGathers < now;
  return std::max(config_.booked_seats, is_one_awaited ? static_cast<std::uint32_t>(seated + 1) : 0);
}

}  // namespace holdfast::inline core
