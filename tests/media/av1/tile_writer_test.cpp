#include "media/av1/dense/tile_writer.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "kits/av1_kit/pictures.h"
#include "media/av1/aom_decoder.h"
#include "media/av1/aom_encoder.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/dense/pen.h"
#include "media/av1/dense/residue.h"
#include "media/av1/dense/survey.h"

namespace holdfast {
namespace {

// Frames of cells drawn at random, under each header that libaom may choose, at sizes with every kind of
// edge.
class RandomCells : public testing::TestWithParam<int> {
 protected:
  int below(int limit) { return static_cast<int>(random.below(limit)); }
  bool coin() { return below(2) == 0; }

  Bytes shades(int count, bool may_repeat) {
    Bytes all;
    const int apart = coin() ? 1 : 17;  // so that neighbours share some
    while (std::ssize(all) < count) {
      const auto shade = static_cast<std::uint8_t>(below((255 / apart) + 1) * apart);
      if (may_repeat || std::ranges::count(all, shade) == 0) all.push_back(shade);
    }
    std::ranges::sort(all);
    return all;
  }

  Bytes map(int plane, int count) {
    Bytes all(std::size_t{1} * cell_side(plane) * cell_side(plane));
    for (int index = 0; std::uint8_t& each : all) each = index = below(4) == 0 ? below(count) : index;
    return all;
  }

  // Gives the cell a residue towards a picture near what it has, and tells what that is.
  void add_residue(Cell& cell, Square& meant) {
    const Square has = meant;
    const int strength = coin() ? 60 : 250;
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      if (coin()) continue;
      const int places = coin() ? 1 : 400;
      for (int place = 0; place < places; ++place) {
        std::uint8_t& shade = meant.plane(plane)[coin() ? 0 : below(cell_side(plane) * cell_side(plane))];
        shade = static_cast<std::uint8_t>(std::clamp(shade + below(2 * strength) - strength, 0, 255));
      }
      const bool by_pixels = plane == 0 ? cell.from != Cell::From::kFresh && coin() : cell.has_pixel_levels;
      const auto find = by_pixels ? residue_by_pixels : residue_by_waves;
      const Residue residue = find(meant.plane(plane), has.plane(plane), plane, Grain(quantizer, 0));
      cell.levels[plane] = residue.levels;
      if (plane == 0) cell.has_pixel_levels = by_pixels && !residue.levels.empty();
      if (plane == 0) allowed_error = Difference(meant.plane(0), has.plane(0)).squares - residue.gain;
    }
  }

  Cell choose(const Picture& held, int left, int top) {
    const Area area = Grid(size).area(Grid(size).number_at(left, top));
    Cell cell{.from = static_cast<Cell::From>(below(3))};
    if (!Area{0, 0, size}.holds(source_of(area, cell.from, scroll))) cell.from = Cell::From::kStill;
    Square meant(held.view(), source_of(area, cell.from, scroll));
    if (cell.from == Cell::From::kFresh) {
      const int count = 2 + below(7);
      if (below(4) > 0) cell.shades[0] = shades(count, false);
      if (coin()) cell.shades = {cell.shades[0], shades(2, true), shades(2, true)};
      cell.maps = {map(0, count), map(1, 2)};
      apply_palettes(cell, meant);
    }
    allowed_error = 0;
    if (is_whole_cell(area.size) && coin()) add_residue(cell, meant);
    // A decoder rounds each pixel of a residue.
    const double slack = cell.levels[0].empty() ? 0 : kCellPixels + (allowed_error / 20);
    if (cell.from != Cell::From::kFresh || !cell.shades[0].empty())
      expected.push_back({area, meant, allowed_error + slack});
    return cell;
  }

  struct Expected {
    Area area;
    Square meant;
    double error = 0;
  };

  Random random{static_cast<std::uint64_t>(GetParam())};
  PictureSize size;
  Shift scroll;
  int quantizer = 0;
  double allowed_error = 0;
  std::vector<Expected> expected;
};

INSTANTIATE_TEST_SUITE_P(Av1, RandomCells, testing::Range(1, 4));

TEST_P(RandomCells, BothDecodersShowWhatWasMeant) {
  for (int round = 0; round < 120 && !HasFailure(); ++round) {
    if (round % 2 == 0) size = {136 + (2 * below(64)), 72 + (2 * below(64))};
    SCOPED_TRACE(testing::PrintToString(size) + ", round " + std::to_string(round));
    Dav1dDecoder dav1d;
    AomDecoder aom;
    const Bytes key =
        AomEncoder(size, AomEncoder::kForPatches)
            .encode(*noise(size, round, 200), {.kind = FrameKind::kSharedKey}, {50, kFastestSpeed});
    const Picture held = dav1d.decode(key).value();
    ASSERT_TRUE(aom.decode(key) == held);

    quantizer = kFinestQuantizer + below(30);
    scroll = {coin() ? 0 : below(81) - 40, coin() ? below(2) + 1 : -1 - below(40)};
    if (scroll.right != 0 && coin()) scroll.down = 0;
    FrameTools tools{.has_palettes = true,
                     .has_whole_vectors = coin(),
                     .filter = coin() ? std::nullopt : std::optional(0U),
                     .quantizer_index = index_of_quantizer(quantizer),
                     .deblocking = coin() ? 0U : 40U,
                     .deblocks_only_first_reference = true,
                     .chooses_transform_size = coin(),
                     .has_fewer_transforms = coin()};
    tools.has_fine_vectors = !tools.has_whole_vectors && coin();
    const Area window = coin() ? Area{} : Area{64, 0, {64, 64}};
    expected.clear();
    std::vector<Bytes> tiles;
    for (const Area& tile : tiles_round(window, size)) {
      tiles.push_back(write_tile(tile, tools, scroll,
                                 [&](int left, int top, std::size_t) { return choose(held, left, top); }));
    }
    const Bytes frame = write_frame(size, {.kind = FrameKind::kInner, .read_slot = 0}, tools, window, tiles);

    const std::optional<Picture> shown = dav1d.decode(frame);
    ASSERT_TRUE(shown);
    EXPECT_TRUE(aom.decode(frame) == shown);
    for (const auto& [area, meant, most] : expected) {
      int error = 0;
      for (int y = 0; y < area.size.height; ++y) {
        error += Difference(shown->part(area).row(0, y), meant.plane(0).subspan(std::size_t{kCellSide} * y))
                     .squares;
      }
      ASSERT_LE(error, most) << "at " << area.left << ", " << area.top;
    }
  }
}

}  // namespace
}  // namespace holdfast
