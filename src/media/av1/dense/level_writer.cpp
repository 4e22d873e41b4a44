// The syntax and its contexts are those of the AV1 specification, in sections 5.11.39 and 8.3.2.
#include "media/av1/dense/level_writer.h"

#include <cstdlib>
#include <vector>

#include "media/av1/dense/cell.h"

namespace holdfast::inline media {
namespace {

constexpr int kMostBase = 3;
constexpr int kMostRanged = 15;
// Contexts look two places right and down.
constexpr int kStride = kCellSide + 2;

struct Place {
  int x = 0;
  int y = 0;
};

std::vector<Place> zigzag(int side) {
  std::vector<Place> order;
  for (int sum = 0; sum <= 2 * (side - 1); ++sum) {
    for (int step = std::max(0, sum - side + 1); step <= std::min(sum, side - 1); ++step)
      order.push_back(sum % 2 == 0 ? Place{step, sum - step} : Place{sum - step, step});
  }
  return order;
}

void put_end(SymbolWriter& symbols, LevelOdds& odds, unsigned last) {
  const auto bits = static_cast<int>(std::bit_width(last));
  symbols.put(bits, odds.end);
  if (bits < 2) return;
  symbols.put((last >> (bits - 2)) & 1, odds.end_extra[bits - 2]);
  symbols.put_bits(last, bits - 2);
}

// `after` points at the place, among the sizes of the levels that have been written.
int base_context(const std::uint8_t* after, Place place) {
  const int distance = place.x + place.y;
  if (distance == 0) return 0;
  int sum = 0;
  for (const int at : {1, 2, kStride, kStride + 1, 2 * kStride}) sum += std::min<int>(after[at], kMostBase);
  return std::min((sum + 1) / 2, 4) + (distance < 2 ? 1 : distance < 4 ? 6 : 21);
}

int range_context(const std::uint8_t* after, Place place) {
  const int near = std::min((after[1] + after[kStride] + after[kStride + 1] + 1) / 2, 6);
  return near + (place.x + place.y == 0 ? 0 : place.x < 2 && place.y < 2 ? 7 : 14);
}

}  // namespace

void put_levels(SymbolWriter& symbols, LevelOdds& odds, std::span<const std::int16_t> levels, int side,
                int sign_context) {
  static const std::array orders{zigzag(cell_side(0)), zigzag(cell_side(1))};
  const std::vector<Place>& order = orders[side == kCellSide ? 0 : 1];
  const auto level_at = [&](int index) { return levels[(order[index].y * side) + order[index].x]; };
  const int area = side * side;
  int last = area - 1;
  while (level_at(last) == 0) --last;
  put_end(symbols, odds, last);

  std::array<std::uint8_t, std::size_t{kStride} * kStride> sizes{};
  for (int index = last; index >= 0; --index) {
    const Place place = order[index];
    std::uint8_t* const here = &sizes[(place.y * kStride) + place.x];
    const int size = std::min(std::abs(level_at(index)), kMostRanged);
    if (index == last) {
      symbols.put(std::min(size, kMostBase) - 1, odds.last[last == 0          ? 0
                                                           : last <= area / 8 ? 1
                                                           : last <= area / 4 ? 2
                                                                              : 3]);
    } else {
      symbols.put(std::min(size, kMostBase), odds.base[base_context(here, place)]);
    }
    for (int said = kMostBase; said <= size && said < kMostRanged; said += 3)
      symbols.put(std::min(size - said, 3), odds.range[range_context(here, place)]);
    *here = static_cast<std::uint8_t>(size);
  }

  for (int index = 0; index <= last; ++index) {
    const int level = level_at(index);
    if (level == 0) continue;
    const unsigned sign = level < 0 ? 1 : 0;
    index == 0 ? symbols.put(sign, odds.first_sign[sign_context]) : symbols.put_bits(sign, 1);
    if (std::abs(level) < kMostRanged) continue;
    const auto rest = static_cast<unsigned>(std::abs(level) - kMostRanged + 1);
    symbols.put_bits(rest, (2 * static_cast<int>(std::bit_width(rest))) - 1);
  }
}

}  // namespace holdfast::inline media
