#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Makes a decoded frame look as a player would show it: upright, in its true shape, without the combs of
// interlacing, and in the range and the colours of BT.709. Most frames need none of this, and are not copied.
class PictureCorrector {
 public:
  explicit PictureCorrector(const AVStream& stream);

  // Such a frame is not to be shown.
  [[nodiscard]] bool is_bottom_field(const AVFrame& frame) const;
  // Changes the frame in place, and holds none back. False if FFmpeg cannot.
  bool correct(AVFrame& frame);

 private:
  bool build_graph(const AVFrame& frame, const std::string& filters);

  AVRational stream_aspect_;
  bool has_lone_fields_;  // if it is interlaced; other codecs weave two into a frame
  std::string turn_;      // filters; a stream may say which way is up only once
  std::tuple<int, int, int, std::string> built_for_{};
  Owned<AVFilterGraph> graph_;
};

}  // namespace holdfast::inline media
