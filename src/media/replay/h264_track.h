#pragma once

#include <optional>

#include "media/av1/picture.h"
#include "media/replay/packet_coder.h"

namespace holdfast::inline media {

// Codes pictures of one size: each that has changed, and a still one only now and then.
class H264Track {
 public:
  // With no threads, it takes every core.
  H264Track(const PictureView& first, ReplayTime from, int threads);

  void show(const PictureView& picture, ReplayTime at);
  // All since the last cut, which begins with a key and lasts exactly until `at`.
  Packets cut(ReplayTime at);

  [[nodiscard]] const Picture& picture() const { return picture_; }
  [[nodiscard]] const AVCodecContext& context() const { return coder_.context(); }

 private:
  void code_until(ReplayTime until);

  Picture picture_;
  PacketCoder coder_;
  Packets packets_;
  ReplayTime next_at_;
};

}  // namespace holdfast::inline media
