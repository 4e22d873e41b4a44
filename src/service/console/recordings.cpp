#include "service/console/recordings.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/console/control_client.h"
#include "service/recording_note/recording_note.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {
namespace {

using Answer = std::function<void(const std::string& recorder, const Reply& reply)>;

// Each one's address, by its name.
std::map<std::string, std::string> recorders_of(const Settings& settings) {
  std::map<std::string, std::string> recorders;
  if (settings.recorder.server.is_of_campus()) {
    const nlohmann::json answer = ControlClient(settings).get("/hosts");
    for (const nlohmann::json& host : answer.at("hosts")) {
      if (host.value("host", "").starts_with("recorder-"))
        recorders[host.value("host", "")] = host.value("address", "");
    }
  } else {
    for (const ListedRecorder& listed : settings.recorder.listed)
      recorders[fmt::format("recorder-{}", listed.id)] = listed.address;
  }
  if (recorders.empty()) throw ServerError("this fleet has no recorder");
  return recorders;
}

// Status 404 is an answer, and is not passed on.
bool ask_all(const Settings& settings, const std::string& path, std::ostream& errors,
             const Answer& on_answer) {
  const ServerSettings& server = settings.recorder.server;
  bool have_all_answered = true;
  for (const auto& [name, address] : recorders_of(settings)) {
    const auto reply =
        fetch(AdminPort(address, server.admin_token).call(path, archive_proof(server.fleet_secret)));
    if (reply && reply->status == 409) throw ServerError("that lecture is being recorded; end it first");
    if (reply && reply->status == 200) {
      on_answer(name, *reply);
    } else if (!reply || reply->status != 404) {
      errors << fmt::format("holdfast: {} did not answer: {}\n", name,
                            reply ? first_line_of(*reply) : reply.error());
      have_all_answered = false;
    }
  }
  return have_all_answered;
}

const char* state_of(const RecordingNote& note) {
  if (!note.has_ended) return "recording";
  if (note.copy_state == RecordingNote::Copy::kUnfinished) return "coding";
  return note.copy_state == RecordingNote::Copy::kWhole ? "ready" : "unplayable";
}

}  // namespace

bool list_recordings(const Sources& sources, std::ostream& out, std::ostream& errors) {
  struct Row {
    RecordingNote longest;
    std::vector<std::string> recorders;
  };
  std::map<std::pair<std::string, LectureId>, Row> rows;
  const bool is_whole = ask_all(
      load_settings(sources), "/archives", errors, [&](const std::string& recorder, const Reply& reply) {
        for (const RecordingNote& note : read_notes(reply.body)) {
          if (note.is_deleted) continue;
          Row& row = rows[{note.stream, note.lecture}];
          if (row.recorders.empty() || note.until - note.from > row.longest.until - row.longest.from)
            row.longest = note;
          row.recorders.push_back(recorder);
        }
      });
  for (const auto& [key, row] : rows) {
    const RecordingNote& note = row.longest;
    const auto seconds = (note.until - note.from).count();
    out << fmt::format("{}  {:10}  {}  {}:{:02}:{:02}  {:7.1f} MB  {}  {}  {}\n",
                       format_lecture_id(note.lecture), state_of(note), format_time(note.from),
                       seconds / 3600, seconds / 60 % 60, seconds % 60, static_cast<double>(note.bytes) / 1e6,
                       fmt::join(row.recorders, ","), note.stream, note.title);
  }
  if (rows.empty() && is_whole) out << "There is no recording.\n";
  return is_whole;
}

bool delete_recording(const Sources& sources, const std::string& lecture, std::ostream& out,
                      std::ostream& errors) {
  if (!parse_hex_id(lecture)) throw std::invalid_argument("a lecture's id is 16 hexadecimal digits");
  bool is_deleted = false;
  const bool is_whole = ask_all(load_settings(sources), "/archives/delete?lecture=" + lecture, errors,
                                [&](const std::string& recorder, const Reply& /*reply*/) {
                                  out << "Deleted on " << recorder << ".\n";
                                  is_deleted = true;
                                });
  if (is_whole && !is_deleted) throw ServerError("no recorder has a recording of that lecture");
  if (!is_whole && is_deleted) out << "The others will delete it when they reach one of these.\n";
  return is_whole;
}

}  // namespace holdfast::inline service
