#include "media/replay/sparing_decoder.h"

#include <algorithm>
#include <utility>

#include "media/av1/obu.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {

std::optional<PictureView> SparingDecoder::show(const Frame& frame) {
  const FrameHeader& header = frame.header();
  if (is_key(header.kind)) repeats_.clear();
  const bool repeats = is_repeat(frame);
  const std::uint64_t picture = repeats ? slots_[header.read_slot].picture : ++pictures_;
  if (picture == shown_ && (header.refresh_slot == kNoSlot || slots_[header.refresh_slot].picture == picture))
    return std::nullopt;
  const std::optional<PictureView> view = decoder_.show(frame.payload());
  if (!view) {
    take_over();
    return std::nullopt;
  }
  slots_.store(header.kind, header.refresh_slot, {picture, view->size});
  return std::exchange(shown_, picture) == picture ? std::nullopt : view;
}

void SparingDecoder::pass(const Frame& frame) {
  show(frame);
  shown_ = 0;
}

Dav1dDecoder& SparingDecoder::take_over() {
  slots_ = {};
  shown_ = 0;
  return decoder_;
}

bool SparingDecoder::is_repeat(const Frame& frame) {
  const FrameHeader& header = frame.header();
  if (is_key(header.kind) || slots_[header.read_slot].picture == 0) return false;
  const PictureSize size = slots_[header.read_slot].size;
  Bytes& repeat = repeats_[{size.width, size.height, header.kind, header.read_slot, header.refresh_slot}];
  if (repeat.empty()) {
    repeat = repeat_frame(
        {size, stream_size()},
        {.kind = header.kind, .read_slot = header.read_slot, .refresh_slot = header.refresh_slot});
  }
  return std::ranges::equal(unwrap_frame(frame.payload()), unwrap_frame(repeat));
}

}  // namespace holdfast::inline media
