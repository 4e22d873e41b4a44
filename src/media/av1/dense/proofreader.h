#pragma once

#include <future>

#include "media/av1/aom_decoder.h"
#include "media/av1/aom_encoder.h"
#include "media/av1/job_thread.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {

// libaom bends a vector that points far out of its window, where a decoder of the whole frame does not. The
// rest of the tile can then be misread. dav1d makes some picture of that, and only libaom's decoder tells.
// How a tile is read depends on no pixel, so this reads it in a blank frame that is only a little larger,
// beside the caller.
class Proofreader {
 public:
  std::future<bool> is_well_formed(PictureSize size, const Area& window, const LoneTile& tile) {
    const int left = std::min(window.left, kReach);
    const int top = std::min(window.top, kReach);
    const PictureSize part{left + window.size.width + std::min(size.width - window.right(), kReach),
                           top + window.size.height + std::min(size.height - window.bottom(), kReach)};
    const auto verdict = std::make_shared<std::promise<bool>>();
    std::future<bool> coming = verdict->get_future();
    thread_.post([this, verdict, part, place = Area{left, top, window.size}, tile] {
      verdict->set_value(
          accepts(part, splice_tile(part, {.kind = FrameKind::kInner, .read_slot = 0}, place, tile)));
    });
    return coming;
  }

 private:
  // No vector of libaom's points farther out.
  static constexpr int kReach = 128;

  bool accepts(PictureSize size, ByteView frame) {
    if (std::exchange(size_, size) != size) {
      key_ = AomEncoder(size, AomEncoder::kForPatches)
                 .encode(Picture(size), {.kind = FrameKind::kSharedKey}, {kCoarsestQuantizer, kFastestSpeed});
      decoder_.reset();
    }
    if (!decoder_) decoder_.emplace().accepts(key_);
    const bool is_accepted = decoder_->accepts(frame);
    if (!is_accepted) decoder_.reset();
    return is_accepted;
  }

  PictureSize size_;
  Bytes key_;
  std::optional<AomDecoder> decoder_;
  JobThread thread_;
};

}  // namespace holdfast::inline media
