#include "service/console/recordings.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/console/control_client.h"
#include "service/control_link/any_control.h"
#include "service/recording_note/recording_note.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {
namespace {

// Gives the body of a recorder's answer at a path, or nothing for status 404.
using Ask = std::function<std::optional<std::string>(const std::string& path)>;
using Errand = std::function<void(const std::string& recorder, const Ask& ask)>;

constexpr const char* kBeingRecorded =
    "that lecture is being recorded; end it first, or turn its recording off";

struct NoAnswer : std::runtime_error {
  using std::runtime_error::runtime_error;
};

LectureId id_in(const std::string& lecture) {
  if (!parse_hex_id(lecture)) throw std::invalid_argument("a lecture's id is 16 hexadecimal digits");
  return LectureId{parse_hex_id(lecture).value_or(0)};
}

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

// A recorder that has missed the end of a pause would delete it, and the others would follow.
bool is_being_recorded(const Settings& settings, const std::string& lecture) try {
  if (!settings.recorder.server.is_of_campus()) return false;
  const nlohmann::json booking = ControlClient(settings).get("/lectures/" + lecture);
  return booking.contains("plan") && booking.value("record", false);
} catch (const ServerError&) {
  return false;  // recordings outlive their bookings
}

bool ask_all(const Settings& settings, std::ostream& errors, const Errand& errand) {
  const ServerSettings& server = settings.recorder.server;
  HttpClient client;
  bool have_all_answered = true;
  for (const auto& [name, address] : recorders_of(settings)) {
    const AdminPort port(address, server.admin_token);
    try {
      errand(name, [&](const std::string& path) -> std::optional<std::string> {
        auto reply = client.fetch(port.call(path, archive_proof(server.fleet_secret)));
        if (!reply) throw NoAnswer(reply.error());
        if (reply->status == 409) throw ServerError(kBeingRecorded);
        if (reply->status == 404) return std::nullopt;
        if (reply->status != 200) throw NoAnswer(first_line_of(*reply));
        return std::move(reply->body);
      });
    } catch (const NoAnswer& cause) {
      errors << fmt::format("holdfast: {} did not answer: {}\n", name, cause.what());
      have_all_answered = false;
    }
  }
  return have_all_answered;
}

// Gives what the operator must know, if some recorder has not confirmed them.
const char* store_at_control(const ServerSettings& server, const AllOrders& orders) {
  if (!server.is_of_campus() || orders.begin()->second == RecordingOrders{})
    return "The others will follow when they reach one of these.\n";
  return AnyControl(server).post("/orders", write_orders(orders), {.patience = 8s})
             ? "The others will follow when they are back.\n"
             : "The control service has not stored it for the others. Run this again.\n";
}

const char* state_of(const RecordingNote& note, const std::vector<RecordingNote>& damaged, bool is_coding) {
  if (!note.has_ended) return note.is_paused ? "paused" : "recording";
  if (note.lacks_a_part() ||
      !std::ranges::all_of(damaged, [&](const auto& each) { return note.makes_up_for(each); }))
    return "damaged";
  if (is_coding) return "coding";
  return note.copy_state == RecordingNote::Copy::kWhole ? "ready" : "unplayable";
}

}  // namespace

bool list_recordings(const Sources& sources, std::ostream& out, std::ostream& errors) {
  struct Row {
    RecordingNote longest;
    std::vector<RecordingNote> damaged;
    std::vector<std::string> recorders;
    std::optional<Cuts> cuts;
    bool is_coding = false;
    bool is_hidden = false;
  };
  std::map<std::pair<std::string, LectureId>, Row> rows;
  const auto worth = [](const RecordingNote& note) {
    return std::pair(!note.is_damaged() && !note.lacks_a_part(), note.until - note.from);
  };
  const bool is_whole =
      ask_all(load_settings(sources), errors, [&](const std::string& recorder, const Ask& ask) {
        const auto page = [&](const std::string& query) {
          return read_notes(ask("/archives?" + query).value_or("[]"));
        };
        for (const RecordingNote& note : read_pages(page)) {
          if (note.is_deleted || note.is_blank()) continue;
          Row& row = rows[{note.stream, note.lecture}];
          if (row.recorders.empty() || worth(note) > worth(row.longest)) row.longest = note;
          if (note.is_damaged()) row.damaged.push_back(note);
          row.recorders.push_back(recorder);
          // One that has missed a cut has yet to make it.
          const bool differs =
              std::exchange(row.cuts, note.orders.cuts).value_or(note.orders.cuts) != note.orders.cuts;
          row.is_coding = row.is_coding || differs || note.copy_state == RecordingNote::Copy::kUnfinished ||
                          note.needs_erasing();
          row.is_hidden = row.is_hidden || note.orders.is_hidden();
        }
      });
  for (const auto& [key, row] : rows) {
    const RecordingNote& note = row.longest;
    const auto seconds = (note.until - note.from).count();
    out << fmt::format("{}  {:10}  {}  {}:{:02}:{:02}  {:7.1f} MB  {}  {}  {}{}\n",
                       format_lecture_id(note.lecture), state_of(note, row.damaged, row.is_coding),
                       format_time(note.from), seconds / 3600, seconds / 60 % 60, seconds % 60,
                       static_cast<double>(note.bytes) / 1e6, fmt::join(row.recorders, ","), note.stream,
                       note.title, row.is_hidden ? " (hidden)" : "");
  }
  if (rows.empty() && is_whole) out << "There is no recording.\n";
  return is_whole;
}

bool order_recording(const Sources& sources, const std::string& lecture, RecordingOrder order,
                     std::ostream& out, std::ostream& errors) {
  constexpr std::array kDone{"Cut", "Hidden", "Shown", "Its deletion is lifted"};
  order.lecture = id_in(lecture);
  const Settings settings = load_settings(sources);
  const OrderOutcome outcome = give_order(recorders_of(settings), settings.recorder.server, order);
  for (const std::string& recorder : outcome.confirmed)
    out << kDone.at(static_cast<std::size_t>(order.kind)) << " on " << recorder << ".\n";
  for (const auto& [recorder, cause] : outcome.waiting)
    errors << fmt::format("holdfast: {} did not confirm it: {}\n", recorder, cause);
  if (outcome.confirmed.empty()) {
    out << "No recorder has confirmed it. Run this again when they are back.\n";
    return false;
  }
  const char* sequel = store_at_control(settings.recorder.server, outcome.given);
  if (!outcome.waiting.empty()) out << sequel;
  return outcome.waiting.empty();
}

bool delete_recording(const Sources& sources, const std::string& lecture, std::ostream& out,
                      std::ostream& errors) {
  const Settings settings = load_settings(sources);
  if (is_being_recorded(settings, format_lecture_id(id_in(lecture)))) throw ServerError(kBeingRecorded);
  AllOrders given;
  const auto erase = [&](const std::string& query, const char* done) {
    return [&, query, done](const std::string& recorder, const Ask& ask) {
      if (!ask("/archives/delete?" + query)) return;
      out << fmt::format(fmt::runtime(done), recorder);
      RecordingOrders& orders = given[id_in(lecture)];
      // Release 0.7.0 has no such page.
      for (const RecordingNote& note : read_notes(ask("/archives/note?" + query).value_or("[]")))
        orders.merge(note.orders);
    };
  };
  const bool is_whole = ask_all(settings, errors, erase("lecture=" + lecture, "Deleted on {}.\n"));
  if (is_whole && given.empty()) throw ServerError("no recorder has a recording of that lecture");
  if (given.empty()) {
    std::ostringstream told_already;
    ask_all(settings, told_already,
            erase("elsewhere=1&lecture=" + lecture, "Noted on {}, which does not have it.\n"));
  }
  if (given.empty()) {
    out << "No recorder has confirmed the deletion. Run this again when they are back.\n";
    return false;
  }
  const char* sequel = store_at_control(settings.recorder.server, given);
  if (!is_whole) out << sequel;
  return is_whole;
}

}  // namespace holdfast::inline service
