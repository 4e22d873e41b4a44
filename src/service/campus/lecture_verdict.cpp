#include <fmt/format.h>

#include <algorithm>

#include "control/timetable/booking.h"
#include "service/campus/campus_verdict.h"

namespace holdfast::inline service {
namespace {

using enum Level;
using State = LectureVerdict::State;

// For an encoder that has just started to hear its relays and the other encoder.
constexpr Duration kWarmingUp = 3 * kSettling;
constexpr std::chrono::minutes kLatePresenter{5};

bool has_running_agent(const CampusWatch& watch, const RosterLecture& lecture) {
  return std::ranges::any_of(watch.roster().hosts, [&](const RosterHost& host) {
    return host.role == RosterHost::Role::kAgent && host.silence && *host.silence < kNewsLasts &&
           std::ranges::count(lecture.encoders, host.id, &RosterEncoder::agent) > 0;
  });
}

bool has_lone_agent(const CampusWatch& watch) {
  return std::ranges::count(watch.roster().hosts, RosterHost::Role::kAgent, &RosterHost::role) == 1;
}

// A closed admin port says nothing of the lecture, but its agents' silence on top of that does.
Finding judge_silence(const CampusWatch& watch, const RosterLecture& lecture) {
  if (const std::optional<RosterEncoder>& stopped = watch.lecture(lecture.id)->stopped) {
    return {"encoder", kBad,
            fmt::format("Its encoder on agent-{} stops: {}", stopped->agent, stopped->fault)};
  }
  if (!watch.has_listened()) return {"encoder", kUnknown, "Waiting for its encoders."};
  if (!has_running_agent(watch, lecture)) return {"encoder", kBad, "No encoder of it is known to run."};
  for (const auto& [admin, encoder] : watch.lecture(lecture.id)->encoders) {
    if (!encoder.error.empty()) {
      return {"encoder", kUnknown,
              fmt::format("No encoder's admin port answers. {}: {}.", admin, encoder.error)};
    }
  }
  return {"encoder", kUnknown, "Waiting for its encoders."};
}

void judge_live(const CampusWatch& watch, LectureVerdict& verdict) {
  const LectureSummary& summary = *verdict.summary;
  // It is about to end by itself, and pages that were left open are no class.
  if (summary.is_played_out) return;
  verdict.are_servers_well = summary.are_servers_well || (has_lone_agent(watch) && summary.is_well_alone);
  std::ranges::copy_if(summary.findings, std::back_inserter(verdict.troubles),
                       [](const Finding& each) { return each.level != kGood; });
  const auto source = std::ranges::find(verdict.troubles, "source", &Finding::area);
  if (source == verdict.troubles.end() || source->level != kBad) return;
  if (const std::optional<std::uint32_t> ingest = verdict.lecture->lost_ingest) {
    source->text = fmt::format("The presenter's call was lost with ingest-{}.", *ingest);
  } else if (watch.wall() >= verdict.lecture->until - kChangeOfLectures) {
    *source = {"source", kWarning, "The source has stopped, shortly before the booked end."};
  }
}

void judge_waiting(const CampusWatch& watch, LectureVerdict& verdict) {
  const RosterLecture& lecture = *verdict.lecture;
  if (verdict.summary != nullptr && watch.lecture(lecture.id)->asked_since < watch.now() - kWarmingUp) {
    std::ranges::copy_if(verdict.summary->findings, std::back_inserter(verdict.troubles),
                         [](const Finding& each) { return each.level == kBad; });
  }
  if (lecture.class_size > 0 && watch.wall() >= lecture.from + kLatePresenter) {
    verdict.troubles.push_back(
        {"source", kWarning,
         fmt::format("No presenter has come, {} after its start.", in_words(watch.wall() - lecture.from))});
  }
}

// The presenter is not absent, so this counts against the servers.
void judge_unfed_call(std::uint32_t ingest, LectureVerdict& verdict) {
  std::erase_if(verdict.troubles, [](const Finding& each) { return each.area == "source"; });
  verdict.troubles.push_back(
      {"source", kBad,
       fmt::format("The presenter is on the line at ingest-{}, but no picture reaches an encoder. "
                   "Check that UDP passes between that host and the pool, and what is sent.",
                   ingest)});
  verdict.are_servers_well = false;
}

void judge_open(const CampusWatch& watch, LectureVerdict& verdict) {
  const RosterLecture& lecture = *verdict.lecture;
  // A camera may have replaced a presenter who came early.
  const bool awaits_its_hour = lecture.encoders.empty() && watch.wall() < lecture.from + kSettling;
  verdict.state = watch.lecture(lecture.id)->has_begun && !awaits_its_hour ? State::kLive : State::kWaiting;
  if (const auto* speaker = watch.speaker(lecture.id); speaker != nullptr && speaker->second.summary) {
    verdict.summary = &*speaker->second.summary;
    verdict.viewers = verdict.summary->viewers;
  } else if (verdict.state == State::kLive || !lecture.encoders.empty() || !watch.has_listened()) {
    verdict.troubles = {judge_silence(watch, lecture)};
    verdict.are_servers_well = false;
    return;
  }
  verdict.state == State::kLive ? judge_live(watch, verdict) : judge_waiting(watch, verdict);
  if (lecture.called_ingest && watch.lecture(lecture.id)->unfed_since < watch.now() - kWarmingUp)
    judge_unfed_call(*lecture.called_ingest, verdict);
}

}  // namespace

Level LectureVerdict::level(std::string_view area) const {
  const auto found = std::ranges::find(troubles, area, &Finding::area);
  return found == troubles.end() ? kGood : found->level;
}

LectureVerdict judge_lecture(const CampusWatch& watch, const RosterLecture& lecture) {
  if (lecture.state == RosterLecture::State::kEnded) return {&lecture, State::kEnded};
  LectureVerdict verdict{&lecture, State::kPlanned};
  if (lecture.state == RosterLecture::State::kOpen) judge_open(watch, verdict);
  if (lecture.is_unrecorded) verdict.troubles.push_back({"recording", kBad, "No recorder keeps it."});
  const bool lacks_standby = lecture.fault.starts_with("it has no standby");
  if (lacks_standby && has_lone_agent(watch)) {
    verdict.troubles.push_back({"encoder", kWarning, lecture.fault});
  } else if (!lecture.fault.empty()) {
    const bool cannot_begin = verdict.state == State::kWaiting && !lacks_standby &&
                              !lecture.fault.starts_with("No relay of its site");
    verdict.troubles.push_back({"capacity", cannot_begin ? kBad : kWarning, lecture.fault});
  }
  std::ranges::stable_sort(verdict.troubles, std::greater{}, [](const Finding& each) {
    return std::pair(each.level, each.area != "students");
  });
  return verdict;
}

}  // namespace holdfast::inline service
