#pragma once

#include <deque>

#include "media/replay/copy_folder.h"
#include "media/replay/cues.h"
#include "media/replay/mp4_writer.h"
#include "media/replay/slide_finder.h"

namespace holdfast::inline media {

// Writes the folder from which a player seeks in a lecture, also while that goes on. README.md lists
// its files.
class ReplayCopy {
 public:
  // The folder must be empty or missing. It takes over the first segments of a `former` copy, from any
  // recorder, for as long as they were made from what it is given. Every call throws if it cannot write.
  explicit ReplayCopy(std::filesystem::path folder, std::filesystem::path former = {});
  ReplayCopy(const ReplayCopy&) = delete;
  ReplayCopy& operator=(const ReplayCopy&) = delete;

  void add(PlayedEntry entry);
  void add_spare_checkpoint(const Frame& checkpoint) { chains_.shorten(checkpoint); }
  void finish();

 private:
  // What a segment was made from.
  struct Source {
    std::uint64_t digest = 0;  // of the spine's pictures, and of what is cut
    std::uint64_t others = 0;  // the number of inner frames and packets of sound
  };
  struct Former {
    Segment segment;
    Source source;
    std::uint64_t checksum = 0;
  };

  [[nodiscard]] Source source_until(ReplayTime until) const;
  bool take_over_next();
  void begin_coding();
  void code(const PlayedEntry& entry);
  void add_clip(const Clip& clip);
  void list(const Segment& segment, const Source& source, std::uint64_t checksum);
  void publish_lists();

  std::filesystem::path folder_;
  std::filesystem::path former_folder_;
  CopyClock former_clock_;
  std::deque<Former> former_;
  // The coders must be run in over the last segment that it takes over. These are from its beginning on.
  std::deque<PlayedEntry> held_;
  PictureChains before_last_;
  PictureChains after_last_;
  PictureChains chains_;

  std::deque<std::pair<ReplayTime, Source>> unlisted_;
  std::optional<Transcoder> transcoder_;
  std::optional<Mp4Writer> writer_;
  PictureSize size_;
  CopyClock clock_;
  CopyPlaylist playlist_;
  std::string sources_;
  SlideFinder slide_finder_;
  ReplayTime slides_from_{};
  TimedTexts captions_;
  TimedTexts slides_;
  bool has_new_cues_ = true;
};

}  // namespace holdfast::inline media
