#include "service/records/dump.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <ostream>
#include <queue>
#include <set>
#include <stdexcept>

#include "service/records/block_recorder.h"
#include "service/records/event_json.h"
#include "service/records/note_json.h"

namespace holdfast::inline service {
namespace {

// One viewer, by its number and by the ids of all its lives.
struct Subject {
  std::optional<ViewerNumber> number;
  std::set<ViewerId> lives;
};

Subject find_subject(const Records& records, const std::string& name) {
  const bool is_id = name.size() == 16;
  std::uint64_t value = 0;
  const char* end = name.data() + name.size();
  const auto parsed = std::from_chars(name.data(), end, value, is_id ? 16 : 10);
  if (parsed.ec != std::errc{} || parsed.ptr != end) {
    throw std::runtime_error(fmt::format("viewer '{}' is neither a number nor 16 hexadecimal digits", name));
  }
  Subject subject;
  if (is_id) {
    subject.lives.insert(ViewerId{value});
  }
  for (const LabNote& note : records.notes) {
    const auto* life = std::get_if<LifeNote>(&note);
    if (life != nullptr && value == (is_id ? raw(life->viewer) : life->number)) {
      subject.number = life->number;
      subject.lives.insert(life->viewer);
    }
  }
  if (subject.lives.empty()) {
    throw std::runtime_error(fmt::format("these records have no viewer {}", name));
  }
  return subject;
}

LectureId find_lecture(const Records& records, const std::string& name) {
  for (const LabNote& note : records.notes) {
    const auto* lecture = std::get_if<LectureNote>(&note);
    if (lecture != nullptr && lecture->name == name) return lecture->lecture;
  }
  for (const StoredLog& log : records.logs) {
    if (fmt::format("{:016x}", raw(log.owner.lecture)) == name) return log.owner.lecture;
  }
  throw std::runtime_error(fmt::format("these records have no lecture '{}'", name));
}

class Selection {
 public:
  Selection(const Records& records, const DumpFilter& filter) : filter_(&filter), start_(start_of(records)) {
    if (!filter.viewer.empty()) {
      subject_ = find_subject(records, filter.viewer);
    }
    if (!filter.lecture.empty()) lecture_ = find_lecture(records, filter.lecture);
  }

  [[nodiscard]] double seconds(TrueTime at) const { return to_seconds(at - start_); }

  [[nodiscard]] bool has(const LogOwner& owner) const {
    return allows(filter_->nodes, owner_name(owner)) && lecture_.value_or(owner.lecture) == owner.lecture;
  }

  [[nodiscard]] bool has(const StampedEvent& stamped) const {
    return (!subject_ || subject_->lives.contains(stamped.event.viewer)) &&
           overlaps(stamped.at, stamped.at) && allows(filter_->events, event_name(stamped.event.kind));
  }

  [[nodiscard]] bool has(const LabNote& note) const {
    if (!filter_->nodes.empty() || !filter_->events.empty()) {
      return false;
    }
    if (const auto* fault = std::get_if<FaultNote>(&note)) {
      return overlaps(fault->from, fault->until) &&
             (!subject_ || fault->target != FaultTarget::kViewer || fault->id == subject_->number);
    }
    return !subject_ || std::visit(
                            [&](const auto& about) {
                              if constexpr (requires { about.number; }) {
                                return about.number == subject_->number;
                              } else {
                                return std::holds_alternative<RunStartNote>(note);
                              }
                            },
                            note);
  }

 private:
  static bool allows(const std::vector<std::string>& names, std::string_view name) {
    return names.empty() || std::ranges::find(names, name) != names.end();
  }

  [[nodiscard]] bool overlaps(TrueTime from, TrueTime until) const {
    return (!filter_->from_s || seconds(until) >= *filter_->from_s) &&
           (!filter_->to_s || seconds(from) <= *filter_->to_s);
  }

  const DumpFilter* filter_;
  TrueTime start_;
  std::optional<Subject> subject_;
  std::optional<LectureId> lecture_;
};

void require_known_events(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    bool known = false;
    for (std::size_t kind = 0; kind < LogContext::kKindCount; ++kind) {
      known = known || event_name(static_cast<EventKind>(kind)) == name;
    }
    if (!known) {
      throw std::runtime_error(fmt::format("there is no event called '{}'", name));
    }
  }
}

void require_known_nodes(const Records& records, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::none_of(records.logs,
                             [&](const StoredLog& log) { return owner_name(log.owner) == name; })) {
      throw std::runtime_error(fmt::format("these records have no node called '{}'", name));
    }
  }
}

struct Cursor {
  EventReader reader;
  std::string node;
  StampedEvent head;
};

}  // namespace

TrueTime start_of(const Records& records) {
  for (const LabNote& note : records.notes) {
    if (const auto* start = std::get_if<RunStartNote>(&note)) {
      return start->at;
    }
  }
  TrueTime earliest = kForever;
  for (const StoredLog& log : records.logs) {
    if (StampedEvent first; EventReader(log).next(first)) {
      earliest = std::min(earliest, first.at);
    }
  }
  return earliest;
}

void dump_records(const Records& records, const DumpFilter& filter, std::ostream& out) {
  require_known_events(filter.events);
  require_known_nodes(records, filter.nodes);
  const Selection selection(records, filter);
  for (const LabNote& note : records.notes) {
    if (selection.has(note)) {
      out << note_to_json(note) << '\n';
    }
  }
  std::vector<Cursor> cursors;
  using Turn = std::pair<TrueTime, std::size_t>;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns;
  const auto advance = [&](std::size_t index) {
    Cursor& cursor = cursors[index];
    while (cursor.reader.next(cursor.head)) {
      if (selection.has(cursor.head)) {
        turns.emplace(cursor.head.at, index);
        return;
      }
    }
  };
  for (const StoredLog& log : records.logs) {
    cursors.push_back({.reader = EventReader(log), .node = owner_name(log.owner)});
    if (selection.has(log.owner)) {
      advance(cursors.size() - 1);
    }
  }
  fmt::memory_buffer line;
  while (!turns.empty() && out) {
    const auto [at, index] = turns.top();
    turns.pop();
    line.clear();
    fmt::format_to(fmt::appender(line), FMT_COMPILE(R"({{"t":{:.6f},"node":"{}",)"), selection.seconds(at),
                   cursors[index].node);
    if (const LectureId lecture = records.logs[index].owner.lecture; lecture != LectureId{})
      fmt::format_to(fmt::appender(line), FMT_COMPILE(R"("lecture":"{:016x}",)"), raw(lecture));
    append_event_json(cursors[index].head.event, line);
    fmt::format_to(fmt::appender(line), FMT_COMPILE(",\"log\":{},\"at_us\":{}}}\n"), index, at.count());
    out.write(line.data(), static_cast<std::streamsize>(line.size()));
    advance(index);
  }
}

}  // namespace holdfast::inline service
