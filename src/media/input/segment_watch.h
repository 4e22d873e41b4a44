#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// FFmpeg keeps to the codec that a PID of MPEG-TS first had, and holds the last picture of one that stops. Of
// MP4 it keeps to the first header, and drops what goes back in time. This halts a playlist before such a
// segment, and has the next opening begin there.
class SegmentWatch {
 public:
  struct Part {
    std::string url;
    std::string offset;  // of its range of bytes, if it has one

    friend bool operator==(const Part&, const Part&) = default;
  };

  // Before a part is opened.
  bool passes_over(const Part& part);
  // And after. False if it is not to be read. FFmpeg takes a read beyond a range's `size` for a break.
  bool takes(const Part& part, AVIOContext& opened, std::size_t size);
  [[nodiscard]] bool has_header() const { return header_.has_value(); }
  [[nodiscard]] bool has_halted() const { return has_halted_; }
  void start_again();

 private:
  struct Segment {
    Part part;
    std::size_t hash;  // of its start, since a server may sign its URLs anew for each opening
  };

  bool strike_off(const auto& value, auto member);
  bool changes_streams(ByteView start);

  std::map<int, int> types_;                      // by PID
  std::optional<std::size_t> header_;             // a hash
  std::map<std::uint64_t, std::uint64_t> times_;  // at which the last fragment of each track began
  bool is_blind_to_mp4_ = false;
  std::vector<Segment> taken_;
  std::vector<Segment> to_pass_over_;
  bool has_halted_ = false;
};

}  // namespace holdfast::inline media
