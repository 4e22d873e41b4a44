#pragma once

#include <fstream>

#include "media/av1/recording_step.h"
#include "media/input/demuxer.h"

namespace holdfast::inline media {

// Of its length and its size or content, or zero if those are not known.
std::uint32_t mark_of_whole(const Demuxer& demuxer, const InputPlace& place);

// Tells `step` which recording it plays, by marks that two copies share even if a file is not all there.
class RecordingMarker {
 public:
  // A playlist that `is_resumed` does not play from its beginning.
  RecordingMarker(const Demuxer& demuxer, const InputPlace& place, RecordingStep& step,
                  bool is_resumed = false);

  // The demuxer has given packets of this length in all.
  void on_read(Duration length);

 private:
  std::uint32_t add_to_mark(std::uint32_t mark, std::int64_t from, std::int64_t bytes);
  void mark_new_stretches();

  const Demuxer& demuxer_;
  RecordingStep& step_;
  std::ifstream file_;  // not open for any other input
  std::int64_t marked_until_;
  std::uint32_t mark_ = 0;
  std::int64_t read_until_;
  std::uint32_t stretches_read_ = 0;
  bool is_marked_by_bytes_ = false;  // since it is too short for one stretch
};

}  // namespace holdfast::inline media
