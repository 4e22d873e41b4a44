#include "media/av1/dense/pen.h"

#include <cstdlib>

namespace holdfast::inline media {
namespace {

constexpr int kSameGround = 2;
constexpr int kSameInk = 40;
// A pixel that is this much covered is ink, or thin strokes would break. Near that, its neighbours decide.
constexpr double kInkFrom = 0.42;
constexpr double kDoubt = 0.1;
// So many pixels of nearly one shade are a second ground, such as a toolbar's.
constexpr int kLeastGround = 96;

using Nearest = std::array<std::uint8_t, 256>;

Nearest nearest_of(const Bytes& palette) {
  Nearest nearest{};
  for (std::size_t shade = 0, index = 0; shade < nearest.size(); ++shade) {
    while (index + 1 < palette.size() && 2 * shade > std::size_t{palette[index]} + palette[index + 1])
      ++index;
    nearest[shade] = static_cast<std::uint8_t>(index);
  }
  return nearest;
}

// A palette has at least two shades, and no two alike.
void tidy(Bytes& palette) {
  std::ranges::sort(palette);
  palette.erase(std::unique(palette.begin(), palette.end()), palette.end());
  if (palette.size() > 1) return;
  palette.insert(palette[0] == 0 ? palette.end() : palette.begin(), palette[0] == 0 ? 1 : 0);
}

Bytes map_by(const Nearest& nearest, ByteView luma) {
  Bytes map(luma.size());
  std::ranges::transform(luma, map.begin(), [&](std::uint8_t shade) { return nearest[shade]; });
  return map;
}

// Moves each shade but the ground to the mean of its pixels, and drops those that have none.
void settle(Bytes& palette, const Shades& shades) {
  const Nearest nearest = nearest_of(palette);
  std::array<int, kMostShades> counts{};
  std::array<int, kMostShades> sums{};
  for (int shade = shades.darkest; shade <= shades.lightest; ++shade) {
    counts[nearest[shade]] += shades.counts[shade];
    sums[nearest[shade]] += shades.counts[shade] * shade;
  }
  palette.clear();
  for (std::size_t index = 0; index < kMostShades; ++index) {
    if (counts[index] == 0) continue;
    const int mean = (sums[index] + (counts[index] / 2)) / counts[index];
    palette.push_back(static_cast<std::uint8_t>(index == nearest[shades.ground] ? shades.ground : mean));
  }
}

}  // namespace

std::uint8_t Pen::like_last(int shade, int reach) const {
  const auto distance = [&](int other) { return std::abs(other - shade); };
  const auto best = std::ranges::min_element(last_, {}, distance);
  return static_cast<std::uint8_t>(best != last_.end() && distance(*best) <= reach ? *best : shade);
}

void Pen::sketch(Cell& cell, ByteView luma, const Shades& shades) {
  const int ground = like_last(shades.ground, kSameGround);
  const auto ink_near = [&](int farthest) {
    return like_last(((7 * farthest) + ground) / 8, std::min(kSameInk, std::abs(farthest - ground) / 3));
  };
  Bytes palette{static_cast<std::uint8_t>(ground)};
  for (const int farthest : {shades.darkest, shades.lightest}) {
    if (2 * std::abs(farthest - ground) >= shades.contrast() * 3 / 4) palette.push_back(ink_near(farthest));
  }
  int other_ground = ground;
  int most = kLeastGround;
  for (int shade = shades.darkest; shade <= shades.lightest; ++shade) {
    if (shades.counts[shade] * 3 < most || shades.near(shade, 1) <= most) continue;
    if (std::ranges::any_of(
            palette, [&](int each) { return std::abs(each - shade) < (each == ground ? 8 : kSameInk); }))
      continue;
    most = shades.near(shade, 1);
    other_ground = like_last(shade, kSameGround);
  }
  palette.push_back(static_cast<std::uint8_t>(other_ground));
  tidy(palette);
  cell.shades[0] = last_ = palette;
  if (palette.size() > 2) {
    cell.maps[0] = map_by(nearest_of(palette), luma);
    return;
  }

  const int span = palette[1] - palette[0];
  const double middle = palette[0] + (span * (palette[0] == ground ? kInkFrom : 1 - kInkFrom));
  // By how many of the pixels above it and to its left are light.
  const std::array<int, 3> light_from{static_cast<int>(middle + (kDoubt * span)), static_cast<int>(middle),
                                      static_cast<int>(middle - (kDoubt * span))};
  Bytes& map = cell.maps[0] = Bytes(luma.size());
  for (std::size_t at = 0; at < map.size(); ++at) {
    const int light = at < kCellSide || at % kCellSide == 0 ? 1 : map[at - 1] + map[at - kCellSide];
    map[at] = luma[at] > light_from[light] ? 1 : 0;
  }
}

void Pen::draw(Cell& cell, ByteView luma, const Shades& shades) {
  constexpr int kLeastApart = 12;
  const int steps = std::clamp<int>(shades.contrast() / kLeastApart, 1, kMostShades - 1);
  Bytes palette;
  for (int step = 0; step <= steps; ++step)
    palette.push_back(static_cast<std::uint8_t>(shades.darkest + (shades.contrast() * step / steps)));
  for (int round = 0; round < 4; ++round) settle(palette, shades);
  for (std::uint8_t& shade : palette) {
    if (shade != shades.ground) shade = like_last(shade, 3);
  }
  tidy(palette);
  cell.maps[0] = map_by(nearest_of(palette), luma);
  cell.shades[0] = last_ = palette;
}

void Pen::fill(Cell& cell, int ground) {
  const auto shade = static_cast<std::uint8_t>(ground);
  Bytes& palette = cell.shades[0] = {shade};
  if (last_.size() == 2 && std::ranges::count(last_, shade) == 1) palette = last_;
  tidy(palette);
  cell.maps[0].assign(kCellPixels, palette[0] == shade ? 0 : 1);
  last_ = palette;
}

void Pen::tint(Cell& cell, int blue, int red) {
  cell.shades[1].assign(2, static_cast<std::uint8_t>(blue));
  cell.shades[2].assign(2, static_cast<std::uint8_t>(red));
  cell.maps[1].clear();
}

void Pen::tint_twice(Cell& cell, const Square& square) {
  const ByteView wider = square.plane(contrast_of(square.plane(1)) > contrast_of(square.plane(2)) ? 1 : 2);
  const auto [least, most] = std::ranges::minmax(wider);
  Bytes& map = cell.maps[1] = Bytes(wider.size());
  std::array<std::array<int, 2>, 3> sums{};  // of ones, and of each chroma
  for (std::size_t at = 0; at < map.size(); ++at) {
    map[at] = 2 * wider[at] > least + most && most - least > 4 ? 1 : 0;
    for (int plane = 0; plane < Picture::kPlanes; ++plane)
      sums[plane][map[at]] += plane == 0 ? 1 : square.plane(plane)[at];
  }
  for (const int plane : {1, 2}) {
    const auto mean = [&](int half) {
      return static_cast<std::uint8_t>((sums[plane][half] + (sums[0][half] / 2)) / sums[0][half]);
    };
    cell.shades[plane] = {mean(0), mean(sums[0][1] > 0 ? 1 : 0)};
  }
  if (cell.shades[1][0] <= cell.shades[1][1]) return;
  for (const int plane : {1, 2}) std::ranges::reverse(cell.shades[plane]);
  for (std::uint8_t& index : map) index ^= 1;
}

void apply_palettes(const Cell& cell, Square& square) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const Bytes& palette = cell.shades[plane];
    const Bytes& map = cell.maps[std::min(plane, 1)];
    if (palette.empty()) continue;
    if (map.empty()) std::ranges::fill(square.plane(plane), palette[0]);
    std::ranges::transform(map, square.plane(plane).begin(),
                           [&](std::uint8_t index) { return palette[index]; });
  }
}

double bits_to_sketch(ByteView luma, int contrast) {
  const int across = Difference(luma.subspan(1), luma).sizes;
  const int down = Difference(luma.subspan(kCellSide), luma).sizes;
  return 30 + (1.15 * (across + down) / std::max(contrast, 1));
}

}  // namespace holdfast::inline media
