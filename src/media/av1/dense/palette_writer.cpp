// The syntax and its contexts are those of the AV1 specification, in sections 5.11.46, 5.11.49 and 5.11.50.
#include "media/av1/dense/palette_writer.h"

#include <iterator>

#include "media/av1/dense/cell.h"

namespace holdfast::inline media {
namespace {

constexpr int kLeastStepBits = 5;

// The neighbours' shades come first, in that order, and then the rest as they rise.
unsigned rank_of(unsigned shade, std::initializer_list<unsigned> likely) {
  unsigned rank = shade;
  for (unsigned place = 0; const unsigned each : likely) {
    if (each == shade) return place;
    rank += each > shade ? 1 : 0;
    ++place;
  }
  return rank;
}

void put_index(SymbolWriter& symbols, std::array<Odds, 5>& odds, unsigned own, unsigned left, unsigned above,
               unsigned corner) {
  if (left == above) {
    left == corner ? symbols.put(rank_of(own, {left}), odds[4])
                   : symbols.put(rank_of(own, {left, corner}), odds[3]);
  } else if (corner == left || corner == above) {
    symbols.put(rank_of(own, {corner, left + above - corner}), odds[2]);
  } else {
    symbols.put(rank_of(own, {std::min(left, above), std::max(left, above), corner}), odds[1]);
  }
}

}  // namespace

void put_shades(SymbolWriter& symbols, int plane, const Bytes& shades, const Bytes& above,
                const Bytes& left) {
  Bytes known;
  std::ranges::merge(above, left, std::back_inserter(known));
  known.erase(std::unique(known.begin(), known.end()), known.end());
  Bytes rest = shades;
  for (const std::uint8_t shade : known) {
    if (rest.empty()) break;
    const auto found = std::ranges::find(rest, shade);
    symbols.put_bits(found != rest.end() ? 1 : 0, 1);
    if (found != rest.end()) rest.erase(found);
  }
  if (rest.empty()) return;
  symbols.put_bits(rest[0], 8);
  if (rest.size() == 1) return;

  const unsigned least_step = plane == 0 ? 1 : 0;
  const auto step_to = [&](std::size_t at) { return rest[at] - rest[at - 1] - least_step; };
  int bits = kLeastStepBits;
  for (std::size_t at = 1; at < rest.size(); ++at)
    bits = std::max(bits, static_cast<int>(std::bit_width(step_to(at))));
  symbols.put_bits(bits - kLeastStepBits, 2);
  for (std::size_t at = 1; at < rest.size(); ++at) {
    symbols.put_bits(step_to(at), bits);
    const unsigned range = 256 - rest[at] - least_step;
    bits = std::min(bits, range < 2 ? 0 : static_cast<int>(std::bit_width(range - 1)));
  }
}

void put_map(SymbolWriter& symbols, std::array<Odds, 5>& odds, int plane, const Bytes& map,
             PictureSize size) {
  static constexpr std::array<std::uint8_t, std::size_t{kCellSide} * kCellSide> kFlat{};
  const std::uint8_t* const first = map.empty() ? kFlat.data() : map.data();
  const std::ptrdiff_t stride = cell_side(plane);
  put_below(*first, odds[0].last + 1U, [&](unsigned value, int bits) { symbols.put_bits(value, bits); });
  for (int sum = 1; sum < size.width + size.height - 1; ++sum) {
    for (int x = std::min(sum, size.width - 1); x >= std::max(0, sum - size.height + 1); --x) {
      const std::uint8_t* const at = first + ((sum - x) * stride) + x;
      if (x == 0 || x == sum) {
        symbols.put(rank_of(*at, {at[x == 0 ? -stride : -1]}), odds[0]);
      } else {
        put_index(symbols, odds, *at, at[-1], at[-stride], at[-stride - 1]);
      }
    }
  }
}

}  // namespace holdfast::inline media
