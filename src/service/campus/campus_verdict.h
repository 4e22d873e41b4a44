#pragma once

#include "service/campus/campus_watch.h"

// Each verdict refers to the CampusWatch that it was made from.
namespace holdfast::inline service {

struct LectureVerdict {
  enum class State : std::uint8_t { kLive, kWaiting, kPlanned, kEnded };
  static constexpr std::array<std::string_view, 4> kStateNames{"live", "open", "planned", "ended"};

  const RosterLecture* lecture = nullptr;
  State state{};
  std::optional<std::uint32_t> viewers;
  std::vector<Finding> troubles;            // the worst first, and a cause before its outcome
  const LectureSummary* summary = nullptr;  // if there is a fresh one
  bool are_servers_well = true;

  [[nodiscard]] bool is_unheard() const { return summary == nullptr && !are_servers_well; }
  [[nodiscard]] Level level() const { return troubles.empty() ? Level::kGood : troubles.front().level; }
  [[nodiscard]] Level level(std::string_view area) const;
};

struct HostVerdict {
  const RosterHost* host = nullptr;
  std::string state;  // one word of those in docs/monitoring.md
  Level level{};
  std::string text;
  bool is_present = true;
  bool is_ailing = false;  // now, so no other host should be stopped
  std::uint32_t lectures = 0;

  [[nodiscard]] bool is_missing() const { return !is_present && !host->is_retired; }
  [[nodiscard]] bool serves() const { return is_present && !host->is_draining && !host->is_retired; }
};

struct RoomVerdict {
  const RosterRoom* room = nullptr;
  std::string_view state = "good";
  Level level{};
  std::string text;
  bool has_picture = false;
  bool has_sound = false;
};

struct CampusVerdict {
  Finding students;
  std::array<Finding, 5> findings;       // lectures, encoders, relays, control, capacity
  std::vector<LectureVerdict> lectures;  // open, planned and ended, and of each the worst first
  std::vector<HostVerdict> hosts;        // the worst first
  std::vector<RoomVerdict> rooms;        // likewise
  std::uint32_t viewers = 0;             // of the lectures whose count is known
  Duration oldest_news{};
  bool is_well = false;  // of the campus's own servers. A presenter's absence is not their fault.
};

inline constexpr std::array<std::string_view, 5> kRoleNames{"control", "relay", "agent", "ingest",
                                                            "recorder"};
// As "relay-3".
std::string name_of(const RosterHost& host);

LectureVerdict judge_lecture(const CampusWatch& watch, const RosterLecture& lecture);
std::vector<HostVerdict> judge_hosts(const CampusWatch& watch, const std::vector<LectureVerdict>& lectures);
std::vector<RoomVerdict> judge_rooms(const CampusWatch& watch, const std::vector<LectureVerdict>& lectures);
CampusVerdict judge_campus(const CampusWatch& watch);

}  // namespace holdfast::inline service
