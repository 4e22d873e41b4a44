#include "service/recording_note/recording_note.h"

#include <nlohmann/json.hpp>

#include "core/wire/lecture_id.h"

namespace holdfast::inline service {

using nlohmann::json;

std::string write_notes(const std::vector<RecordingNote>& notes) {
  json list = json::array();
  for (const RecordingNote& note : notes) {
    list.push_back({{"lecture", format_lecture_id(note.lecture)},
                    {"stream", note.stream},
                    {"title", note.title},
                    {"recorders", note.recorders},
                    {"from", note.from.time_since_epoch().count()},
                    {"until", note.until.time_since_epoch().count()},
                    {"ended", note.has_ended},
                    {"deleted", note.is_deleted},
                    {"expired", note.has_expired},
                    {"digest", note.digest},
                    {"bytes", note.bytes},
                    {"copy", note.copy},
                    {"copy_state", note.copy_state},
                    {"seconds", note.seconds},
                    {"age", note.age / 1s}});
  }
  return list.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::vector<RecordingNote> read_notes(std::string_view text) try {
  const json list = json::parse(text, [](int depth, auto /*event*/, auto& /*value*/) { return depth < 4; });
  std::vector<RecordingNote> notes;
  for (const json& each : list.get_ref<const json::array_t&>()) {
    const auto number = [&](const char* name) {
      return each.contains(name) ? each[name].get_ref<const std::uint64_t&>() : 0;
    };
    const auto time = [&](const char* name) {
      return std::chrono::sys_seconds(std::chrono::seconds(static_cast<std::uint32_t>(number(name))));
    };
    RecordingNote note{.lecture = LectureId{parse_hex_id(each.value("lecture", "")).value_or(0)},
                       .stream = each.value("stream", ""),
                       .title = each.value("title", ""),
                       .from = time("from"),
                       .until = time("until"),
                       .has_ended = each.value("ended", false),
                       .is_deleted = each.value("deleted", false),
                       .has_expired = each.value("expired", false),
                       .digest = number("digest"),
                       .bytes = number("bytes"),
                       .copy = static_cast<std::uint32_t>(number("copy")),
                       .copy_state = static_cast<RecordingNote::Copy>(number("copy_state")),
                       .seconds = each.value("seconds", 0.0),
                       .age = time("age").time_since_epoch()};
    for (const json& recorder : each.value("recorders", json::array()))
      note.recorders.insert(static_cast<std::uint32_t>(recorder.get_ref<const std::uint64_t&>()));
    if (!are_of_one_stream(note.lecture, first_lecture_of(note.stream)))
      throw std::invalid_argument("a lecture is not of its stream");
    notes.push_back(std::move(note));
  }
  return notes;
} catch (const json::exception&) {
  throw std::invalid_argument("it is not a list of recordings");
}

}  // namespace holdfast::inline service
