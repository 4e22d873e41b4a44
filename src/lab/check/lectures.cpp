#include "lab/check/lectures.h"

#include <fmt/core.h>

#include <map>
#include <set>
#include <stdexcept>

#include "service/records/event_codec.h"

namespace holdfast::inline lab::check {
namespace {

bool has_event(const StoredLog& log, EventKind kind) {
  EventReader reader(log);
  for (StampedEvent stamped; reader.next(stamped);) {
    if (stamped.event.kind == kind) return true;
  }
  return false;
}

// A fleet's own records. A lecture that nobody came to has nothing to judge.
std::vector<LectureRecords> split_by_logs(const Records& records) {
  std::set<LectureId> watched;
  for (const StoredLog& log : records.logs) {
    if (log.owner.role == NodeRole::kRelay && !watched.contains(log.owner.lecture) &&
        has_event(log, EventKind::kSent))
      watched.insert(log.owner.lecture);
  }
  if (watched.size() < 2) return {{.records = records}};
  std::vector<LectureRecords> lectures;
  for (const LectureId id : watched) {
    LectureRecords& lecture = lectures.emplace_back(LectureRecords{
        fmt::format("{:016x}", raw(id)), id, {.notes = records.notes, .storage = records.storage}});
    std::ranges::copy_if(records.logs, std::back_inserter(lecture.records.logs),
                         [&](const StoredLog& log) { return log.owner.lecture == id; });
  }
  return lectures;
}

class Sorter {
 public:
  explicit Sorter(const Records& records) {
    for (const LabNote& note : records.notes) {
      if (const auto* lecture = std::get_if<LectureNote>(&note)) {
        if (!places_.emplace(lecture->lecture, lectures_.size()).second)
          throw std::runtime_error(fmt::format("the lab's notes describe lecture {} twice", lecture->name));
        lectures_.push_back({lecture->name, lecture->lecture, {.notes = {note}, .storage = records.storage}});
      } else if (const auto* viewer = std::get_if<ViewerNote>(&note)) {
        of_viewer_[viewer->number] = viewer->lecture;
      }
    }
    if (lectures_.empty()) return;
    for (const StoredLog& log : records.logs) {
      // Servers may carry more than the run's lectures, such as each stream's next one.
      if (log.owner.role == NodeRole::kViewers || places_.contains(log.owner.lecture))
        of(log.owner.lecture).logs.push_back(log);
    }
    // A simulation's threads open relays' logs in any order.
    for (LectureRecords& lecture : lectures_) {
      std::ranges::stable_sort(lecture.records.logs, {}, [](const StoredLog& log) {
        return std::pair(log.owner.role, log.owner.relay);
      });
    }
    for (const LabNote& note : records.notes) std::visit([&](const auto& each) { file(each); }, note);
  }

  std::vector<LectureRecords> take() { return std::move(lectures_); }

 private:
  Records& of(LectureId id) {
    const auto found = places_.find(id);
    if (found == places_.end())
      throw std::runtime_error(fmt::format("the lab's notes do not describe lecture {:016x}", raw(id)));
    return lectures_[found->second].records;
  }

  void file(const LectureNote& /*note*/) {}
  void file(const UsageNote& /*note*/) {}

  void file(const RunStartNote& note) {
    for (LectureRecords& lecture : lectures_) {
      const auto& own = std::get<LectureNote>(lecture.records.notes.front());
      RunStartNote start = note;
      start.encoders = own.encoders;
      start.encoder_round_trip = own.encoder_round_trip;
      lecture.records.notes.emplace_back(std::move(start));
    }
  }

  void file(const FaultNote& note) {
    if (note.target == FaultTarget::kViewer) {
      of(of_viewer_[note.id]).notes.emplace_back(note);
    } else if (note.lecture != LectureId{}) {
      of(note.lecture).notes.emplace_back(note);
    } else {
      file_in_all(note);
    }
  }

  void file(const auto& note) {
    if constexpr (requires { note.number; }) {
      of(of_viewer_[note.number]).notes.emplace_back(note);
    } else {
      file_in_all(note);
    }
  }

  void file_in_all(const LabNote& note) {
    for (LectureRecords& lecture : lectures_) lecture.records.notes.push_back(note);
  }

  std::vector<LectureRecords> lectures_;
  std::map<LectureId, std::size_t> places_;
  std::map<ViewerNumber, LectureId> of_viewer_;
};

}  // namespace

std::vector<LectureRecords> split_by_lecture(const Records& records) {
  if (std::vector<LectureRecords> noted = Sorter(records).take(); !noted.empty()) return noted;
  const bool is_described = std::ranges::any_of(
      records.notes, [](const LabNote& note) { return std::holds_alternative<RunStartNote>(note); });
  return is_described ? std::vector<LectureRecords>{{.records = records}} : split_by_logs(records);
}

Origins::Origins(const std::vector<LectureRecords>& lectures) {
  if (lectures.size() < 2) return;
  for (const LectureRecords& lecture : lectures) {
    for (const StoredLog& log : lecture.records.logs) {
      if (log.owner.role != NodeRole::kEncoder) continue;
      EventReader reader(log);
      for (StampedEvent stamped; reader.next(stamped);) {
        if (stamped.event.kind == EventKind::kMade) epochs_.emplace(raw(stamped.event.epoch), &lecture.name);
        if (stamped.event.kind == EventKind::kSounded) sounds_.emplace(stamped.event.checksum, &lecture.name);
      }
    }
  }
}

}  // namespace holdfast::inline lab::check
