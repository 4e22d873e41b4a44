#pragma once

#include <optional>
#include <span>

#include "core/relay/relay.h"
#include "core/wire/map_page.h"

namespace holdfast::inline core {

// A relay's part of the seats that are kept for a class. It follows the free seats, or the class would lose
// the part of a relay that has failed or has taken another's watchers, and would be counted twice when it
// sits unevenly. Each relay keeps the same share of what it has, so the classes never all count on one's last
// seats.
class BookedSeats {
 public:
  explicit BookedSeats(const RelayConfig& config) : config_(config) {}

  // Only with news of the fleet. Until it has had some, the part is an even one.
  void review(Instant now, std::span<const wire::MapRow> rows, const Load& fleet, std::size_t seated,
              std::uint32_t free_seats);
  void on_admitted(Instant now) { admitted_at_ = now; }

  // From other lectures' newcomers. Like the next, it includes those who are seated.
  [[nodiscard]] std::uint32_t kept() const { return kept_.value_or(config_.booked_seats); }
  // How many of the class the relay may seat, whatever others have booked.
  [[nodiscard]] std::uint32_t assured(Instant now, std::size_t seated) const;

 private:
  const RelayConfig& config_;
  std::optional<std::uint32_t> awaited_;  // of the class, in the whole fleet
  std::optional<std::uint32_t> kept_;
  Instant kept_at_ = kLongAgo;
  Instant admitted_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
