#include "core/relay/admission/policy.h"

#include <algorithm>
#include <ranges>

namespace holdfast::inline core {
namespace {

// Some who are sent to a seat never arrive.
constexpr double kTriesForASeat = 2;

}  // namespace

std::uint32_t share_of_owed(std::span<const wire::MapRow> rows, RelayId self, std::uint32_t free_seats,
                            std::uint32_t owed) {
  // By the end of this relay's turn in that round.
  const auto dealt = [&](std::uint32_t round) {
    std::uint64_t seats = round;
    for (const wire::MapRow& row : rows) {
      if (row.relay != self) seats += std::min(row.free_seats, row.relay < self ? round : round - 1);
    }
    return seats;
  };
  const auto rounds = std::views::iota(1U, std::min(free_seats, owed) + 1);
  return static_cast<std::uint32_t>(
      std::ranges::partition_point(rounds, [&](std::uint32_t round) { return dealt(round) <= owed; }) -
      rounds.begin());
}

double chance_of_a_try(std::uint64_t seats, double seekers) {
  return std::min(1.0, kTriesForASeat * static_cast<double>(seats) / std::max(seekers, 1.0));
}

}  // namespace holdfast::inline core
