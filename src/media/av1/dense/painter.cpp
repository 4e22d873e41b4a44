#include "media/av1/dense/painter.h"

#include <cmath>
#include <functional>
#include <string_view>

#include "media/av1/dense/tile_writer.h"

namespace holdfast::inline media {
namespace {

using From = Cell::From;
using Kind = Need::Kind;
using Look = Shades::Look;

// Smooth letters, against their sketch.
constexpr double kSmoothCost = 3.2;
constexpr double kClearingBytes = 1;
constexpr double kCoarsestStep = 1200;
constexpr std::size_t kSampledPhotos = 48;

std::uint64_t print_of(const Square& square, PictureSize inside) {
  std::uint64_t print = 0;
  for (std::ptrdiff_t y = 0; y < inside.height; ++y) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast): bytes as characters
    const auto* row = reinterpret_cast<const char*>(square.plane(0).data()) + (y * kCellSide);
    print = (print * 31) + std::hash<std::string_view>{}({row, static_cast<std::size_t>(inside.width)});
  }
  return print;
}

int mean_of(ByteView pixels) {
  int sum = 0;
  for (const std::uint8_t shade : pixels) sum += shade;
  const auto count = static_cast<int>(pixels.size());
  return (sum + (count / 2)) / count;
}

Square means_of(const Square& square) {
  Square flat;
  for (int plane = 0; plane < Picture::kPlanes; ++plane)
    std::ranges::fill(flat.plane(plane), mean_of(square.plane(plane)));
  return flat;
}

int luma_error(const Square& one, const Square& other) {
  return Difference(one.plane(0), other.plane(0)).squares;
}

}  // namespace

// One way to code a cell.
struct Painter::Stroke {
  void add_residue(const Square& wants, const Grain& grain, bool by_pixels, int first_plane = 0) {
    for (int plane = first_plane; plane < Picture::kPlanes; ++plane) {
      const bool is_by_pixels = plane == 0 ? by_pixels : cell.has_pixel_levels;
      Residue residue = (is_by_pixels ? residue_by_pixels : residue_by_waves)(
          wants.plane(plane), base.plane(plane), plane, grain);
      if (plane == 0) cell.has_pixel_levels = by_pixels && !residue.levels.empty();
      cell.levels[plane] = std::move(residue.levels);
      gain += residue.gain;
      bits += residue.bits;
      added[plane] = residue.rim;
    }
  }

  [[nodiscard]] double cost(const Square& wants, const Grain& grain) const {
    double error = -gain;
    for (int plane = 0; plane < Picture::kPlanes; ++plane)
      error += Difference(wants.plane(plane), base.plane(plane)).squares;
    return error + (grain.price() * bits);
  }

  // The chromas of its ground, unless they are guessed well enough.
  void tint_as(const Square& wants, Pen& pen) {
    const int blue = Shades(wants.plane(1)).ground;
    const int red = Shades(wants.plane(2)).ground;
    if (std::abs(base.plane(1)[0] - blue) <= 1 && std::abs(base.plane(2)[0] - red) <= 1) return;
    pen.tint(cell, blue, red);
    bits += 32;
  }

  static Stroke smooth(const Square& wants, const Square& guess, Pen& pen, const Grain& grain,
                       bool is_whole) {
    Stroke stroke{.cell = {.from = From::kFresh}, .base = guess};
    const Shades shades(wants.plane(0));
    pen.draw(stroke.cell, wants.plane(0), shades);
    stroke.bits = kSmoothCost * media::bits_to_sketch(wants.plane(0), shades.contrast());
    is_whole ? stroke.tint_as(wants, pen) : Pen::tint_twice(stroke.cell, wants);
    apply_palettes(stroke.cell, stroke.base);
    if (is_whole) stroke.add_residue(wants, grain, false, 1);
    return stroke;
  }

  Cell cell;
  Square base;  // its pixels before the residue
  std::array<Rim, 3> added{};
  double gain = 0;
  double bits = 0;
};

// What one call of paint() goes by.
struct Painter::Pass {
  Allowance allowance;
  Grain fine;
  Grain photos;
  int sharp_quantizer = 0;
  bool can_sharpen = false;
  // Guesses for the cells to come.
  double sketch_bytes = 0;
  double clearing_bytes = 0;
  double photo_bytes = 0;
  double bytes_per_photo = 0;
  bool is_spent = false;  // small cells would still fit, but only as specks
  Pen pen{};
  Painting painting{};
};

Painter::Painter(const Scene& scene, Settled& settled)
    : scene_(scene), settled_(settled), grid_(scene.picture.size()), needs_(survey(scene)) {
  settled_.resize(needs_.size());
  for (int number = 0; const Need& need : needs_) {
    if (need.kind == Kind::kDrawing) clearing_bytes_ += kClearingBytes;
    if (need.kind == Kind::kDrawing && need.look == Look::kPhoto) photos_.push_back(number);
    sketch_bytes_ += need.sketch_bits / 8;
    ++number;
  }
}

Square Painter::held_at(int number) const {
  return {scene_.held.view(), source_of(grid_.area(number), needs_[number].from, scene_.scroll)};
}

double Painter::sharpening_bytes(int number, int quantizer) const {
  const Need& need = needs_[number];
  const int settled = settled_[number][quantizer == kPolishQuantizer ? 1 : 0];
  if (need.kind != Kind::kSharpening || std::abs(need.error - settled) <= settled / 4) return 0;
  const double step = step_of_quantizer(quantizer);
  const double excess = need.error / (step * step * (need.look == Look::kPhoto ? 50 : 30));
  return excess < 1 ? 0 : 6 + (16 * std::log2(excess));
}

double Painter::bytes_to_sharpen(int quantizer) const {
  double bytes = 0;
  for (int number = 0; number < grid_.count(); ++number) bytes += sharpening_bytes(number, quantizer);
  return bytes;
}

double Painter::step_for_photos(double bytes) const {
  const std::size_t count = std::min(photos_.size(), kSampledPhotos);
  std::vector<std::pair<Square, Square>> samples;
  for (std::size_t at = 0; at < count; ++at) {
    const int number = photos_[(at * photos_.size() / count) + (at * 37 % (photos_.size() / count))];
    const Square wants(scene_.picture.view(), grid_.area(number));
    const Square flat = means_of(wants);
    const Square held = held_at(number);
    samples.emplace_back(wants, luma_error(wants, held) < luma_error(wants, flat) ? held : flat);
  }
  double step = step_of_quantizer(kSharpQuantizer);
  while (step < kCoarsestStep) {
    double bits = 0;
    for (const auto& [wants, base] : samples) {
      Stroke stroke{.base = base};
      stroke.add_residue(wants, Grain(quantizer_of_step(step), step), false);
      bits += stroke.bits + 10;
    }
    if (bits / 8 * static_cast<double>(photos_.size()) <= bytes * static_cast<double>(count)) break;
    step *= 1.3;
  }
  return step;
}

Painter::Painting Painter::paint(const FrameTools& tools, int frames_quantizer, int sharp_quantizer,
                                 double photo_step, const Allowance& allowance) {
  const bool is_short_of_photos = photo_step > step_of_quantizer(kSharpQuantizer);
  Pass pass{.allowance = allowance,
            .fine = Grain(frames_quantizer, step_of_quantizer(sharp_quantizer)),
            .photos = Grain(frames_quantizer, photo_step),
            .sharp_quantizer = sharp_quantizer,
            .can_sharpen = frames_quantizer <= kSharpQuantizer,
            .sketch_bytes = sketch_bytes_,
            .clearing_bytes = clearing_bytes_,
            .photo_bytes = is_short_of_photos
                               ? allowance.for_photos
                               : std::min(allowance.for_photos, 30.0 * static_cast<double>(photos_.size()))};
  pass.bytes_per_photo = pass.photo_bytes / static_cast<double>(std::max<std::size_t>(photos_.size(), 1));
  painted_.assign(needs_.size(), std::nullopt);
  double spent = 0;
  for (const Area& tile : tiles_round(scene_.window, scene_.picture.size())) {
    Bytes& data = pass.painting.tiles.emplace_back();
    if (tile == scene_.window) continue;
    data = write_tile(tile, tools, scene_.scroll, [&](int left, int top, std::size_t bytes) {
      const int number = grid_.number_at(left, top);
      Cell cell = paint_cell(pass, tile, number, spent + static_cast<double>(bytes));
      if (cell.from == From::kStill && !cell.has_residue()) return cell;
      pass.painting.is_repeat = false;
      if (scene_.is_spine) pass.painting.cells.emplace_back(number, cell);
      return cell;
    });
    spent += static_cast<double>(data.size());
  }
  return std::move(pass.painting);
}

Cell Painter::paint_cell(Pass& pass, const Area& tile, int number, double spent) {
  const Need& need = needs_[number];
  if (need.kind == Kind::kNothing) return {.from = need.from};
  if (need.kind == Kind::kDrawing) {
    pass.clearing_bytes -= kClearingBytes;
    pass.sketch_bytes -= need.sketch_bits / 8;
    if (need.look == Look::kPhoto) pass.photo_bytes -= pass.bytes_per_photo;
  }
  const double promised = spent + pass.clearing_bytes + (kSketchDoubt * pass.sketch_bytes) + pass.photo_bytes;
  const bool is_sharpening = need.kind == Kind::kSharpening;
  if (is_sharpening && sharpening_bytes(number, pass.sharp_quantizer) == 0) return {.from = need.from};
  if (need.kind == Kind::kDrawing
          ? spent >= pass.allowance.for_clearing
          : promised >= (is_sharpening ? pass.allowance.for_sharpening : pass.allowance.bytes)) {
    pass.painting.undrawn_bytes += need.kind == Kind::kDrawing ? (need.sketch_bits / 8) + 4 : 0;
    pass.painting.unsharpened_bytes += sharpening_bytes(number, kSharpQuantizer);
    return {.from = need.from};
  }

  const Area area = grid_.area(number);
  const Square wants(scene_.picture.view(), area);
  const Square guess = guess_from_neighbours(tile, number);
  Stroke best{.cell = {.from = need.from}, .base = held_at(number)};
  if (need.kind == Kind::kDrawing) {
    best = draw(pass, number, wants, best, guess, spent);
  } else {
    const bool is_whole = is_whole_cell(area.size);
    if (is_whole) best.add_residue(wants, pass.fine, need.look == Look::kDrawn);
    if (!is_whole || (need.look == Look::kDrawn && !pass.can_sharpen)) {
      const Grain grain(kSharpQuantizer, 0);
      Stroke smooth = Stroke::smooth(wants, guess, pass.pen, pass.fine, is_whole);
      if (smooth.cost(wants, grain) < best.cost(wants, grain)) best = std::move(smooth);
    }
    if (best.bits == 0 && is_sharpening && pass.can_sharpen)
      settled_[number][pass.sharp_quantizer == kPolishQuantizer ? 1 : 0] = need.error;
  }

  Painted& painted = painted_[number].emplace();
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const Rim rim = rim_of(best.base.plane(plane), cell_side(plane));
    painted.rims[plane] = {rim.bottom + best.added[plane].bottom, rim.right + best.added[plane].right};
  }
  if (!best.cell.has_residue() && !best.cell.shades[0].empty())
    painted.luma_print = print_of(best.base, area.size);
  return std::move(best.cell);
}

Painter::Stroke Painter::draw(Pass& pass, int number, const Square& wants, const Stroke& kept,
                              const Square& guess, double spent) {
  const Need& need = needs_[number];
  const bool is_whole = is_whole_cell(grid_.area(number).size);
  const double room = pass.allowance.bytes - spent - pass.clearing_bytes;
  const double spare = room - (kSketchDoubt * pass.sketch_bytes) - pass.photo_bytes;
  Stroke stroke{.cell = {.from = From::kFresh}, .base = guess};
  if (need.look == Look::kPhoto && is_whole) {
    if (luma_error(wants, kept.base) < luma_error(wants, guess)) stroke = kept;
    // The guess at the step may be too fine, and then the last cells make do with their shade.
    const double shortage = room < pass.photo_bytes / 2 ? 2.5 : 1;
    Grain grain = pass.photos;
    grain.coarseness *= shortage;
    if (room > 0) stroke.add_residue(wants, grain, false);
    if (grain.coarseness > step_of_quantizer(kSharpQuantizer)) pass.painting.unsharpened_bytes += 20;
    return stroke;
  }

  const Shades shades(wants.plane(0));
  const double bytes = (need.look == Look::kPhoto ? media::bits_to_sketch(wants.plane(0), shades.contrast())
                                                  : need.sketch_bits) /
                       8;
  const double for_smooth = std::min(spare, spare + pass.allowance.for_sharpening - pass.allowance.bytes);
  if (need.look != Look::kPlain && for_smooth > kSmoothCost * bytes)
    return Stroke::smooth(wants, guess, pass.pen, pass.fine, is_whole);
  const bool is_passed_over = sketch_bytes_ > pass.allowance.bytes && is_leaving(grid_.area(number));
  pass.is_spent = pass.is_spent || (need.look == Look::kDrawn && !is_passed_over && room <= bytes);
  if (need.look == Look::kDrawn && !pass.is_spent && !is_passed_over) {
    pass.pen.sketch(stroke.cell, wants.plane(0), shades);
    pass.painting.unsharpened_bytes += kSmoothCost * bytes;
  } else {
    const int ground = need.look == Look::kPhoto ? mean_of(wants.plane(0)) : shades.ground;
    if (need.look != Look::kPlain) pass.painting.undrawn_bytes += bytes;
    const ByteView held = kept.base.plane(0);
    if (need.look == Look::kDrawn && contrast_of(held) <= 2 && std::abs(held[0] - ground) <= 2) return kept;
    if (guess.plane(0)[0] != ground) pass.pen.fill(stroke.cell, ground);
  }
  stroke.tint_as(wants, pass.pen);
  apply_palettes(stroke.cell, stroke.base);
  return stroke;
}

// Where a page scrolls under a toolbar, a row of cells has some of each, and changes in every frame.
bool Painter::is_leaving(const Area& area) const {
  const int height = scene_.picture.height(0);
  const int down = scene_.scroll.down;
  return !scene_.is_spine && down != 0 && (down > 0 ? area.top : height - area.bottom()) < height / 6;
}

Rim Painter::rim_at(int number, int plane) const {
  return painted_[number] ? painted_[number]->rims[plane]
                          : rim_of(held_at(number).plane(plane), cell_side(plane));
}

// As a decoder does, but for its rounding.
Square Painter::guess_from_neighbours(const Area& tile, int number) const {
  const Area area = grid_.area(number);
  Square guess;
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const double above = area.top > tile.top ? area.size.width : 0;
    const double left = area.left > tile.left ? area.size.height : 0;
    const double sum = (above > 0 ? above * rim_at(number - grid_.columns(), plane).bottom : 0) +
                       (left > 0 ? left * rim_at(number - 1, plane).right : 0);
    const double mean = above + left > 0 ? sum / (above + left) : 128;
    std::ranges::fill(guess.plane(plane), static_cast<std::uint8_t>(std::clamp(mean + 0.5, 0.0, 255.0)));
  }
  return guess;
}

bool Painter::is_shown_in(const PictureView& shown) const {
  // The window's deblocking reaches into the cells beside it.
  const Area& window = scene_.window;
  const Area reach{window.left - kCellSide,
                   window.top - kCellSide,
                   {window.size.width + (2 * kCellSide), window.size.height + (2 * kCellSide)}};
  for (int number = 0; number < grid_.count(); ++number) {
    const Area area = grid_.area(number);
    const std::optional<Painted>& painted = painted_[number];
    if ((window.is_empty() || !reach.holds(area)) && painted && painted->luma_print &&
        print_of({shown, area}, area.size) != painted->luma_print)
      return false;
  }
  return true;
}

}  // namespace holdfast::inline media
