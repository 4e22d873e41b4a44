#pragma once

#include <stdexcept>

#include "media/archive/archive_reader.h"
#include "media/replay/aac_track.h"
#include "media/replay/h264_track.h"
#include "media/replay/picture_chains.h"
#include "media/replay/sparing_decoder.h"

namespace holdfast::inline media {

struct NoRealPictures : std::runtime_error {
  NoRealPictures() : std::runtime_error("the archive has no pictures in AV1") {}
};

// A stretch of the lecture that plays by itself.
struct Clip {
  struct Track {
    const AVCodecContext& coder;
    Packets packets;
  };

  ReplayTime from;
  ReplayTime until;
  std::vector<Track> tracks;  // the picture, and then the sound
};

// Turns an archive's frames and sound into clips of H.264 and AAC, with no hole between them.
class Transcoder {
 public:
  struct Settings {
    ReplayTime clip_length;
    int threads = 0;
    // With none, a change of size begins a new clip.
    std::optional<PictureSize> size;
    ReplayTime from{};
    ReplayTime border{};  // a clip ends there, whatever its length
  };

  Transcoder(const Settings& settings, std::function<void(Clip)> take)
      : settings_(settings), take_(std::move(take)) {}

  // For one that begins in mid-lecture.
  void go_on_from(const PictureChains& chains);
  // Its frames must be in AV1. In a cut the picture stands, and the sound is silent.
  void add(const PlayedEntry& entry);
  // Throws NoRealPictures.
  void finish();

  // Null until there is one.
  [[nodiscard]] const Picture* picture() const { return video_ ? &video_->picture() : nullptr; }

 private:
  [[nodiscard]] bool is_dispensable(const Frame& frame) const;
  void show(const PictureView& picture, ReplayTime at);
  void add_sound_to_former();
  void cut_at_border(ReplayTime passed);
  void cut(ReplayTime at, bool is_last = false);

  Settings settings_;
  std::function<void(Clip)> take_;
  SparingDecoder decoder_;
  std::unique_ptr<H264Track> video_;
  // The last clip of another size, which waits for the sound up to its end.
  std::unique_ptr<H264Track> former_video_;
  std::optional<Clip> former_;
  AacTrack sound_{settings_.from};
  ReplayTime cut_at_ = settings_.from;
  ReplayTime newest_{};
};

}  // namespace holdfast::inline media
