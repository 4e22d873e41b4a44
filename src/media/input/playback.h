#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "media/av1/av1_source.h"
#include "media/input/demuxer.h"
#include "media/input/splicer.h"
#include "media/input/timeline.h"
#include "media/input/track.h"

namespace holdfast::inline media {

struct WantedTracks {
  bool pictures = true;  // whoever brings the pictures sets the source's state
  bool sound = true;
};

// Plays one opening of an input.
class Playback {
 public:
  Playback(Demuxer& demuxer, const InputPlace& place, WantedTracks wanted, Av1Source& output);
  Playback(const Playback&) = delete;
  Playback& operator=(const Playback&) = delete;
  ~Playback() { demuxer_.on_waiting({}); }

  // Succeeds if the input came to its end.
  tl::expected<void, std::string> run(const std::stop_token& stop);

  [[nodiscard]] bool was_a_still() const {
    return pictures_.track && pictures_.track->packets() == 1 && !sound_.track;
  }

 private:
  // A track, and the stream that feeds it now.
  struct Route {
    std::optional<Track> track;
    int generation = 0;
    int stream_index = -1;
    AVCodecID codec = AV_CODEC_ID_NONE;
  };

  tl::expected<void, std::string> deliver(const std::stop_token& stop, Owned<AVPacket> packet);
  [[nodiscard]] Duration patience() const;
  void notice_silence();
  bool display_resized(const std::stop_token& stop);

  Demuxer& demuxer_;
  const InputPlace& place_;
  WantedTracks wanted_;
  Av1Source& output_;
  const Duration latency_;
  Instant next_display_check_ = kLongAgo;
  Instant heard_at_;
  bool has_sound_ = false;  // even if it is not wanted
  bool is_silent_ = false;
  Splicer splicer_;
  Timeline timeline_;
  Route pictures_;
  Route sound_;
};

}  // namespace holdfast::inline media
