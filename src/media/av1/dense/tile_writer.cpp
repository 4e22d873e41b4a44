// The syntax and its contexts are those of the AV1 specification, in sections 5.11, 7.10.2 and 8.3.2. They
// are short here because each cell is one block, and each name of a reference has one vector.
#include "media/av1/dense/tile_writer.h"

#include <cstdlib>
#include <optional>

#include "media/av1/dense/level_writer.h"
#include "media/av1/dense/palette_writer.h"
#include "media/av1/still_tile.h"

namespace holdfast::inline media {
namespace {

using From = Cell::From;

constexpr unsigned kSplit = 3;
constexpr unsigned kCoarsestIndexOfFineOdds = 120;

// A decoder counts a picture's sides in eights.
int padded(int side) {
  return (side + 7) / 8 * 8;
}

int log2_of(int side) {
  return std::countr_zero(static_cast<unsigned>(side));
}

// What a cell's neighbours need to know of it.
struct Written {
  bool is_there = false;
  From from{};
  bool has_residue = false;
  bool has_own_vector = false;
  std::array<Bytes, 2> shades;
  std::array<bool, 3> has_levels{};
  std::array<int, 3> first_sign{};
};

class TileWriter {
 public:
  TileWriter(const Area& tile, const FrameTools& tools, Shift scroll, const CellChooser& choose)
      : tile_(tile),
        size_{padded(tile.size.width), padded(tile.size.height)},
        tools_(tools),
        scroll_(scroll),
        choose_(choose),
        stride_((size_.width / kCellSide) + 3),
        written_(static_cast<std::size_t>(stride_) * ((size_.height / kCellSide) + 2)),
        level_odds_(kLevelOdds[tools.quantizer_index <= kCoarsestIndexOfFineOdds ? 0 : 1]) {}

  Bytes write() {
    for (int top = 0; top < size_.height; top += kSuperblock) {
      for (int left = 0; left < size_.width; left += kSuperblock) put_superblock(left, top);
    }
    return symbols_.finish();
  }

 private:
  [[nodiscard]] const Written& above() const { return written_[at_ - stride_]; }
  [[nodiscard]] const Written& left() const { return written_[at_ - 1]; }
  [[nodiscard]] int neighbours(const auto& counts) const {
    return (above().is_there && counts(above()) ? 1 : 0) + (left().is_there && counts(left()) ? 1 : 0);
  }
  [[nodiscard]] int neighbours(From from) const {
    return neighbours([&](const Written& each) { return each.from == from; });
  }
  [[nodiscard]] int neighbours() const {
    return neighbours([](const Written& /*each*/) { return true; });
  }

  void put_superblock(int left, int top) {
    Odds& odds = odds_.partition[0][(top > 0 ? 1 : 0) + (left > 0 ? 2 : 0)];
    const bool has_columns = left + kCellSide < size_.width;
    const bool has_rows = top + kCellSide < size_.height;
    if (has_columns && has_rows) {
      symbols_.put(kSplit, odds);
    } else if (has_columns || has_rows) {
      symbols_.put_once(1, odds.of_halving(has_columns));
    }
    for (int y = top; y < std::min(top + kSuperblock, size_.height); y += kCellSide) {
      for (int x = left; x < std::min(left + kSuperblock, size_.width); x += kCellSide) {
        at_ = (((y / kCellSide) + 1) * stride_) + (x / kCellSide) + 1;
        inside_ = {std::min(kCellSide, size_.width - x), std::min(kCellSide, size_.height - y)};
        put_partition();
        put_cell(choose_(tile_.left + x, tile_.top + y, symbols_.size()), y % kSuperblock != 0);
      }
    }
  }

  // The block is as large as the picture's edges allow.
  void put_partition() {
    int depth = 0;
    while (std::max(inside_.width, inside_.height) <= kCellSide / 2 >> depth) ++depth;
    const int half = kCellSide / 2 >> depth;
    const bool has_columns = inside_.width > half;
    const bool has_rows = inside_.height > half;
    const int context = (above().is_there && !has_columns ? 1 : 0) + (left().is_there && !has_rows ? 2 : 0);
    Odds& odds = depth == 0 ? odds_.partition[1][context] : odds_.small_partition[depth - 1];
    has_columns&& has_rows ? symbols_.put(0, odds) : symbols_.put_once(0, odds.of_halving(has_columns));
    block_ = {has_columns ? 2 * half : half, has_rows ? 2 * half : half};
  }

  void put_cell(const Cell& cell, bool sees_shades_above) {
    Written own{.is_there = true, .from = cell.from, .has_residue = cell.has_residue()};
    const bool is_fresh = cell.from == From::kFresh;
    symbols_.put(own.has_residue ? 0 : 1,
                 odds_.skip[neighbours([](const Written& each) { return !each.has_residue; })]);
    const int fresh = neighbours(From::kFresh);
    symbols_.put(is_fresh ? 0 : 1, odds_.is_inter[neighbours() == 1 ? 2 * fresh : fresh == 2 ? 3 : fresh]);
    if (is_fresh) {
      put_fresh(cell, sees_shades_above);
      own.shades = {cell.shades[0], cell.shades[1]};
    } else {
      put_reference(cell.from);
      own.has_own_vector = put_motion(cell.from);
      if (own.has_residue && tools_.chooses_transform_size) symbols_.put(0, odds_.tx_split);
    }
    for (int plane = 0; own.has_residue && plane < Picture::kPlanes; ++plane) put_residue(cell, plane, own);
    written_[at_] = std::move(own);
  }

  // A still cell names the second reference, and a moved one the third.
  void put_reference(From from) {
    const int still = neighbours(From::kStill);
    const int moved = neighbours(From::kMoved);
    const auto context = [](int first, int second) { return first < second ? 0 : first == second ? 1 : 2; };
    symbols_.put(0, odds_.single_ref[0][context(still + moved, 0)]);
    symbols_.put(from == From::kMoved ? 1 : 0, odds_.single_ref[1][context(still, moved)]);
    from == From::kMoved ? symbols_.put(0, odds_.single_ref[3][context(moved, 0)])
                         : symbols_.put(1, odds_.single_ref[2][context(0, still)]);
  }

  // Tells whether the vector had to be spelt out.
  bool put_motion(From from) {
    const auto matches = [&](const Written& other) { return other.is_there && other.from == from; };
    const Written& above_right = written_[at_ - stride_ + 1];
    const bool has_above = matches(above()) || matches(above_right);
    const int at_left = matches(left()) ? 1 : 0;
    const int close = (has_above ? 1 : 0) + at_left;
    const int total = (has_above || matches(written_[at_ - stride_ - 1]) ? 1 : 0) + at_left;
    const bool has_spelt = from == From::kMoved &&
                           (above().has_own_vector || above_right.has_own_vector || left().has_own_vector);
    const bool spells = from == From::kMoved && total == 0;
    symbols_.put(spells ? 0 : 1, odds_.new_mv[close == 0 ? total : (2 * close) + (has_spelt ? 0 : 1)]);
    if (!spells) symbols_.put(from == From::kStill ? 0 : 1, odds_.zero_mv);
    if (from == From::kStill) return false;
    if (spells) {
      symbols_.put((scroll_.right != 0 ? 1 : 0) + (scroll_.down != 0 ? 2 : 0), odds_.mv_joint);
      if (scroll_.down != 0) put_distance(scroll_.down, vector_odds_[0]);
      if (scroll_.right != 0) put_distance(scroll_.right, vector_odds_[1]);
    } else {
      symbols_.put(0, odds_.ref_mv[close == 0 ? total : close == 1 ? 2 + total : 5]);
    }
    if (!tools_.filter) symbols_.put(0, odds_.filter[std::min(neighbours(from), 1)]);
    return spells;
  }

  void put_distance(int pixels, VectorOdds& odds) {
    symbols_.put(pixels < 0 ? 1 : 0, odds.sign);
    const auto rest = static_cast<unsigned>(std::abs(pixels) - 1);
    const bool is_small = rest < 2;
    const int size_class = is_small ? 0 : static_cast<int>(std::bit_width(rest)) - 1;
    symbols_.put(size_class, odds.size_class);
    if (is_small) symbols_.put(rest, odds.small_bit);
    for (int bit = 0; bit < size_class; ++bit) symbols_.put((rest >> bit) & 1, odds.bits[bit]);
    if (!tools_.has_whole_vectors) symbols_.put(3, is_small ? odds.small_fraction[rest] : odds.fraction);
    if (tools_.has_fine_vectors) symbols_.put(1, is_small ? odds.small_eighth : odds.eighth);
  }

  void put_fresh(const Cell& cell, bool sees_shades_above) {
    const auto [shorter, longer] = std::minmax(block_.width, block_.height);
    symbols_.put(0, odds_.y_mode[log2_of(shorter) - 3]);
    symbols_.put(0, odds_.uv_mode);
    if (tools_.has_palettes) put_palettes(cell, sees_shades_above);
    if (tools_.chooses_transform_size) symbols_.put(0, odds_.tx_depth[log2_of(longer) - 3][neighbours()]);
  }

  void put_palettes(const Cell& cell, bool sees_shades_above) {
    const auto& [luma, blue, red] = cell.shades;
    const int area = log2_of(block_.width) + log2_of(block_.height) - 6;
    const auto put_own = [&](int plane, Odds& size) {
      symbols_.put(static_cast<unsigned>(cell.shades[plane].size()) - 2, size);
      put_shades(symbols_, plane, cell.shades[plane], sees_shades_above ? above().shades[plane] : Bytes{},
                 left().shades[plane]);
    };
    const int with_palettes = neighbours([](const Written& each) { return !each.shades[0].empty(); });
    symbols_.put(luma.empty() ? 0 : 1, palette_odds_.has_luma[area][with_palettes]);
    if (!luma.empty()) put_own(0, palette_odds_.luma_size[area]);
    symbols_.put(blue.empty() ? 0 : 1, palette_odds_.has_chroma[luma.empty() ? 0 : 1]);
    if (!blue.empty()) {
      put_own(1, palette_odds_.chroma_size[area]);
      symbols_.put_bits(0, 1);  // the other chroma's are not in steps
      for (const std::uint8_t shade : red) symbols_.put_bits(shade, 8);
    }
    if (!luma.empty()) put_map(symbols_, palette_odds_.luma_index[luma.size() - 2], 0, cell.maps[0], inside_);
    if (!blue.empty())
      put_map(symbols_, palette_odds_.chroma_index, 1, cell.maps[1], {inside_.width / 2, inside_.height / 2});
  }

  void put_residue(const Cell& cell, int plane, Written& own) {
    const std::vector<std::int16_t>& levels = cell.levels[plane];
    LevelOdds& odds = level_odds_[std::min(plane, 1)];
    const int context =
        plane == 0 ? 0 : neighbours([&](const Written& each) { return each.has_levels[plane]; });
    symbols_.put(levels.empty() ? 1 : 0, odds.is_empty[context]);
    if (levels.empty()) return;
    if (plane == 0 && cell.from != From::kFresh) symbols_.put(cell.has_pixel_levels ? 0 : 1, odds_.tx_type);
    const int lean =
        (above().first_sign[plane] * inside_.width) + (left().first_sign[plane] * inside_.height);
    put_levels(symbols_, odds, levels, cell_side(plane), lean < 0 ? 1 : lean > 0 ? 2 : 0);
    own.has_levels[plane] = true;
    own.first_sign[plane] = std::clamp<int>(levels[0], -1, 1);
  }

  Area tile_;
  PictureSize size_;
  const FrameTools& tools_;
  Shift scroll_;
  const CellChooser& choose_;
  std::size_t stride_;
  std::vector<Written> written_;  // with a border of cells that are not there
  // Of the cell in hand.
  std::size_t at_ = 0;
  PictureSize inside_;
  PictureSize block_;

  SymbolWriter symbols_;
  BlockOdds odds_;
  std::array<VectorOdds, 2> vector_odds_;
  PaletteOdds palette_odds_;
  std::array<LevelOdds, 2> level_odds_;
};

}  // namespace

bool is_whole_cell(PictureSize inside) {
  return std::min(inside.width, inside.height) > kCellSide / 2;
}

Bytes write_tile(const Area& tile, const FrameTools& tools, Shift scroll, const CellChooser& choose) {
  return TileWriter(tile, tools, scroll, choose).write();
}

}  // namespace holdfast::inline media
