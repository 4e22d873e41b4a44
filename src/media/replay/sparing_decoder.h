#pragma once

#include <map>

#include "core/base/slots.h"
#include "core/wire/frame.h"
#include "media/av1/dav1d_decoder.h"

namespace holdfast::inline media {

// Most of a lecture's frames only repeat a picture, and dav1d would copy all of it for each. This passes over
// those that change neither a slot nor what is shown.
class SparingDecoder {
 public:
  // Nothing if the picture is the last one, or the frame is damaged.
  std::optional<PictureView> show(const Frame& frame);
  // For a frame that must not be shown.
  void pass(const Frame& frame);
  // Whoever uses that may change any slot.
  Dav1dDecoder& take_over();
  [[nodiscard]] PictureSize stream_size() const { return decoder_.stream_size(); }

 private:
  struct Held {
    std::uint64_t picture = 0;  // the same for the same pixels, and zero if unknown
    PictureSize size;
  };

  [[nodiscard]] bool is_repeat(const Frame& frame);

  Dav1dDecoder decoder_;
  Slots<Held> slots_;
  std::uint64_t shown_ = 0;
  std::uint64_t pictures_ = 0;
  std::map<std::tuple<int, int, FrameKind, std::uint8_t, std::uint8_t>, Bytes>
      repeats_;  // since the last key
};

}  // namespace holdfast::inline media
