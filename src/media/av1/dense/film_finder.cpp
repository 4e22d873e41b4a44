#include "media/av1/dense/film_finder.h"

#include <cstdlib>
#include <utility>

#include "media/av1/still_tile.h"

namespace holdfast::inline media {
namespace {

// A cell is film after two captures of movement, and until it has been at rest for a second at most.
constexpr int kWarming = 8;
constexpr int kFilmFrom = 14;
constexpr int kWarmest = 30;
constexpr int kLeastStep = kCellPixels * 5 / 4;
constexpr int kLeastFilmCells = 8;
// A film may have still parts this many cells wide.
constexpr int kWidestGap = 3;
constexpr int kLeastScrolledCells = 24;

double pixels_of(const Area& area) {
  return static_cast<double>(area.size.width) * area.size.height;
}

Area union_of(const Area& one, const Area& other) {
  const int left = std::min(one.left, other.left);
  const int top = std::min(one.top, other.top);
  return {
      left, top, {std::max(one.right(), other.right()) - left, std::max(one.bottom(), other.bottom()) - top}};
}

// AV1's levels allow no tile of under 8 pixels.
Area in_superblocks(const Area& area, int margin, PictureSize size) {
  const auto end = [](int least, int side) {
    const int rounded = (least + kSuperblock - 1) / kSuperblock * kSuperblock;
    return rounded + 8 > side ? side : rounded;
  };
  const int left = std::max(area.left - margin, 0) / kSuperblock * kSuperblock;
  const int top = std::max(area.top - margin, 0) / kSuperblock * kSuperblock;
  return {left,
          top,
          {end(area.right() + margin, size.width) - left, end(area.bottom() + margin, size.height) - top}};
}

bool has_little_text(const Picture& picture) {
  constexpr int kEvery = 7;
  const Grid grid(picture.size());
  int drawn = 0;
  for (int number = 0; number < grid.count(); number += kEvery) {
    drawn +=
        Shades(Square(picture.view(), grid.area(number)).plane(0)).look() == Shades::Look::kDrawn ? 1 : 0;
  }
  return drawn * kEvery * 5 < grid.count();
}

bool still_plays(const Picture& before, const Picture& picture) {
  constexpr int kEvery = 23;
  const Grid grid(picture.size());
  int moving = 0;
  for (int number = 0; number < grid.count(); number += kEvery) {
    const Square now(picture.view(), grid.area(number));
    const int step = Difference(now.plane(0), Square(before.view(), grid.area(number)).plane(0)).sizes;
    moving += step > kLeastStep && Shades(now.plane(0)).look() == Shades::Look::kPhoto ? 1 : 0;
  }
  return moving * kEvery * 2 > grid.count();
}

}  // namespace

void FilmFinder::watch(const SharedPicture& picture) {
  const PictureSize size = picture->size();
  if (!last_ || last_->size() != size) {
    *this = {};
    warmth_.resize(Grid(size).count());
    is_film_.resize(warmth_.size());
    last_ = picture;
  }
  const SharedPicture before = std::exchange(last_, picture);
  if (is_full_screen_ && still_plays(*before, *picture)) return;
  warm(*before, *picture);
  const Area film = largest_film(size);
  // Each new size costs libaom some tens of milliseconds.
  const Area both = union_of(film, window_);
  const bool is_same_film = pixels_of(both) < pixels_of(film) + pixels_of(window_);
  const bool goes_on = !film.is_empty() && is_same_film && pixels_of(both) <= 3 * pixels_of(film);
  window_ = goes_on ? both : film;
  is_widened_ = is_widened_ && goes_on;
  const double share = pixels_of(window_) / pixels_of({0, 0, size});
  const auto cells = static_cast<std::size_t>(std::ranges::count(is_film_, true));
  is_full_screen_ =
      share > 0.55 && cells * (is_full_screen_ ? 10 : 4) > is_film_.size() && has_little_text(*picture);
}

bool FilmFinder::widen() {
  if (std::exchange(is_widened_, true)) return false;
  const Area before = std::exchange(window_, union_of(window_, largest_film(last_->size())));
  return window_ != before;
}

void FilmFinder::warm(const Picture& before, const Picture& picture) {
  const Grid grid(picture.size());
  std::vector<std::pair<int, int>> moving;  // cells, and by how much
  int others = 0;
  for (int number = 0; number < grid.count(); ++number) {
    const Area area = grid.area(number);
    std::uint8_t& warmth = warmth_[number];
    warmth = static_cast<std::uint8_t>(std::max(warmth - 1, 0));
    if (picture.shares_band(before, area.top) && picture.shares_band(before, area.bottom() - 1)) continue;
    if (picture.part(area) == before.part(area)) continue;
    const Square now(picture.view(), area);
    const Difference step(now.plane(0), Square(before.view(), area).plane(0));
    if (step.sizes <= kLeastStep) continue;
    if (!is_film_[number] && step.most > 64) ++others;
    const Shades::Look look = Shades(now.plane(0)).look();
    if (look == Shades::Look::kPhoto) {
      moving.emplace_back(number, step.sizes);
    } else if (step.sizes > 12 * kCellPixels) {
      warmth = 0;  // a page has taken its place
    }
  }
  const Shift scroll = others >= kLeastScrolledCells ? guess_change(before, picture).scroll : Shift{};
  scrolled_ = {scrolled_.right + scroll.right, scrolled_.down + scroll.down};
  for (const auto& [number, step] : moving) {
    const Area area = grid.area(number);
    const Area source{area.left + scroll.right, area.top + scroll.down, area.size};
    // What scrolls is no film, nor what scrolls in.
    if (scroll != Shift{} && !is_film_[number] &&
        (!Area{0, 0, picture.size()}.holds(source) ||
         Difference(Square(picture.view(), area).plane(0), Square(before.view(), source).plane(0)).sizes <
             step))
      continue;
    warmth_[number] = static_cast<std::uint8_t>(std::min(warmth_[number] + kWarming, kWarmest));
  }
  for (int number = 0; number < grid.count(); ++number)
    is_film_[number] = warmth_[number] >= (is_film_[number] ? 1 : kFilmFrom);
}

Area FilmFinder::largest_film(PictureSize size) const {
  const Grid grid(size);
  std::vector<bool> is_left = is_film_;
  Area largest;
  std::size_t most = kLeastFilmCells - 1;
  for (int first = 0; first < grid.count(); ++first) {
    if (!is_left[first]) continue;
    is_left[first] = false;
    std::vector<int> cells{first};
    Area area = grid.area(first);
    for (std::size_t at = 0; at < cells.size(); ++at) {
      area = union_of(area, grid.area(cells[at]));
      grid.for_each_near(cells[at], kWidestGap, [&](int near) {
        if (is_left[near]) cells.push_back(near);
        is_left[near] = false;
      });
    }
    if (cells.size() > most) largest = area;
    most = std::max(most, cells.size());
  }
  // A large film soon needs its margin, and a second size would cost a capture or two.
  const bool has_margin = is_widened_ || pixels_of(largest) * 8 > pixels_of({0, 0, size});
  return largest.is_empty() ? largest : in_superblocks(largest, has_margin ? kCellSide / 2 : 0, size);
}

}  // namespace holdfast::inline media
