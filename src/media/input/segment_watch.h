#pragma once

#include <map>
#include <string>
#include <vector>

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Whether a playlist, which FFmpeg has read, marks a place where its codecs may change.
bool has_discontinuity(AVIOContext& playlist);

// FFmpeg keeps to the codec that a PID first had. This halts a playlist before a segment of MPEG-TS that
// gives one another, and has the next opening begin there.
class SegmentWatch {
 public:
  // Before a part is opened.
  bool passes_over(const std::string& url);
  // And after. False if it is not to be read.
  bool takes(const std::string& url, AVIOContext& part);
  [[nodiscard]] bool has_halted() const { return has_halted_; }
  void start_again();

 private:
  struct Segment {
    std::string url;
    std::size_t hash;  // of its start, since a server may sign its URLs anew for each opening
  };

  bool strike_off(const auto& value, auto member);

  std::map<int, int> types_;  // by PID
  std::vector<Segment> taken_;
  std::vector<Segment> to_pass_over_;
  bool has_halted_ = false;
};

}  // namespace holdfast::inline media
