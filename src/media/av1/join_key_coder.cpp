#include "media/av1/join_key_coder.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <ranges>
#include <utility>

#include "core/base/terms.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/dense/repainter.h"
#include "media/av1/obu.h"

namespace holdfast::inline media {
namespace {

constexpr int kSide = 16;
// Differences up to this are taken for coding noise.
constexpr int kNoise = 2;
// A lossless key of a page takes two to five times the bytes of the frames that drew it.
constexpr std::size_t kMaxGrowth = 3;

struct Block {
  int x = 0;
  int y = 0;
};

std::vector<Block> blocks_of(const Picture& picture) {
  std::vector<Block> blocks;
  for (int y = 0; y + kSide <= picture.height(0); y += kSide) {
    for (int x = 0; x + kSide <= picture.width(0); x += kSide) blocks.push_back({x, y});
  }
  return blocks;
}

bool is_flat(const Picture& picture, Block block) {
  std::uint8_t least = 255;
  std::uint8_t most = 0;
  for (int y = block.y; y < block.y + kSide; ++y) {
    for (const std::uint8_t luma : ByteView(picture.row(0, y) + block.x, kSide)) {
      least = std::min(least, luma);
      most = std::max(most, luma);
    }
  }
  return most - least <= kNoise;
}

bool differs(const Picture& one, const Picture& other, Block block) {
  int sum = 0;
  for (int y = block.y; y < block.y + kSide; ++y) {
    const std::uint8_t* first = one.row(0, y) + block.x;
    const std::uint8_t* second = other.row(0, y) + block.x;
    for (int x = 0; x < kSide; ++x) sum += std::abs(first[x] - second[x]);
  }
  return sum > kSide * kSide * kNoise / 2;
}

bool is_much_the_same(const Picture& page, const Picture& now) {
  const std::vector<Block> blocks = blocks_of(now);
  const auto changed = std::ranges::count_if(blocks, [&](Block block) { return differs(page, now, block); });
  const auto detailed = std::ranges::count_if(blocks, [&](Block block) { return !is_flat(now, block); });
  return changed * 4 <= detailed;
}

// Whether every correction would be small.
bool has_stayed(const Spine& spine) {
  const Picture* next = spine.decoded.picture.get();
  for (const auto& frame : spine.page | std::views::reverse) {
    if (!is_much_the_same(*frame->decoded.picture, *next)) return false;
    next = frame->reference.picture.get();
  }
  return !spine.page.empty();
}

// A block of the commonest flat shade, if there is any.
Block background_of(const Picture& picture) {
  std::array<int, 256> counts{};
  Block commonest;
  int most = 0;
  for (const Block block : blocks_of(picture)) {
    if (!is_flat(picture, block)) continue;
    const int count = ++counts[picture.row(0, block.y)[block.x]];
    if (count > most) commonest = block;
    most = std::max(most, count);
  }
  return commonest;
}

// A flip takes little from the page before but its background and what stays, and those are cheap to send.
SharedPicture without_what_went(const Picture& before, const Picture& after) {
  auto kept = std::make_shared<Picture>(before);
  const Block background = background_of(before);
  for (const Block block : blocks_of(before)) {
    if (is_flat(before, block) || !differs(before, after, block)) continue;
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      const int halve = plane == 0 ? 0 : 1;
      const std::uint8_t shade = before.row(plane, background.y >> halve)[background.x >> halve];
      for (int y = 0; y < kSide >> halve; ++y) {
        std::fill_n(kept->row(plane, (block.y >> halve) + y) + (block.x >> halve), kSide >> halve, shade);
      }
    }
  }
  return kept;
}

std::size_t most_bytes(const Page& page) {
  std::size_t bytes = 0;
  for (const auto& frame : page) bytes += frame->payload.size();
  return std::min(kMaxGrowth * bytes, kMaxFrameBytes);
}

std::optional<Picture> decode(ByteView key) {
  return Dav1dDecoder().decode(key);
}

void append(Bytes& payload, ByteView frame) {
  payload.insert(payload.end(), frame.begin(), frame.end());
}

// libaom would name a lower level in its sequence header, which must not change within a stream.
Bytes smaller_key(const Picture& picture, const SlotCoder& stream) {
  Bytes key = AomEncoder(picture.size(), AomEncoder::kForScreens, stream.size())
                  .encode(picture, {.kind = FrameKind::kSharedKey}, {kLosslessQuantizer, kFastestSpeed});
  const ByteView own = sequence_header(key);
  const auto from = key.begin() + (own.data() - key.data());
  const ByteView header = sequence_header(stream.blank_key());
  key.insert(key.erase(from, from + std::ssize(own)), header.begin(), header.end());
  return key;
}

}  // namespace

std::optional<Bytes> JoinKeyCoder::encode(const Spine& spine) {
  const SharedPicture& picture = spine.decoded.picture;
  const PictureSize size = std::max(spine.stream_size, picture->size());
  if (!coder_ || coder_->size() != size) coder_.emplace(size);
  if (std::optional<Bytes> replayed = replay(spine)) return replayed;
  if (std::optional<Bytes> repainted = repaint_page(spine)) return repainted;
  Bytes key = picture->size() == size ? coder_->encode_key(picture, kLosslessQuantizer)
                                      : smaller_key(*picture, *coder_);
  if (decode(key) == *picture) return key;
  coder_.reset();
  return std::nullopt;
}

std::optional<Bytes> JoinKeyCoder::replay(const Spine& spine) {
  const Page& page = spine.page;
  if (!has_stayed(spine)) return std::nullopt;
  if (replayed_.empty() || replayed_[0] != page[0]) {
    replayed_ = {page[0]};
    replay_ = begin(*page[0]);
  }
  if (!replay_) return std::nullopt;
  while (replayed_.size() < page.size()) {
    const PageFrame& frame = *replayed_.emplace_back(page[replayed_.size()]);
    correct(*replay_, frame.reference);
    replay_->add(frame);
  }
  Replay whole = *replay_;
  correct(whole, spine.decoded);
  // A correction may be inexact, since libaom skips blocks even when it is to lose nothing.
  if (whole.payload.size() <= most_bytes(page) && decode(whole.payload) == *spine.decoded.picture)
    return std::move(whole.payload);
  replay_.reset();
  return std::nullopt;
}

std::optional<Bytes> JoinKeyCoder::repaint_page(const Spine& spine) {
  const Picture& picture = *spine.decoded.picture;
  const auto repainting = spine.canvas ? repaint(*spine.canvas, picture, coder_->blank_key()) : std::nullopt;
  if (!repainting) return std::nullopt;
  Bytes key = coder_->encode_key(repainting->rest, kLosslessQuantizer);
  append(key, repainting->frames);
  return decode(key) == picture ? std::optional(std::move(key)) : std::nullopt;
}

void JoinKeyCoder::Replay::add(const PageFrame& frame) {
  append(payload, frame.payload);
  shown = frame.decoded;
}

std::optional<JoinKeyCoder::Replay> JoinKeyCoder::begin(const PageFrame& flip) {
  Replay replay;
  if (!flip.reference.picture) {
    replay.add(flip);
    return replay;
  }
  const SharedPicture kept = without_what_went(*flip.reference.picture, *flip.decoded.picture);
  replay.payload = coder_->encode_key(kept, kLosslessQuantizer);
  replay.add(flip);
  std::optional<Picture> nearly = decode(replay.payload);
  if (!nearly) return std::nullopt;
  replay.shown.picture = std::make_shared<Picture>(*std::move(nearly));
  return replay;
}

void JoinKeyCoder::correct(Replay& replay, const SlotPicture& target) {
  const SlotPicture shown = std::exchange(replay.shown, target);
  if (shown.slot == target.slot && shown.picture == target.picture) return;
  coder_->start_from(shown.slot, shown.picture);
  const EncodeRequest request{
      .kind = FrameKind::kSpine, .read_slot = shown.slot, .refresh_slot = target.slot};
  append(replay.payload, coder_->predict(target.picture, request, {kLosslessQuantizer}, {}));
}

}  // namespace holdfast::inline media
