#pragma once

#include <optional>

#include "core/base/terms.h"
#include "core/source/source.h"
#include "media/av1/capturer.h"
#include "media/av1/dense/dense_coder.h"
#include "media/av1/frame_fitter.h"
#include "media/av1/picture.h"
#include "media/av1/slot_coder.h"
#include "media/av1/spine.h"

namespace holdfast::inline media {

// Encodes the stream's frames as the core asks, within their room or else under the bit rate cap, and checks
// each with dav1d. It blocks, and has no clock. The caller sees to it that each slot read holds the
// reference.
class FrameCoder {
 public:
  explicit FrameCoder(double max_mbps, Duration playout = kDefaultPlayout) : fitter_(max_mbps, playout) {}

  // Gets ready for pictures of that size. If it is a new one, the slots are lost.
  void prepare(PictureSize size);
  // Makes another encoder's frame the only reference. The stream has its size, unless another is given.
  void resume(std::uint8_t slot, const SharedPicture& decoded, std::optional<PictureSize> stream_size = {});
  // Gives nothing if a viewer would not see the picture that libaom goes on from. The slots are then lost,
  // and it gives nothing until a key or resume(). It gives no bytes if the capture is put off, and the slots
  // are then as they were. `step_bytes` is the change since the capture before, if that is known.
  std::optional<Bytes> encode(Instant now, const SharedPicture& picture, const EncodeRequest& request,
                              std::uint32_t step_bytes = UINT32_MAX);
  // The frame just made took so long. A lecture that is short of cores gives up sharpness and size before
  // frames.
  void on_time_taken(Instant now, Duration took) { gearbox_.on_frame(now, took); }
  [[nodiscard]] Gearbox& gearbox() { return gearbox_; }
  [[nodiscard]] bool was_hurried() const { return was_hurried_; }
  // When the frame just made may leave, given that it is ready now.
  Instant release(Instant now) { return is_in_window_ ? now : fitter_.postpone_last(now); }
  // When a spine frame could draw more of a page, or kNever if it is whole.
  [[nodiscard]] Instant next_part_at() const;

  // No later join key will replay the frames made so far.
  void forget_page() { spine_.page.clear(); }

  // The newest spine frame.
  [[nodiscard]] const Spine& spine() const { return spine_; }

 private:
  std::optional<Bytes> encode_dense(Instant now, const SharedPicture& picture, const EncodeRequest& request,
                                    Gear gear);
  void extend_spine(const EncodeRequest& request, const SlotPicture& reference,
                    const FrameFitter::Fitted& frame);

  std::optional<SlotCoder> coder_;
  FrameFitter fitter_;
  Gearbox gearbox_{kCapturePeriod};
  std::optional<DenseCoder> dense_;  // if it made the last frame
  bool is_in_window_ = false;        // which the core keeps, and not under the fitter's cap
  bool was_hurried_ = false;
  bool has_slots_ = false;
  Spine spine_;
};

}  // namespace holdfast::inline media
