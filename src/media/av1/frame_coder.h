#pragma once

#include <optional>

#include "core/base/slots.h"
#include "core/source/source.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/picture.h"
#include "media/av1/quantizer.h"
#include "media/av1/slot_coder.h"
#include "media/av1/spine.h"

namespace holdfast::inline media {

// Encodes the stream's frames as the core asks, under the bit rate cap, and checks each with dav1d. It
// blocks, and has no clock. The caller sees to it that each slot read holds the reference.
class FrameCoder {
 public:
  explicit FrameCoder(double max_mbps) : quantizer_(max_mbps) {}

  // Gets ready for pictures of that size. If it is a new one, the slots are lost.
  void prepare(PictureSize size);
  // Makes another encoder's frame the only reference.
  void resume(std::uint8_t slot, const SharedPicture& decoded);
  // Gives nothing if a viewer would not see the picture that libaom goes on from. The slots are then lost,
  // and it gives nothing until a key or resume(). `step_bytes` is the change since the capture before, if
  // that is known.
  std::optional<Bytes> encode(Instant now, const SharedPicture& picture, const EncodeRequest& request,
                              std::uint32_t step_bytes = UINT32_MAX);

  // No later join key will replay the frames made so far.
  void forget_page() { spine_.page.clear(); }

  // The newest spine frame.
  [[nodiscard]] const Spine& spine() const { return spine_; }

 private:
  void extend_spine(const EncodeRequest& request, PictureView decoded, const Bytes& payload,
                    std::uint32_t guessed_bytes, Quality quality);

  std::optional<SlotCoder> coder_;
  Dav1dDecoder viewer_;
  Quantizer quantizer_;
  bool has_slots_ = false;
  Slots<SharedPicture> spine_pictures_;
  Spine spine_;
};

}  // namespace holdfast::inline media
