#pragma once

#include <map>

#include "service/campus/lecture_summary.h"
#include "service/campus/roster.h"

namespace holdfast::inline service {

// Hosts report twice a second, and encoders are asked once.
inline constexpr Duration kNewsLasts = 3s;

// The evidence on a campus's hosts and lectures. It records, and the verdicts judge.
class CampusWatch {
 public:
  struct Encoder {
    std::optional<LectureSummary> summary;  // the newest
    Instant heard_at = kLongAgo;
    std::string error;  // of the last call, if that failed
  };

  struct Lecture {
    Instant asked_since = kNever;
    bool has_begun = false;
    Instant unfed_since = kNever;  // an ingest host has its presenter's call, and no encoder has a source
    // Why one last stopped, until any answers. Its successor on another host takes a while to fail likewise.
    std::optional<RosterEncoder> stopped;
    std::map<std::string, Encoder> encoders;  // by their admin addresses
  };

  explicit CampusWatch(Instant now) : now_(now), listening_since_(now) {}

  void observe(Instant now, std::chrono::sys_seconds wall, Roster roster);
  void hear(Instant now, const RosterLecture& lecture, const std::string& admin,
            tl::expected<LectureSummary, std::string> answer);

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] std::chrono::sys_seconds wall() const { return wall_; }
  // Every host that runs has had time to report.
  [[nodiscard]] bool has_listened() const { return now_ - listening_since_ >= kSettling; }
  // Whether its silence is its own, and not that of this process, which has just started or stood still.
  [[nodiscard]] bool has_waited_for(const RosterHost& host) const {
    return has_listened() || (host.silence && now_ - *host.silence + kNewsLasts < deaf_since_);
  }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  // Null unless the lecture is open.
  [[nodiscard]] const Lecture* lecture(LectureId id) const;
  // The leader, or else whichever has answered lately. Null if none has.
  [[nodiscard]] const std::pair<const std::string, Encoder>* speaker(LectureId id) const;
  // The last time that it came back from a stop with no drain.
  [[nodiscard]] Instant crashed_at(const RosterHost& host) const;

  // Over all lectures, since this process started.
  [[nodiscard]] std::uint64_t freezes() const { return freezes_; }
  [[nodiscard]] std::uint64_t refusals() const { return refusals_; }

 private:
  struct Host {
    std::uint64_t life = 0;
    bool was_draining = false;
    Instant crashed_at = kLongAgo;
  };

  Instant now_;
  Instant listening_since_;
  Instant deaf_since_ = kNever;  // until then
  std::chrono::sys_seconds wall_;
  Roster roster_;
  std::map<LectureId, Lecture> lectures_;
  std::map<std::pair<RosterHost::Role, std::uint32_t>, Host> hosts_;
  std::uint64_t freezes_ = 0;
  std::uint64_t refusals_ = 0;
};

}  // namespace holdfast::inline service
