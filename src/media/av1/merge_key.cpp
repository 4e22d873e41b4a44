#include "media/av1/merge_key.h"

#include "core/base/saturating.h"
#include "media/av1/frame_coder.h"

namespace holdfast::inline media {
namespace {

constexpr EncodeRequest kKey{.kind = FrameKind::kSharedKey};

// Plain paper, and then a frame that paints it. Viewers show only the second.
std::optional<Bytes> painted_key(const SharedPicture& picture, FrameRoom room) {
  FrameCoder coder(kDefaultMaxMbps);
  std::optional<Bytes> key = coder.encode({}, picture, {.kind = kKey.kind, .room = room});
  if (!key) return std::nullopt;
  room.bytes = minus_or_zero(room.for_merge_key(), key->size());
  const std::optional<Bytes> frame =
      coder.encode({}, picture, {.kind = FrameKind::kSpine, .read_slot = 0, .refresh_slot = 0, .room = room});
  if (!frame) return std::nullopt;
  key->insert(key->end(), frame->begin(), frame->end());
  return key;
}

}  // namespace

std::optional<Bytes> merge_key(const SharedPicture& picture, std::optional<FrameRoom> room) {
  if (room) return painted_key(picture, *room);
  SlotCoder coder(picture->size());
  Bytes key = coder.encode_key(picture, Quantizer::kUsual);
  return coder.keep(kKey, key) ? std::optional(std::move(key)) : std::nullopt;
}

}  // namespace holdfast::inline media
