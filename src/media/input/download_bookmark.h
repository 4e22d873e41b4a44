#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "media/input/demuxer.h"

namespace holdfast::inline media {

// Remembers what an answer with no length has played. In real time, it may be a live stream or a recording,
// and only the next answer tells: a recording's is the same again. So is a still and silent slide's, which
// therefore tells nothing.
class DownloadBookmark {
 public:
  enum class Found : std::uint8_t {
    kMore,      // the demuxer's next packets are to be played
    kPartOfIt,  // the answer broke off before all that was played had come again
    kAllOfIt,   // it had just what was played
  };

  void on_played(const AVPacket& packet, const Demuxer& demuxer);
  // What has been played is more than one slide in silence.
  void on_change();
  // `on_long_repeat` is called for each packet once the answer has been the same for some seconds, and beyond
  // such a slide. If that was all, it is played again.
  Found pass_over_played(Demuxer& demuxer, const std::function<void()>& on_long_repeat);

 private:
  using Counts = std::map<int, std::size_t>;

  [[nodiscard]] bool is_all(Counts& repeated) const;

  std::map<int, std::vector<std::uint32_t>> played_;  // hashes, by stream
  std::optional<std::size_t> changed_at_;             // in packets of all streams
};

}  // namespace holdfast::inline media
