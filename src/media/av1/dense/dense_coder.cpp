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
constexpr double kLargeFilm = 0.15;  // of the screen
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

double share_of(PictureSize part, PictureSize whole) {
  return static_cast<double>(part.width) * part.height / whole.width / whole.height;
}

// The slot's picture as a frame of that size finds it, or null if dav1d fails.
SharedPicture held_at(PictureSize size, SlotCoder& coder, std::uint8_t slot) {
  const SharedPicture& held = coder.decoded(slot);
  if (held->size() == size) return held;
  const EncodeRequest look{.kind = FrameKind::kInner, .read_slot = slot};
  const std::optional<PictureView> shown =
      coder.witness().show(repeat_frame({size, coder.size()}, look), look, held);
  return shown ? std::make_shared<Picture>(*shown) : nullptr;
}

// Of `bytes`, which the painter may spend. `spare` is what would leave enough for the turn of a page.
Painter::Allowance allowance_of(const Scene& scene, double bytes, double sketch, double spare,
                                std::optional<double> for_polish) {
  const double for_sharpening = scene.scroll != Shift{} ? spare : for_polish.value_or(bytes);
  return {.bytes = bytes,
          .for_photos = std::max(0.25 * bytes, (scene.is_spine ? 0.6 : 0.9) * (bytes - sketch)),
          .for_sharpening = std::min(bytes, for_sharpening),
          .for_clearing = bytes};
}

}  // namespace

std::optional<Bytes> DenseCoder::encode(SlotCoder& coder, const SharedPicture& picture,
                                        const EncodeRequest& request, FrameRoom room, Gear gear) {
  films_.watch(picture);
  Job job{coder, request, room, gear};
  SharedPicture input = picture;
  for (int left = halvings(job); left > 0; --left) input = halve_picture(*input);
  const bool is_halved = input != picture;
  const SharedPicture held = held_at(input->size(), coder, request.read_slot);
  if (!held) return std::nullopt;
  job.is_scaled = held != coder.decoded(request.read_slot);

  const std::vector<bool> no_cells;
  Scene scene{.picture = *input,
              .held = *held,
              .original = job.is_scaled ? *held : *coder.original(request.read_slot),
              .scroll = is_halved || job.is_scaled ? Shift{} : scroll_since(job, *input),
              .window = is_halved       ? Area{0, 0, input->size()}
                        : job.is_scaled ? Area{}
                                        : films_.window(),
              .is_spine = request.kind != FrameKind::kInner,
              .is_film = is_halved ? no_cells : films_.is_film()};
  std::optional<Made> made = try_frame(job, scene);
  if (!made && !is_halved && !scene.window.is_empty() && films_.widen()) {
    scene.window = films_.window();
    made = try_frame(job, scene);
  }
  if (!made && !scene.window.is_empty()) {
    scene.window = {};
    made = try_frame(job, scene);
  }
  if (!made) return Bytes{};
  if (made->is_wrong) return std::nullopt;

  if (request.refresh_slot != kNoSlot)
    coder.adopt(request, input, made->is_repeat ? held : coder.witness().keep(request));
  scrolled_.store(request.kind, request.refresh_slot, films_.scrolled());
  if (scene.is_spine) keep_coats(job, scene, held, *made);
  note(*made, scene.is_spine, room);
  return std::move(made->frame);
}

int DenseCoder::halvings(const Job& job) const {
  const PictureSize size = job.coder.size();
  if (!films_.is_full_screen())
    return job.gear == Gear::kSmall && share_of(films_.window().size, size) > kLargeFilm ? 1 : 0;
  // A reference may be no more than twice as large.
  if (job.gear == Gear::kSmall && job.coder.decoded(job.request.read_slot)->size() != size) return 2;
  const bool lacks_bytes = job.request.room && job.room.refill < kLeastFilmBytes * size.width * size.height;
  return lacks_bytes || job.gear != Gear::kFull ? 1 : 0;
}

void DenseCoder::keep_coats(const Job& job, const Scene& scene, const SharedPicture& held, Made& made) {
  const EncodeRequest& request = job.request;
  const SharedPicture& decoded = job.coder.decoded(request.refresh_slot);
  Painted painted{decoded};
  if (decoded->size() == job.coder.size()) {
    const Painted& read = canvases_[request.read_slot];
    const auto before =
        read.picture.lock() == held && read.canvas ? read.canvas : std::make_shared<Canvas>(*held);
    painted.canvas = std::make_shared<Canvas>(
        *before, Canvas::Frame{made.tools, scene.scroll, scene.window, *held, *decoded},
        std::move(made.cells));
  }
  canvases_.store(request.kind, request.refresh_slot, painted);
}

void DenseCoder::note(const Made& made, bool is_spine, FrameRoom room) {
  const auto bytes = static_cast<double>(made.frame.size());
  if (is_spine) {
    undrawn_bytes_ = made.undrawn_bytes;
    unsharpened_bytes_ = made.unsharpened_bytes;
  } else if (made.undrawn_bytes > 0) {
    undrawn_bytes_ = std::max(undrawn_bytes_, made.undrawn_bytes + bytes);  // what it drew will be lost
  }
  const double next_room = room.bytes - bytes + room.refill;
  // Early steps are few, and the next turn of a page needs one.
  wants_spine_ =
      undrawn_bytes_ > 0
          ? next_room >= std::min((kSketchDoubt * undrawn_bytes_) + room.refill, kWorthASpine * room.window)
          : unsharpened_bytes_ > room.refill &&
                next_room >= std::min<double>((1.5 * unsharpened_bytes_) + room.refill, room.window);
}

// The steps add up to more than a search would reach.
Shift DenseCoder::scroll_since(const Job& job, const Picture& picture) const {
  const Shift then = scrolled_[job.request.read_slot];
  const Shift steps{films_.scrolled().right - then.right, films_.scrolled().down - then.down};
  if (steps == Shift{}) return {};
  const Shift found = guess_change(*job.coder.original(job.request.read_slot), picture).scroll;
  if (found != Shift{}) return found;
  return std::max(std::abs(steps.right), std::abs(steps.down)) <= kLongestScroll ? steps : Shift{};
}

std::optional<FilmCoder::Film> DenseCoder::code_film(const Job& job, const Scene& scene,
                                                     const Painter& painter, int sharp) {
  const FrameRoom room = job.room;
  const int level = level_of(job.request);
  const double bytes = room.bytes - kUpkeepBytes;
  const PictureSize size = scene.window.size;
  const double share = share_of(size, scene.picture.size());
  const double sketch = painter.bytes_to_sketch();
  // It gives way to a page that is behind, and otherwise steers towards the room that is kept for a turn.
  const double steady = static_cast<double>(kCapturesInStep) * room.refill;
  const double step_bytes = undrawn_bytes_ + unsharpened_bytes_ + sketch > 2 * room.refill
                                ? steady * std::clamp(2 * share, 0.15, 1.0)
                                : (0.9 * steady) + room.bytes - (kKeptForATurn * room.window);
  int quantizer = film_.quantizer_for(size, level, step_bytes);
  // One quantizer serves the whole frame, so a camera is made finer where the page is sharpened.
  if (painter.bytes_to_sharpen(sharp) > room.refill && film_.expected_bytes(size, level, sharp) < bytes / 4)
    quantizer = sharp;
  return film_.encode(scene, level, quantizer,
                      (kFilmShares[level] * bytes) - std::min(sketch, bytes * (1 - share) / 2), job.gear);
}

// Gives nothing if it does not fit.
std::optional<DenseCoder::Made> DenseCoder::try_frame(const Job& job, const Scene& scene) {
  const FrameRoom room = job.room;
  const double kept = kKeptForATurn * room.window;
  const double bytes = room.bytes - kUpkeepBytes;
  Painter painter(scene, settled_);
  const double sketch = painter.bytes_to_sketch();
  const bool polishes = scene.is_spine && sketch + (2.5 * painter.bytes_to_sharpen(kSharpQuantizer)) <=
                                              std::max<double>(bytes - kept, room.refill);
  const int sharp = polishes ? kPolishQuantizer : kSharpQuantizer;
  const auto film = scene.window.is_empty() ? std::nullopt : code_film(job, scene, painter, sharp);
  if (!film && !scene.window.is_empty()) return std::nullopt;

  FrameTools tools = film ? film->tile.tools : FrameTools{.has_palettes = true};
  const FrameSize size{scene.picture.size(), job.coder.size()};
  const double left = bytes - (film ? static_cast<double>(film->tile.data.size()) : 0);
  const double for_edits = scene.scroll == Shift{} ? 0.5 * room.refill : 0;
  const auto for_polish = polishes ? std::optional(std::max<double>(left - kept, room.refill)) : std::nullopt;
  double most = std::min(left, std::max({kShares[level_of(job.request)] * bytes, left - kept,
                                         painter.bytes_to_clear(), for_edits}));
  for (int tries = 0; tries < 3; ++tries, most = (most - kUpkeepBytes) / 2) {
    Painter::Allowance allowance = allowance_of(scene, most, sketch, left - kept, for_polish);
    if (tries == 0) allowance.for_clearing = std::min(left, most + room.refill);
    const double photo_step = painter.step_for_photos(allowance.for_photos);
    const bool has_coarse_photos = photo_step > step_of_quantizer(kSharpQuantizer);
    const int quantizer = film ? film->quantizer : has_coarse_photos ? quantizer_of_step(photo_step) : sharp;
    tools.quantizer_index = index_of_quantizer(quantizer);
    Painter::Painting painting = painter.paint(tools, quantizer, sharp, photo_step, allowance);
    if (film) {
      *std::ranges::find(painting.tiles, Bytes{}) = film->tile.data;
      smooth_film(tools, quantizer, painting.tiles.size() == 1);
    }
    const bool is_repeat = !film && !job.is_scaled && painting.is_repeat;
    Made made{is_repeat ? repeat_frame(size, job.request)
                        : write_frame(size, job.request, tools, scene.window, painting.tiles),
              painting.undrawn_bytes,
              painting.unsharpened_bytes,
              is_repeat,
              tools,
              std::move(painting.cells)};
    if (made.frame.size() > room.bytes) continue;
    return is_repeat ? made : check(job, scene, painter, film, std::move(made));
  }
  return std::nullopt;
}

// Gives nothing if the film has not come through its splice.
std::optional<DenseCoder::Made> DenseCoder::check(const Job& job, const Scene& scene, const Painter& painter,
                                                  const std::optional<FilmCoder::Film>& film, Made made) {
  std::future<bool> is_well_formed;
  if (film && scene.window.size != scene.picture.size())
    is_well_formed = proofreader_.is_well_formed(scene.picture.size(), scene.window, film->tile);
  const std::optional<PictureView> shown =
      job.coder.witness().show(made.frame, job.request, job.coder.decoded(job.request.read_slot));
  const bool has_film =
      !film || (shown && (job.is_scaled || is_much_like(film->meant, shown->part(scene.window))));
  made.is_wrong = !shown || !painter.is_shown_in(*shown);
  if ((is_well_formed.valid() && !is_well_formed.get()) || !has_film) return std::nullopt;
  return made;
}

}  // namespace holdfast::inline media
