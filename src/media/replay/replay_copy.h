#pragma once

#include "media/replay/cues.h"
#include "media/replay/mp4_writer.h"
#include "media/replay/slide_finder.h"

namespace holdfast::inline media {

// The folder from which a player seeks in a lecture, also while that goes on. docs/archive.md lists its
// files.
class ReplayCopy {
 public:
  // The folder must be empty or missing. Every call throws if it cannot write.
  explicit ReplayCopy(std::filesystem::path folder);
  ReplayCopy(const ReplayCopy&) = delete;
  ReplayCopy& operator=(const ReplayCopy&) = delete;

  void add(const PlayedEntry& entry);
  void finish();

 private:
  void add_segment(const Clip& clip);
  void publish_lists();

  std::filesystem::path folder_;
  Transcoder transcoder_;
  std::optional<Mp4Writer> writer_;
  PictureSize size_;
  std::string playlist_;
  int segments_ = 0;
  SlideFinder slide_finder_;
  TimedTexts captions_;
  TimedTexts slides_;
  bool has_new_cues_ = true;
};

}  // namespace holdfast::inline media
