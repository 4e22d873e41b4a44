#include "media/av1/dense/repainter.h"

#include <map>
#include <ranges>
#include <set>

#include "media/av1/dav1d_decoder.h"
#include "media/av1/dense/pen.h"
#include "media/av1/dense/survey.h"
#include "media/av1/dense/tile_writer.h"

namespace holdfast::inline media {
namespace {

using From = Cell::From;
using Coats = std::vector<const Coat*>;

// Each takes a joiner's decoder a few milliseconds, however little it paints.
constexpr std::size_t kMostLayers = 16;
// A frame that paints less than this costs more than it saves.
constexpr std::size_t kLeastCoats = 4;
constexpr int kBlockSide = 8;
// In such a block. The painter leaves as much of a change on the screen itself.
constexpr int kNoise = 8 * 8 * kBlockSide * kBlockSide;
constexpr std::uint8_t kKeySlot = 0;
constexpr std::uint8_t kLayerSlot = 1;
constexpr std::uint8_t kPlainShade = 128;

// One frame of the key. All its residues have one quantizer, and all its moves one vector.
struct Layer {
  Coats coats;
  std::optional<unsigned> quantizer_index;
  std::optional<Coat::Move> move;
};

// The squared error of a small block's luma, less that of its mean.
int unrest_of(const Square& one, const Square& other, int left, int top) {
  int sum = 0;
  int squares = 0;
  for (int y = top; y < top + kBlockSide; ++y) {
    for (int at = (y * kCellSide) + left; at < (y * kCellSide) + left + kBlockSide; ++at) {
      const int difference = one.plane(0)[at] - other.plane(0)[at];
      sum += difference;
      squares += difference * difference;
    }
  }
  return squares - (sum * sum / (kBlockSide * kBlockSide));
}

// A coarse likeness explains some of what is there now. Other content only adds to it, even beside what
// stays.
bool is_likeness(const Square& then, const Square& now) {
  static const Square plain;
  for (int top = 0; top < kCellSide; top += kBlockSide) {
    for (int left = 0; left < kCellSide; left += kBlockSide) {
      const int error = unrest_of(now, then, left, top);
      if (error > kNoise && error > (2 * unrest_of(now, plain, left, top)) + kNoise) return false;
    }
  }
  return !is_other(now, then, false);
}

// The coats under the wanted cells, the oldest first, less those whose content is no longer on the screen.
Coats coats_of(const Canvas& canvas, const Picture& picture, const std::vector<bool>& is_wanted) {
  const Grid grid(picture.size());
  const auto still_shows = [&](const Coat& coat, Shift since) {
    if (!coat.paint) return true;
    const Area now = source_of(grid.area(coat.number), From::kMoved, {-since.right, -since.down});
    if (!Area{0, 0, picture.size()}.holds(now)) return false;
    // A residue that rubs something out shows it too.
    const Square square(picture.view(), now);
    return is_likeness(coat.paint->pixels, square) &&
           (!coat.paint->found || is_likeness(*coat.paint->found, square));
  };
  Coats coats;
  std::set<std::tuple<const Coat*, int, int>> seen;
  std::vector<std::pair<const Coat*, Shift>> left;
  for (int number = 0; number < grid.count(); ++number) {
    if (is_wanted[number] && canvas.top()[number]) left.emplace_back(canvas.top()[number].get(), Shift{});
  }
  while (!left.empty()) {
    const auto [coat, since] = left.back();
    left.pop_back();
    if (!seen.emplace(coat, since.right, since.down).second || !still_shows(*coat, since)) continue;
    coats.push_back(coat);
    const Shift before{since.right + coat->move.scroll.right, since.down + coat->move.scroll.down};
    for (const auto& under : coat->under) left.emplace_back(under.get(), before);
  }
  // A frame's moves read what the rest of it paints over.
  std::ranges::sort(coats, {},
                    [](const Coat* coat) { return std::tuple(coat->step, !coat->is_moved(), coat->number); });
  coats.erase(std::unique(coats.begin(), coats.end()), coats.end());
  return coats;
}

// Puts each coat in the first layer that can have it.
class Layering {
 public:
  Layering(const Grid& grid, const Coats& coats) : free_from_(grid.count()), ready_(grid.count(), 1) {
    for (auto first = coats.begin(); first != coats.end();) {
      const auto last = std::find_if(first + 1, coats.end(), [&](const Coat* coat) {
        return !coat->is_moved() || !(*first)->is_moved() || coat->step != (*first)->step;
      });
      place({first, last});
      first = last;
    }
  }

  // The first is always kept, since the others read it. Of the rest it leaves out those that paint least.
  std::vector<Layer> take() {
    while (layers_.size() > 1) {
      const auto least = std::ranges::min_element(layers_ | std::views::drop(1), {},
                                                  [](const Layer& layer) { return layer.coats.size(); });
      if (layers_.size() <= kMostLayers && least->coats.size() >= kLeastCoats) break;
      layers_.erase(least);
    }
    return std::move(layers_);
  }

 private:
  // One coat, or all the moves of a frame.
  void place(std::span<const Coat* const> coats) {
    std::size_t at = 0;
    std::optional<unsigned> quantizer_index;
    for (const Coat* coat : coats) {
      at = std::max(at, free_from_[coat->number]);
      for (const auto& under : coat->under) at = std::max(at, ready_[under->number]);
      if (coat->paint && coat->paint->cell.has_residue()) quantizer_index = coat->paint->quantizer_index;
    }
    const auto move = coats[0]->is_moved() ? std::optional(coats[0]->move) : std::nullopt;
    const auto agree = [](const auto& one, const auto& other) { return !one || !other || one == other; };
    while (at < layers_.size() &&
           !(agree(layers_[at].quantizer_index, quantizer_index) && agree(layers_[at].move, move)))
      ++at;
    layers_.resize(std::max(layers_.size(), at + 1));
    Layer& layer = layers_[at];
    if (quantizer_index) layer.quantizer_index = quantizer_index;
    if (move) layer.move = move;
    for (const Coat* coat : coats) {
      layer.coats.push_back(coat);
      free_from_[coat->number] = ready_[coat->number] = at + 1;
      for (const auto& under : coat->under)
        free_from_[under->number] = std::max(free_from_[under->number], at);
    }
  }

  std::vector<Layer> layers_{1};
  // For each cell, the first layer that may paint over it, and the first that may read it.
  std::vector<std::size_t> free_from_;
  std::vector<std::size_t> ready_;
};

// A fresh cell had other neighbours when it was painted. Where these may give another guess, it is spelt out.
Cell spelt_out(const Coat::Paint& paint, const std::optional<std::array<std::uint8_t, 3>>& guesses,
               Pen& pen) {
  Cell cell = paint.cell;
  const auto differs = [&](int plane) { return !guesses || (*guesses)[plane] != paint.guesses[plane]; };
  if (cell.shades[0].empty() && differs(0)) pen.fill(cell, paint.guesses[0]);
  if (cell.shades[1].empty() && (differs(1) || differs(2)))
    pen.tint(cell, paint.guesses[1], paint.guesses[2]);
  return cell;
}

// The first layer reads nothing, so that no layer depends on the key.
Bytes write_layer(const Layer& layer, PictureSize size, bool is_first) {
  const Grid grid(size);
  Coats coats(grid.count());
  for (const Coat* coat : layer.coats) coats[coat->number] = coat;
  std::vector<const Square*> fresh(grid.count());  // whose pixels are therefore known
  std::map<std::array<std::uint8_t, 3>, Square> plain;
  const auto guesses_at = [&](int left, int top) -> std::optional<std::array<std::uint8_t, 3>> {
    const int number = grid.number_at(left, top);
    const Square* const above = top > 0 ? fresh[number - grid.columns()] : nullptr;
    const Square* const beside = left > 0 ? fresh[number - 1] : nullptr;
    if ((top > 0 && above == nullptr) || (left > 0 && beside == nullptr) ||
        !is_whole_cell(grid.area(number).size))
      return std::nullopt;
    return std::array{guess_between(above, beside, 0), guess_between(above, beside, 1),
                      guess_between(above, beside, 2)};
  };
  Pen pen;
  const auto choose = [&](int left, int top, std::size_t /*bytes*/) -> Cell {
    const int number = grid.number_at(left, top);
    const Coat* const coat = coats[number];
    if (coat == nullptr && !is_first) return {};
    if (coat != nullptr && !coat->paint) return {.from = From::kMoved};
    if (coat != nullptr && coat->paint->cell.from != From::kFresh) return coat->paint->cell;
    const auto guesses = guesses_at(left, top);
    if (coat != nullptr) {
      fresh[number] = &coat->paint->pixels;
      return spelt_out(*coat->paint, guesses, pen);
    }
    if (guesses) {
      Square& square = plain[*guesses];
      for (int plane = 0; plane < Picture::kPlanes; ++plane)
        std::ranges::fill(square.plane(plane), (*guesses)[plane]);
      fresh[number] = &square;
    }
    return {.from = From::kFresh};
  };
  const Coat::Move move = layer.move.value_or(Coat::Move{});
  FrameTools tools{.has_palettes = true, .filter = move.filter};
  tools.quantizer_index = layer.quantizer_index.value_or(tools.quantizer_index);
  const EncodeRequest request{.kind = FrameKind::kSpine, .read_slot = kLayerSlot, .refresh_slot = kLayerSlot};
  return write_frame(size, request, tools, {}, {write_tile({0, 0, size}, tools, move.scroll, choose)});
}

// Takes each cell from the layers, or else from the key.
Bytes write_whole(PictureSize size, const std::vector<bool>& is_painted) {
  const Grid grid(size);
  const FrameTools tools{.slot_of_moves = kKeySlot};
  const Bytes tile = write_tile({0, 0, size}, tools, {}, [&](int left, int top, std::size_t /*bytes*/) {
    return Cell{.from = is_painted[grid.number_at(left, top)] ? From::kStill : From::kMoved};
  });
  return write_frame(size, {.kind = FrameKind::kJoinKey, .read_slot = kLayerSlot}, tools, {}, {tile});
}

// Gives the layers, and narrows `is_painted` to the cells that they arrive at.
Bytes write_layers(const Coats& coats, const Picture& picture, ByteView any_key,
                   std::vector<bool>& is_painted) {
  const Grid grid(picture.size());
  Bytes frames;
  for (const Layer& layer : Layering(grid, coats).take()) {
    const Bytes frame = write_layer(layer, picture.size(), frames.empty());
    frames.insert(frames.end(), frame.begin(), frame.end());
  }
  Dav1dDecoder decoder;
  decoder.show(any_key);
  const std::optional<PictureView> shown = decoder.show(frames);
  for (int number = 0; number < grid.count(); ++number)
    is_painted[number] = shown && shown->part(grid.area(number)) == picture.part(grid.area(number));
  return frames;
}

std::ptrdiff_t count_paints(const Coats& coats) {
  return std::ranges::count_if(coats, [](const Coat* coat) {
    return coat->paint && (coat->paint->cell.has_residue() || !coat->paint->cell.maps[0].empty());
  });
}

}  // namespace

std::optional<Repainting> repaint(const Canvas& canvas, const Picture& picture, ByteView any_key) {
  const Grid grid(picture.size());
  std::vector<bool> is_painted(grid.count(), true);
  const Coats coats = coats_of(canvas, picture, is_painted);
  if (count_paints(coats) < std::ssize(is_painted) / 100) return std::nullopt;
  Bytes frames = write_layers(coats, picture, any_key, is_painted);
  if (const Coats of_use = coats_of(canvas, picture, is_painted);
      count_paints(of_use) * 10 < count_paints(coats) * 9)
    frames = write_layers(of_use, picture, any_key, is_painted);
  const Bytes whole = write_whole(picture.size(), is_painted);
  frames.insert(frames.end(), whole.begin(), whole.end());

  auto rest = std::make_shared<Picture>(picture.size(), Picture::Unfilled{});
  std::fill_n(rest->row(0, 0), picture.bytes().size(), kPlainShade);
  for (int number = 0; number < grid.count(); ++number) {
    const Area area = grid.area(number);
    if (!is_painted[number]) rest->paste(picture.part(area), area.left, area.top);
  }
  return Repainting{std::move(rest), std::move(frames)};
}

}  // namespace holdfast::inline media
