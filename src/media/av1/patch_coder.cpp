#include "media/av1/patch_coder.h"

#include "media/av1/splice.h"
#include "media/av1/still_tile.h"

namespace holdfast::inline media {
namespace {

constexpr int kSide = Picture::kBandRows;
// A block may predict from beyond the window, where libaom and a decoder see different pixels. With this much
// still ground round the change, that is rare.
constexpr int kMargin = 16;
// In one pixel, and in a block's mean.
constexpr int kFaint = 24;
constexpr int kFaintShade = 2;
constexpr std::array kWindows{PictureSize{192, 192}, PictureSize{448, 320}, PictureSize{1024, 640}};

std::vector<Area> changed_blocks(const Picture& before, const Picture& after) {
  std::vector<Area> blocks;
  const auto [width, height] = after.size();
  for (int top = 0; top < height; top += kSide) {
    const Area band = after.band(top);
    if (before.shares_band(after, top) || before.part(band) == after.part(band)) continue;
    for (int left = 0; left < width; left += kSide) {
      const Area block{left, top, {std::min(kSide, width - left), band.size.height}};
      if (before.part(block) != after.part(block)) blocks.push_back(block);
    }
  }
  return blocks;
}

bool is_faint(const PictureView& before, const PictureView& after) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    int most = 0;
    int sum = 0;
    for (int y = 0; y < after.rows(plane); ++y) {
      const std::uint8_t* then = before.row(plane, y).data();
      for (const std::uint8_t now : after.row(plane, y)) {
        most = std::max(most, std::abs(now - *then));
        sum += now - *then++;
      }
    }
    if (most > kFaint || std::abs(sum) > kFaintShade * after.rows(plane) * std::ssize(after.row(plane, 0)))
      return false;
  }
  return true;
}

// The smallest that holds them, unless it is so large that it saves little.
std::optional<Area> window_round(const std::vector<Area>& blocks, PictureSize size) {
  const auto [first, last] = std::ranges::minmax(blocks, {}, &Area::left);
  const auto start = [](int change, int length, int whole) {
    const int latest = whole - length + kSuperblock - 1;
    return std::max(0, std::min(change - kMargin, latest)) / kSuperblock * kSuperblock;
  };
  // AV1's levels allow no tile of under 8 pixels.
  const auto cut = [](int length, int left_over) { return left_over < length + 8 ? left_over : length; };
  for (const auto [width, height] : kWindows) {
    Area window{start(first.left, width, size.width), start(blocks.front().top, height, size.height)};
    window.size = {cut(width, size.width - window.left), cut(height, size.height - window.top)};
    if (2 * window.size.width * window.size.height > size.width * size.height) break;
    if (window.right() >= std::min(last.right() + kMargin, size.width) &&
        window.bottom() >= std::min(blocks.back().bottom() + kMargin, size.height))
      return window;
  }
  return std::nullopt;
}

}  // namespace

AomEncoder& PatchCoder::encoder_for(PictureSize window) {
  const auto [place, is_new] = encoders_.try_emplace(window, window, AomEncoder::kForPatches);
  if (is_new) place->second.warm_up();
  return place->second;
}

std::optional<PatchCoder::Patch> PatchCoder::encode(const Picture& picture, const Picture& original,
                                                    const SharedPicture& reference,
                                                    const EncodeRequest& request, Effort effort,
                                                    Witness& witness) {
  const PictureSize size = picture.size();
  std::vector<Area> blocks = changed_blocks(original, picture);
  // The presenter's codec goes on mending a page for a second or two. The next spine frame will bring that.
  if (request.kind == FrameKind::kInner && !blocks.empty() && effort.speed == kUsualSpeed &&
      !window_round(blocks, size)) {
    std::erase_if(blocks,
                  [&](const Area& block) { return is_faint(original.part(block), picture.part(block)); });
  }
  if (blocks.empty()) return Patch{.frame = repeat_frame(size, request), .is_repeat = true};
  const std::optional<Area> window = window_round(blocks, size);
  if (!window) return std::nullopt;

  // The still blocks are given as viewers have them, so nothing is spent on them.
  Picture input(reference->part(*window));
  AomEncoder& encoder = encoder_for(window->size);
  encoder.load(0, input);
  encoder.encode(input, {.kind = FrameKind::kSpine, .read_slot = 0}, {kCoarsestQuantizer, kFastestSpeed});
  for (const Area& block : blocks)
    input.paste(picture.part(block), block.left - window->left, block.top - window->top);
  std::optional<Bytes> frame = splice_frame(
      size, request, *window, encoder.encode(input, {.kind = FrameKind::kInner, .read_slot = 0}, effort));
  const std::optional<PictureView> shown = frame ? witness.show(*frame, request, reference) : std::nullopt;
  if (!shown || shown->part(*window) != encoder.reconstruction()) return std::nullopt;
  return Patch{*std::move(frame)};
}

}  // namespace holdfast::inline media
