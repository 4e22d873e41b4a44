#include <fmt/format.h>

#include <algorithm>

#include "service/campus/campus_verdict.h"

namespace holdfast::inline service {
namespace {

using enum Level;

RoomVerdict judge_calls(const RosterRoom& room) {
  RoomVerdict verdict{&room};
  std::uint32_t late_s = 0;
  for (const RosterRoom::Call& call : room.calls) {
    verdict.has_picture = verdict.has_picture || call.has_picture;
    verdict.has_sound = verdict.has_sound || call.has_sound;
    late_s = std::max(late_s, call.late_s);
  }
  if (room.calls.empty()) {
    verdict.state = "no call";
  } else if (!verdict.has_picture || !verdict.has_sound) {
    verdict.state = verdict.has_picture ? "no sound" : "no picture";
  } else if (late_s > 1) {
    verdict.state = "late";
    verdict.text = fmt::format("What it sends comes {} s late, so a lecture begins as late. ", late_s);
  }
  return verdict;
}

}  // namespace

// An encoder may be off between lectures, so it is in trouble only once one has opened.
std::vector<RoomVerdict> judge_rooms(const CampusWatch& watch, const std::vector<LectureVerdict>& lectures) {
  std::multimap<RoomId, const LectureVerdict*> open;
  for (const LectureVerdict& each : lectures) {
    if (each.lecture->state == RosterLecture::State::kOpen && each.lecture->room)
      open.emplace(*each.lecture->room, &each);
  }
  std::vector<RoomVerdict> verdicts;
  for (const RosterRoom& room : watch.roster().rooms) {
    RoomVerdict& verdict = verdicts.emplace_back(judge_calls(room));
    int on_now = 0;
    for (auto [each, end] = open.equal_range(room.id); each != end; ++each) {
      const RosterLecture& lecture = *each->second->lecture;
      const bool is_on = watch.wall() >= lecture.from;
      const bool has_other_presenter = room.calls.empty() &&
                                       each->second->state == LectureVerdict::State::kLive &&
                                       each->second->level("source") == kGood;
      if (verdict.state != "good" && !has_other_presenter && watch.has_listened()) verdict.level = kWarning;
      verdict.text += fmt::format("{} {}. ", lecture.stream, is_on ? "is on" : "is next");
      on_now += is_on && watch.wall() < lecture.until ? 1 : 0;
    }
    if (on_now > 1) {
      verdict.state = "double";
      verdict.level = kBad;
      verdict.text += "Neither gets the room until one is ended. ";
    }
    if (!verdict.text.empty()) verdict.text.pop_back();
  }
  std::ranges::sort(verdicts, {}, [](const RoomVerdict& each) {
    return std::pair(-int{raw(each.level)}, std::string_view(each.room->name));
  });
  return verdicts;
}

}  // namespace holdfast::inline service
