#include "media/av1/dense/dense_coder.h"

#include <cstdlib>

#include "media/av1/dense/tile_writer.h"
#include "media/av1/fit_picture.h"

namespace holdfast::inline media {
namespace {

constexpr int kCapturesInStep = 12;
// With fewer bytes for each pixel of a capture, a film looks better at half the size.
constexpr double kLeastFilmBytes = 0.0025;
// A frame's header and its tiles' sizes, the last cell that is begun, and the still cells after it.
constexpr double kUpkeepBytes = 400;
// Of the window: what early spine frames wait for, since the planner allows one for about so much.
constexpr double kWorthASpine = 0.68;
// And what is kept for the next turn of a page, while this one is only polished.
constexpr double kKeptForATurn = 0.6;
// For each level of the tree, the most of its room that a frame may take. The spine is what lasts.
constexpr std::array kShares{1.0, 0.6, 0.25, 0.03};
constexpr std::array kFilmShares{0.95, 0.7, 0.55, 0.45};

int level_of(const EncodeRequest& request) {
  if (request.kind != FrameKind::kInner) return 0;
  if (request.refresh_slot == kNoSlot) return 3;
  return request.refresh_slot == kSlotCount - 1 ? 2 : 1;
}

// A vector that points out of the window finds other pixels there than libaom did.
bool is_much_like(const PictureView& meant, const PictureView& shown) {
  const Grid grid(meant.size);
  for (int number = 0; number < grid.count(); ++number) {
    const Area area = grid.area(number);
    if (Difference(Square(meant, area).plane(0), Square(shown, area).plane(0)).sizes > 16 * kCellPixels)
      return false;
  }
  return true;
}

}  // namespace

void DenseCoder::start_from(std::uint8_t slot, const SharedPicture& decoded, const SharedPicture& original) {
  const Reference reference{decoded, original ? original : decoded, films_.scrolled()};
  slots_.store(FrameKind::kSharedKey, slot, reference);
  undrawn_bytes_ = unsharpened_bytes_ = 0;
  wants_spine_ = false;
}

std::optional<Bytes> DenseCoder::encode(const SharedPicture& picture, const EncodeRequest& request) {
  const FrameRoom room = request.room.value();
  films_.watch(picture);
  const bool is_halved =
      films_.is_full_screen() && room.refill < kLeastFilmBytes * size_.width * size_.height;
  const SharedPicture input = is_halved ? halve_picture(*picture) : picture;
  const std::optional<Reference> reference = reference_at(input->size(), request);
  if (!reference) return std::nullopt;
  const SharedPicture held = slots_[request.read_slot].decoded;
  const bool is_scaled = reference->decoded != held;

  static const std::vector<bool> kNoCells;
  Scene scene{.picture = *input,
              .held = *reference->decoded,
              .original = *reference->original,
              .scroll = is_halved || is_scaled ? Shift{} : scroll_since(*reference, *input),
              .window = is_halved   ? Area{0, 0, input->size()}
                        : is_scaled ? Area{}
                                    : films_.window(),
              .is_spine = request.kind != FrameKind::kInner,
              .is_film = is_halved ? kNoCells : films_.is_film()};
  std::optional<Made> made = try_frame(scene, request, is_scaled);
  if (!made && !is_halved && !scene.window.is_empty() && films_.widen()) {
    scene.window = films_.window();
    made = try_frame(scene, request, is_scaled);
  }
  if (!made && !scene.window.is_empty()) {
    scene.window = {};
    made = try_frame(scene, request, is_scaled);
  }
  if (!made) return Bytes{};
  if (made->is_wrong) return std::nullopt;

  if (request.refresh_slot != kNoSlot)
    slots_.store(request.kind, request.refresh_slot,
                 {made->is_repeat ? held : witness_.keep(request), input, films_.scrolled()});
  // An inner frame sees only its own change, and what it drew is lost.
  const double lost =
      made->undrawn_bytes + made->unsharpened_bytes > 0 ? static_cast<double>(made->frame.size()) : 0;
  undrawn_bytes_ = scene.is_spine
                       ? made->undrawn_bytes
                       : std::max(undrawn_bytes_, made->undrawn_bytes > 0 ? made->undrawn_bytes + lost : 0);
  if (scene.is_spine) unsharpened_bytes_ = made->unsharpened_bytes;
  const double next_room = room.bytes - static_cast<double>(made->frame.size()) + room.refill;
  // Early steps are few, and the next turn of a page needs one.
  wants_spine_ =
      undrawn_bytes_ > 0
          ? next_room >= std::min((1.3 * undrawn_bytes_) + room.refill, kWorthASpine * room.window)
          : unsharpened_bytes_ > room.refill &&
                next_room >= std::min<double>((1.5 * unsharpened_bytes_) + room.refill, room.window);
  return std::move(made->frame);
}

// As a frame of that size finds it.
std::optional<DenseCoder::Reference> DenseCoder::reference_at(PictureSize size,
                                                              const EncodeRequest& request) {
  const Reference& reference = slots_[request.read_slot];
  if (reference.decoded->size() == size) return reference;
  const EncodeRequest look{.kind = FrameKind::kInner, .read_slot = request.read_slot};
  const std::optional<PictureView> shown =
      witness_.show(repeat_frame({size, size_}, look), look, reference.decoded);
  if (!shown) return std::nullopt;
  const auto scaled = std::make_shared<Picture>(*shown);
  return Reference{scaled, scaled, films_.scrolled()};
}

// The steps add up to more than a search would reach.
Shift DenseCoder::scroll_since(const Reference& reference, const Picture& picture) const {
  const Shift steps{films_.scrolled().right - reference.scrolled.right,
                    films_.scrolled().down - reference.scrolled.down};
  if (steps == Shift{}) return {};
  const Shift found = guess_change(*reference.original, picture).scroll;
  if (found != Shift{}) return found;
  return std::max(std::abs(steps.right), std::abs(steps.down)) <= kLongestScroll ? steps : Shift{};
}

// Gives nothing if it does not fit.
std::optional<DenseCoder::Made> DenseCoder::try_frame(const Scene& scene, const EncodeRequest& request,
                                                      bool is_scaled) {
  const FrameRoom room = request.room.value();
  const int level = level_of(request);
  const double bytes = room.bytes - kUpkeepBytes;
  Painter painter(scene, settled_);
  const double sketch = painter.bytes_to_sketch();
  const double for_polish = bytes - (kKeptForATurn * room.window);
  const double to_sharpen = painter.bytes_to_sharpen(kSharpQuantizer);
  const bool polishes =
      scene.is_spine && sketch + (2.5 * to_sharpen) <= std::max<double>(for_polish, room.refill);
  const int sharp = polishes ? kPolishQuantizer : kSharpQuantizer;
  const bool is_page_behind = undrawn_bytes_ + unsharpened_bytes_ + sketch > 2 * room.refill;

  FrameTools tools{.has_palettes = true};
  std::optional<FilmCoder::Film> film;
  if (!scene.window.is_empty()) {
    const PictureSize size = scene.window.size;
    const double share =
        static_cast<double>(size.width) * size.height / scene.picture.width(0) / scene.picture.height(0);
    const double steady = static_cast<double>(kCapturesInStep) * room.refill;
    const double step_bytes = is_page_behind ? steady * std::clamp(2 * share, 0.15, 1.0)
                                             : (0.9 * steady) + room.bytes - (0.6 * room.window);
    int quantizer = film_.quantizer_for(size, level, step_bytes);
    // One quantizer serves the whole frame, so a camera is made finer where the page is sharpened.
    if (painter.bytes_to_sharpen(sharp) > room.refill && film_.expected_bytes(size, level, sharp) < bytes / 4)
      quantizer = sharp;
    film = film_.encode(scene, level, quantizer,
                        (kFilmShares[level] * bytes) - std::min(sketch, bytes * (1 - share) / 2));
    if (!film) return std::nullopt;
    tools = film->tile.tools;
  }

  const double left = bytes - (film ? static_cast<double>(film->tile.data.size()) : 0);
  Painter::Allowance allowance{
      .bytes = std::min(
          left, std::max({kShares[level] * bytes, left - (kKeptForATurn * room.window),
                          painter.bytes_to_clear(), scene.scroll == Shift{} ? 0.5 * room.refill : 0}))};
  for (int tries = 0; tries < 3; ++tries, allowance.bytes = (allowance.bytes - kUpkeepBytes) / 2) {
    allowance.for_photos =
        std::max(0.25 * allowance.bytes, (scene.is_spine ? 0.6 : 0.9) * (allowance.bytes - sketch));
    allowance.for_sharpening =
        polishes
            ? std::min(allowance.bytes, std::max<double>(left - (kKeptForATurn * room.window), room.refill))
            : allowance.bytes;
    if (scene.scroll != Shift{})
      allowance.for_sharpening = std::min(allowance.for_sharpening, left - (kKeptForATurn * room.window));
    const double photo_step = painter.step_for_photos(allowance.for_photos);
    const bool has_coarse_photos = photo_step > step_of_quantizer(kSharpQuantizer);
    const int quantizer = film ? film->quantizer : has_coarse_photos ? quantizer_of_step(photo_step) : sharp;
    tools.quantizer_index = index_of_quantizer(quantizer);
    Painter::Painting painting = painter.paint(tools, quantizer, sharp, photo_step, allowance);
    if (film) {
      *std::ranges::find(painting.tiles, Bytes{}) = film->tile.data;
      smooth_film(tools, quantizer, painting.tiles.size() == 1);
      tools.deblocks_only_first_reference = painting.tiles.size() > 1;
    }
    if (!film && !is_scaled && painting.is_repeat && room.bytes >= kUpkeepBytes)
      return Made{repeat_frame({scene.picture.size(), size_}, request), painting.undrawn_bytes,
                  painting.unsharpened_bytes, true};
    Made made{write_frame({scene.picture.size(), size_}, request, tools, scene.window, painting.tiles),
              painting.undrawn_bytes, painting.unsharpened_bytes};
    if (made.frame.size() > room.bytes) continue;
    const std::optional<PictureView> shown =
        witness_.show(made.frame, request, slots_[request.read_slot].decoded);
    if (film && !(shown && (is_scaled || is_much_like(film->meant, shown->part(scene.window)))))
      return std::nullopt;
    made.is_wrong = !shown || !painter.is_shown_in(*shown);
    return made;
  }
  return std::nullopt;
}

}  // namespace holdfast::inline media
