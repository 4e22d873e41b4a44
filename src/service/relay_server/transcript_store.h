#pragma once

#include <filesystem>
#include <map>

#include "core/base/ids.h"
#include "core/captions/transcript.h"
#include "service/server/side_thread.h"

namespace holdfast::inline service {

// Keeps a relay's transcripts on its disk until their lectures end, so that they outlast restarts of every
// server. Only the constructor waits for the disk. It belongs to the loop's thread.
class TranscriptStore {
 public:
  TranscriptStore(Instant now, EventLoop& loop, const std::filesystem::path& folder);

  // Gives `transcript` the stored lines that it lacks, and stores its new ones.
  void keep(Instant now, LectureId lecture, Transcript& transcript);
  void forget_if(const std::function<bool(LectureId)>& has_ended);

 private:
  struct Kept {
    Transcript lines{0};
    std::uint64_t log = 0;    // of the transcript that it was last given
    std::uint32_t taken = 0;  // of that one's lines
  };
  struct Disk;

  void load(Instant now, const std::filesystem::path& file);

  std::map<LectureId, Kept> kept_;
  std::shared_ptr<Disk> disk_;
  SideThread writer_;
};

}  // namespace holdfast::inline service
