#pragma once

#include <filesystem>
#include <map>
#include <unordered_map>

#include "core/base/ids.h"
#include "core/captions/transcript.h"
#include "service/server/side_thread.h"

namespace holdfast::inline service {

// Keeps a relay's transcripts on its disk until their lectures end, so that they outlast restarts of every
// server. Only the constructor waits for the disk. It belongs to the loop's thread.
class TranscriptStore {
 public:
  using Date = std::chrono::sys_time<Duration>;
  // One moment on each clock.
  struct Now {
    Instant instant;
    Date wall;
    std::optional<Date> campus;
  };

  TranscriptStore(EventLoop& loop, const std::filesystem::path& folder);

  // Gives `transcript` the stored lines that it lacks, and stores its new ones and any better dates.
  // Recorders judge a line by its date, so if `dates_matter` the stored ones wait for the campus's time.
  void keep(const Now& now, LectureId lecture, Transcript& transcript, bool dates_matter);
  void forget_if(const std::function<bool(LectureId)>& has_ended);

 private:
  struct Line {
    wire::CaptionLine caption;
    Date posted;
    bool is_campus_time = false;  // or this host's own

    [[nodiscard]] std::string as_json() const;
  };
  struct Kept {
    void add(Line line);
    // Whether a stored line has changed.
    bool take(const Now& now, const Transcript& transcript);

    std::vector<Line> lines;
    std::unordered_map<std::uint64_t, std::size_t> places;  // by id
    std::uint64_t log = 0;                                  // of the transcript that it was last given
    std::uint32_t taken = 0;                                // of that one's lines
    std::size_t strikes = 0;                                // that it had then
    bool has_given = false;
    std::pair<Date, bool> clock;  // that dated them: its origin, and whether it is the campus's
  };
  struct Disk;

  void load(const std::filesystem::path& file);

  std::map<LectureId, Kept> kept_;
  std::shared_ptr<Disk> disk_;
  SideThread writer_;
};

}  // namespace holdfast::inline service
