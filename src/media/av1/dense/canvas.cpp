#include "media/av1/dense/canvas.h"

#include <optional>

#include "media/av1/dense/survey.h"

namespace holdfast::inline media {
namespace {

using From = Cell::From;

// An odd scroll moves the chromas by half a pixel, and their filter reaches so far.
constexpr int kFilterReach = 8;

std::array<std::uint8_t, 3> guesses_of(const Cell& cell, const Square& pixels, const Area& area,
                                       const Area& tile, const Picture& decoded) {
  std::array<std::uint8_t, 3> guesses{pixels.plane(0)[0], pixels.plane(1)[0], pixels.plane(2)[0]};
  if (!cell.has_residue()) return guesses;
  std::optional<Square> above;
  std::optional<Square> left;
  if (area.top > tile.top)
    above.emplace(decoded.view(), Area{area.left, area.top - kCellSide, {area.size.width, kCellSide}});
  if (area.left > tile.left)
    left.emplace(decoded.view(), Area{area.left - kCellSide, area.top, {kCellSide, area.size.height}});
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    if (!cell.levels[plane].empty())
      guesses[plane] = guess_between(above ? &*above : nullptr, left ? &*left : nullptr, plane);
  }
  return guesses;
}

}  // namespace

std::uint8_t guess_between(const Square* above, const Square* left, int plane) {
  const int side = cell_side(plane);
  const int count = side * ((above != nullptr ? 1 : 0) + (left != nullptr ? 1 : 0));
  if (count == 0) return 128;
  int sum = count / 2;
  for (int at = 0; at < side; ++at) {
    if (above != nullptr) sum += above->plane(plane)[((side - 1) * side) + at];
    if (left != nullptr) sum += left->plane(plane)[(at * side) + side - 1];
  }
  return static_cast<std::uint8_t>(sum / count);
}

std::vector<int> sources_of(const Grid& grid, int number, Shift scroll) {
  const auto span = [](int from, int by, int cells) {
    const int reach = by % 2 == 0 ? 0 : kFilterReach;
    return std::pair(std::max(from + by - reach, 0) / kCellSide,
                     std::min((from + by + reach + kCellSide - 1) / kCellSide, cells - 1));
  };
  const Area area = grid.area(number);
  const auto [left, right] = span(area.left, scroll.right, grid.columns());
  const auto [top, bottom] = span(area.top, scroll.down, grid.rows());
  std::vector<int> sources;
  for (int row = top; row <= bottom; ++row) {
    for (int column = left; column <= right; ++column) sources.push_back((row * grid.columns()) + column);
  }
  return sources;
}

Canvas::Canvas(const Picture& picture) : top_(Grid(picture.size()).count()) {
  add_plain_cells(picture, {});
}

Canvas::Canvas(const Canvas& before, const Frame& frame, PaintedCells cells)
    : top_(before.top_), step_(before.step_ + 1) {
  const Grid grid(frame.decoded.size());
  const std::vector<Area> tiles = tiles_round(frame.window, frame.decoded.size());
  for (auto& [number, cell] : cells) {
    const Area area = grid.area(number);
    auto coat = std::make_shared<Coat>(number, step_);
    if (cell.from == From::kMoved) coat->move = {frame.scroll, frame.tools.filter.value_or(0)};
    const bool is_fresh = cell.from == From::kFresh;
    for (const int source : is_fresh ? std::vector<int>{} : sources_of(grid, number, coat->move.scroll)) {
      const std::shared_ptr<const Coat>& under = before.top_[source];
      if (!under || under->depth == kDeepest) continue;
      coat->under.push_back(under);
      coat->depth = std::max(coat->depth, under->depth + 1);
    }
    if (is_fresh || cell.has_residue()) {
      const Square pixels(frame.decoded.view(), area);
      const Area& tile = *std::ranges::find_if(tiles, [&](const Area& each) { return each.holds(area); });
      const auto guesses = guesses_of(cell, pixels, area, tile, frame.decoded);
      coat->paint =
          std::make_unique<Coat::Paint>(std::move(cell), frame.tools.quantizer_index, guesses, pixels);
      if (!is_fresh) {
        coat->paint->found =
            std::make_unique<Square>(frame.held.view(), source_of(area, From::kMoved, coat->move.scroll));
      }
    }
    top_[number] = is_fresh || !coat->under.empty() ? std::move(coat) : nullptr;
  }
  add_plain_cells(frame.decoded, frame.window);
}

void Canvas::add_plain_cells(const Picture& picture, const Area& window) {
  const Grid grid(picture.size());
  for (int number = 0; number < grid.count(); ++number) {
    const Area area = grid.area(number);
    if (window.holds(area)) top_[number] = nullptr;
    if (window.holds(area) || top_[number]) continue;
    const Square pixels(picture.view(), area);
    if (contrast_of(pixels.plane(0)) + contrast_of(pixels.plane(1)) + contrast_of(pixels.plane(2)) > 0)
      continue;
    const Cell plain{.from = From::kFresh};
    top_[number] = std::make_shared<Coat>(
        number, step_, Coat::Move{},
        std::make_unique<Coat::Paint>(plain, 0, guesses_of(plain, pixels, area, area, picture), pixels));
  }
}

}  // namespace holdfast::inline media
