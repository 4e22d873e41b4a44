#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/base/bytes.h"

namespace holdfast::inline media {

// A painted tile is a grid of squares of this side. Each is one block of AV1.
inline constexpr int kCellSide = 32;
inline constexpr std::size_t kMostShades = 8;

constexpr int cell_side(int plane) {
  return plane == 0 ? kCellSide : kCellSide / 2;
}

// What a tile says of one cell. Its maps and levels are in rows of cell_side().
struct Cell {
  enum class From : std::uint8_t {
    kStill,  // its place in the reference
    kMoved,  // the reference, by the frame's one scroll
    kFresh,  // a palette, or for planes with none, the mean of the pixels above it and to its left
  };

  [[nodiscard]] bool has_residue() const {
    return !levels[0].empty() || !levels[1].empty() || !levels[2].empty();
  }

  From from{};
  // Luma has none, or from two up, rising. The chromas have none or two, in pairs, and the first's do not
  // fall.
  std::array<Bytes, 3> shades;
  std::array<Bytes, 2> maps;  // of luma, and of both chromas; an empty one names the first shade throughout
  // The residue in steps of the quantizer, or none for a plane that has only zeros. They are those of a DCT,
  // unless `has_pixel_levels`, which needs a reference and some levels of luma.
  std::array<std::vector<std::int16_t>, 3> levels;
  bool has_pixel_levels = false;
};

}  // namespace holdfast::inline media
