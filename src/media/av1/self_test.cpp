#include "media/av1/self_test.h"

#include "core/base/terms.h"
#include "media/av1/frame_coder.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {
namespace {

// Edges that move and a gradient that does not, at a size that leaves part of a block at each side.
SharedPicture pattern(int step) {
  auto picture = std::make_shared<Picture>(PictureSize{162, 98});
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    for (int y = 0; y < picture->height(plane); ++y) {
      for (int x = 0; x < picture->width(plane); ++x) {
        const bool is_ink = ((x + step) / 3 * ((y + (5 * step)) / 4) % 7) < 2;
        picture->row(plane, y)[x] = static_cast<std::uint8_t>(is_ink ? 30 : 60 + x + (y / 4));
      }
    }
  }
  return picture;
}

// No repeat is checked later.
bool repeats_exactly(const SharedPicture& picture) {
  const EncodeRequest request{.kind = FrameKind::kInner, .read_slot = 0};
  Witness witness(SlotCoder(picture->size()).blank_key());
  return witness.show(repeat_frame(picture->size(), request), request, picture) == picture->view();
}

}  // namespace

bool encoder_and_decoder_agree() {
  FrameCoder leader(kDefaultMaxMbps);
  if (!leader.encode({}, pattern(0), {.kind = FrameKind::kSharedKey})) return false;

  FrameCoder standby(kDefaultMaxMbps);
  standby.resume(0, leader.spine().decoded.picture);
  return standby.encode({}, pattern(1), {.kind = FrameKind::kSpine, .read_slot = 0, .refresh_slot = 1}) &&
         standby.encode({}, pattern(2), {.kind = FrameKind::kInner, .read_slot = 1}) &&
         standby.encode({}, pattern(3), {.kind = FrameKind::kSpine, .read_slot = 1, .refresh_slot = 2}) &&
         repeats_exactly(pattern(4)) && JoinKeyCoder().encode(standby.spine());
}

}  // namespace holdfast::inline media
