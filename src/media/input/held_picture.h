#pragma once

#include <cstdint>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Tells when FFmpeg's parser holds a whole picture that came over RTP, and the sender has no more for now.
// The parser would keep it until the next begins, since it is not told of RTP's marker.
class HeldPicture {
 public:
  // Between any two RTP packets, and while none comes.
  void look(const AVFormatContext& input, Duration waited_since_last_look);
  [[nodiscard]] bool is_still() const;
  // A parser that starts afresh loses its first picture's timestamp.
  void restore_stamp(AVPacket& picture);

 private:
  std::int64_t parsed_bytes_ = 0;
  bool is_marked_ = false;  // the last packet that the parser was given
  std::int64_t first_stamp_ = AV_NOPTS_VALUE;
  Duration waited_{};
};

}  // namespace holdfast::inline media
