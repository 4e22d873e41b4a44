#include "media/av1/dense/film_coder.h"

#include <cmath>

#include "media/av1/dense/residue.h"

namespace holdfast::inline media {
namespace {

constexpr std::size_t kKeptCoders = 3;
// For each level of the tree: its frames in a step, and how much coarser they are than the spine.
constexpr std::array kFramesInStep{1, 2, 3, 6};
constexpr std::array kOffsets{0, 5, 9, 12};
constexpr int kFinestFilm = 30;
constexpr double kLeastFairBytes = 1000;
// Threads would only wait for each other on a smaller one.
constexpr int kLeastSharedPixels = 300'000;
constexpr int kStillPixel = 6;

double relative_size(int quantizer) {
  return std::pow(step_of_quantizer(quantizer), -0.75);
}

int at_level(int spines, int level) {
  return std::min(spines + kOffsets[level], kCoarsestQuantizer);
}

// Its still cells are given as viewers have them, so that nothing is spent on them. Tells if the rest has
// text.
bool paste_changes(const Scene& scene, Picture& input) {
  const Grid grid(scene.picture.size());
  bool has_text = false;
  for (int number = 0; number < grid.count(); ++number) {
    const Area area = grid.area(number);
    if (!scene.window.holds(area)) continue;
    const Square wants(scene.picture.view(), area);
    const Square then(scene.is_spine ? scene.held.view() : scene.original.view(), area);
    const auto is_still = [&](int plane) {
      return Difference(wants.plane(plane), then.plane(plane)).most <= kStillPixel;
    };
    if (is_still(0) && is_still(1) && is_still(2)) continue;
    input.paste(scene.picture.part(area), area.left - scene.window.left, area.top - scene.window.top);
    has_text =
        has_text || (!scene.is_film.empty() && !scene.is_film[number] && contrast_of(wants.plane(0)) > 128 &&
                     Shades(wants.plane(0)).look() == Shades::Look::kDrawn);
  }
  return has_text;
}

// Of the change in luma, how much differs from one pixel to the next.
double unrest_of(const Picture& held, const Picture& input) {
  double sum = 0;
  for (int y = 0; y < input.height(0); y += 8) {
    const std::uint8_t* const then = held.row(0, y);
    const std::uint8_t* const now = input.row(0, y);
    int row = 0;
    for (int x = 2; x < input.width(0); ++x) row += std::abs(now[x] - then[x] - now[x - 2] + then[x - 2]);
    sum += row;
  }
  return sum;
}

}  // namespace

FilmCoder::Coder::Coder(PictureSize size, AomEncoder::Use its_use) : encoder(size, its_use), use(its_use) {
  encoder.warm_up();
}

AomEncoder& FilmCoder::encoder_for(PictureSize window, AomEncoder::Use use) {
  const auto found = std::ranges::find_if(
      coders_, [&](const Coder& each) { return each.encoder.size() == window && each.use == use; });
  if (found == coders_.end()) {
    if (coders_.size() == kKeptCoders) coders_.pop_back();
    coders_.emplace_front(window, use);
  } else {
    coders_.splice(coders_.begin(), coders_, found);
  }
  return coders_.front().encoder;
}

double FilmCoder::expected_bytes(PictureSize window, int level, int quantizer) const {
  return costs_[level] * window.width * window.height * relative_size(quantizer);
}

int FilmCoder::quantizer_for(PictureSize window, int level, double step_bytes) const {
  int spines = kFinestFilm;
  for (; spines < kCoarsestQuantizer; ++spines) {
    double bytes = 0;
    for (int each = 0; each < kLevels; ++each)
      bytes += kFramesInStep[each] * expected_bytes(window, each, at_level(spines, each));
    if (bytes <= step_bytes) break;
  }
  return at_level(spines, level);
}

std::optional<FilmCoder::Film> FilmCoder::encode(const Scene& scene, int level, int quantizer,
                                                 double most_bytes, Gear gear) {
  if (most_bytes <= 0) return std::nullopt;
  const PictureSize size = scene.window.size;
  double& cost = costs_[level];
  const bool is_alone = size == scene.picture.size();
  const Picture held(scene.held.part(scene.window));
  Picture input(held);
  const bool has_text = paste_changes(scene, input);
  // Noise takes libaom a tenth of a second, so it is not tried again until the change or the room is other.
  const double unrest = unrest_of(held, input) / most_bytes;
  if (unrest > too_much_unrest_) {
    too_much_unrest_ *= 1.02;
    return std::nullopt;
  }
  AomEncoder& encoder = encoder_for(size, {.has_one_tile = true,
                                           .has_one_thread = size.width * size.height < kLeastSharedPixels,
                                           .is_of_film = is_alone});
  const int speed = gear != Gear::kFull                    ? kFastestSpeed
                    : size.width * size.height > 1'000'000 ? 9
                                                           : kUsualSpeed;
  encoder.load(0, held);
  for (double expected = expected_bytes(size, level, quantizer), aim = 0.9;; aim *= 0.8) {
    const double each = expected / relative_size(quantizer);
    while (quantizer < kCoarsestQuantizer && each * relative_size(quantizer) > aim * most_bytes) ++quantizer;
    // libaom finds what has moved by comparing with the last input of the spine's layer. An older one does no
    // harm to an inner frame, and to set it takes a third of the time.
    if (scene.is_spine)
      encoder.encode(held, {.kind = FrameKind::kSpine, .read_slot = 0}, {kCoarsestQuantizer, kFastestSpeed});
    const Bytes frame = encoder.encode(input, {.kind = FrameKind::kInner, .read_slot = 0},
                                       {quantizer, speed, has_text && !is_alone});
    expected = static_cast<double>(frame.size());
    const double seen = expected / relative_size(quantizer) / size.width / size.height;
    if (expected > most_bytes && quantizer < kCoarsestQuantizer) continue;
    if (expected > 2 * most_bytes && most_bytes > kLeastFairBytes)
      too_much_unrest_ = unrest * std::max(0.15, 2 * most_bytes / expected);
    cost *= std::pow(std::clamp(seen / cost, 0.2, 3.0), level == 0 ? 0.6 : 0.35);
    std::optional<LoneTile> tile = read_lone_tile(frame, size);
    if (expected > most_bytes || !tile || tile->tools.quantizer_index != index_of_quantizer(quantizer) ||
        !(is_alone || tile->tools.has_palettes))
      return std::nullopt;
    return Film{*std::move(tile), quantizer, encoder.reconstruction()};
  }
}

void smooth_film(FrameTools& tools, int quantizer, bool is_alone) {
  const double step = step_of_quantizer(quantizer);
  tools.deblocking = static_cast<unsigned>(std::min(2.5 + (0.36 * step), 48.0));
  tools.has_level_offsets = true;
  tools.damping = 2;
  tools.deblocks_only_first_reference = !is_alone;
  if (is_alone)
    tools.deringing = (std::min(static_cast<unsigned>(1 + (step / 32)), 5U) << 2) | (step > 40 ? 2 : 1);
}

}  // namespace holdfast::inline media
