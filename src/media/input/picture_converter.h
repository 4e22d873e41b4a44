#pragma once

#include <tuple>

#include "media/av1/picture.h"
#include "media/input/ffmpeg.h"
#include "media/input/still_holder.h"

namespace holdfast::inline media {

// The size at which a picture is streamed: its own, but even, and shrunk if it has more pixels than
// 2560x1600.
PictureSize streamed_size(PictureSize shown);

// Converts frames of any size and pixel format, which may change from one to the next.
class PictureConverter {
 public:
  // Null if FFmpeg cannot read that format. It keeps a reference to the frame's pixels until the next call.
  SharedPicture convert(const AVFrame& frame);

 private:
  void configure(const AVFrame& frame);
  [[nodiscard]] bool band_changed(const AVFrame& frame, int top) const;
  PictureView scale(const AVFrame& frame, int top, int rows);

  std::tuple<int, int, int, int, AVColorSpace, AVColorRange> layout_{};
  Owned<SwsContext> scaler_;
  Owned<AVFrame> scaled_;  // the scaler may write past the end of a row, which a Picture has no room for
  PictureSize from_;
  PictureSize to_;
  // A desktop comes as RGB, which is slow to convert, and most of it does not change.
  bool in_bands_ = false;
  Owned<AVFrame> last_frame_;
  SharedPicture last_picture_;
  StillHolder holder_;  // for all others
};

}  // namespace holdfast::inline media
