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
    std::map<std::string, Encoder> encoders;  // by their admin addresses
  };

  explicit CampusWatch(Instant now) : now_(now), started_at_(now) {}

  void observe(Instant now, std::chrono::sys_seconds wall, Roster roster);
  void hear(Instant now, const RosterLecture& lecture, const std::string& admin,
            tl::expected<LectureSummary, std::string> answer);

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] std::chrono::sys_seconds wall() const { return wall_; }
  // Every host that runs has had time to report.
  [[nodiscard]] bool has_listened() const { return now_ - started_at_ >= kSettling; }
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
  Instant started_at_;
  std::chrono::sys_seconds wall_;
  Roster roster_;
  std::map<LectureId, Lecture> lectures_;
  std::map<std::pair<RosterHost::Role, std::uint32_t>, Host> hosts_;
  std::uint64_t freezes_ = 0;
  std::uint64_t refusals_ = 0;
};

}  // namespace holdfast::inline service
