#include "media/av1/dense/survey.h"

#include <cstdlib>

#include "media/av1/dense/pen.h"

namespace holdfast::inline media {
namespace {

using From = Cell::From;
using Kind = Need::Kind;
using Look = Shades::Look;

// The presenter's codec stirs a pixel at rest by less.
constexpr int kTouch = 24;
constexpr int kShadeChange = 3;
// More touches than these are that codec, mending a page.
constexpr std::ptrdiff_t kMostTouches = 48;
constexpr int kPhotoNeighbours = 4;
constexpr int kSharpError = kCellPixels;

int error_of(const Square& one, const Square& other) {
  int error = 0;
  for (int plane = 0; plane < Picture::kPlanes; ++plane)
    error += Difference(one.plane(plane), other.plane(plane)).squares;
  return error;
}

bool is_touched(const Square& now, const Square& then, bool is_film) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const Difference difference(now.plane(plane), then.plane(plane));
    const auto pixels = static_cast<int>(now.plane(plane).size());
    if (difference.most > kTouch || std::abs(difference.sum) > kShadeChange * pixels ||
        (is_film && difference.sizes > pixels))
      return true;
  }
  return false;
}

Need need_of(const Scene& scene, const Area& area, bool is_film) {
  const bool is_scrolling = scene.scroll != Shift{};
  const bool is_unchanged = (scene.picture.shares_band(scene.original, area.top) &&
                             scene.picture.shares_band(scene.original, area.bottom() - 1)) ||
                            scene.picture.part(area) == scene.original.part(area);
  if (is_unchanged && !scene.is_spine) return {};

  const Square wants(scene.picture.view(), area);
  Square has(scene.held.view(), area);
  Need need{.error = error_of(wants, has)};
  const Area source = source_of(area, From::kMoved, scene.scroll);
  if (is_scrolling && need.error > kSharpError && source.left >= 0 && source.top >= 0 &&
      source.right() <= scene.held.width(0) && source.bottom() <= scene.held.height(0)) {
    const Square moved(scene.held.view(), source);
    if (const int error = error_of(wants, moved); error < need.error) {
      need = {.from = From::kMoved, .error = error};
      has = moved;
    }
  }
  if (need.error <= kSharpError / 2) return need;

  const Square then(scene.original.view(), source_of(area, need.from, scene.scroll));
  const bool has_changed = is_touched(wants, then, is_film);
  const bool may_draw = scene.is_spine || is_scrolling || (has_changed && is_other(wants, then, false));
  if (may_draw && is_other(wants, has, is_scrolling)) {
    need.kind = Kind::kDrawing;
  } else if (has_changed && (is_film || !is_scrolling)) {
    need.kind = Kind::kTouch;
  } else if (scene.is_spine) {
    need.kind = Kind::kSharpening;
  } else {
    return need;
  }
  const Shades shades(wants.plane(0));
  need.look = is_film ? Look::kPhoto : shades.look();
  if (need.kind == Kind::kDrawing && need.look == Look::kDrawn)
    need.sketch_bits = bits_to_sketch(wants.plane(0), shades.contrast());
  return need;
}

// An edge in a photograph, or a patch of its sky, looks like a drawing if it is seen alone.
void join_photographs(std::vector<Need>& needs, const Grid& grid) {
  std::vector<Need*> joined;
  for (int number = 0; number < grid.count(); ++number) {
    if (needs[number].kind == Kind::kNothing || needs[number].look == Look::kPhoto) continue;
    int photos = 0;
    grid.for_each_near(number, 1, [&](int near) { photos += needs[near].look == Look::kPhoto ? 1 : 0; });
    if (photos >= kPhotoNeighbours) joined.push_back(&needs[number]);
  }
  for (Need* need : joined) {
    need->look = Look::kPhoto;
    need->sketch_bits = 0;
  }
}

}  // namespace

// A sketch is off by up to half its contrast. A stroke that has come or gone is off by all of it.
bool is_other(const Square& wants, const Square& has, bool is_smudged) {
  for (const int plane : {1, 2}) {
    if (std::abs(Difference(wants.plane(plane), has.plane(plane)).sum) > 24 * kCellPixels / 4) return true;
  }
  const ByteView one = wants.plane(0);
  const ByteView other = has.plane(0);
  const Difference difference(one, other);
  if (difference.most <= 6) return false;
  const int contrast = contrast_of(one);
  if (contrast <= 8) return difference.most > (is_smudged ? 16 : 8);
  if (std::abs(difference.sum) > 12 * kCellPixels) return true;
  const auto bold =
      static_cast<std::uint8_t>(std::max(kTouch * 2, std::max(contrast, contrast_of(other)) * 7 / 10));
  if (difference.sizes > std::max(12, contrast / 7) * kCellPixels) return true;
  if (difference.most <= bold) return false;
  int strokes = 0;
  for (int at = 0; at < kCellPixels; ++at) strokes += std::abs(one[at] - other[at]) > bold ? 1 : 0;
  return strokes > (is_smudged ? 5 : 1);
}

Area source_of(const Area& cell, From from, Shift scroll) {
  return from == From::kMoved ? Area{cell.left + scroll.right, cell.top + scroll.down, cell.size} : cell;
}

std::vector<Need> survey(const Scene& scene) {
  const Grid grid(scene.picture.size());
  const auto is_film = [&](int number) { return !scene.is_film.empty() && scene.is_film[number]; };
  std::vector<Need> needs(grid.count());
  std::vector<Need*> touched;
  for (int number = 0; number < grid.count(); ++number) {
    const Area area = grid.area(number);
    if (scene.window.holds(area)) continue;
    needs[number] = need_of(scene, area, is_film(number));
    if (needs[number].kind == Kind::kTouch && !is_film(number)) touched.push_back(&needs[number]);
  }
  if (std::ssize(touched) > kMostTouches) {
    for (Need* need : touched) need->kind = scene.is_spine ? Kind::kSharpening : Kind::kNothing;
  }
  join_photographs(needs, grid);
  return needs;
}

}  // namespace holdfast::inline media
