#include "service/console/bookings.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "control/timetable/times.h"
#include "control/timetable/timetable_file.h"
#include "core/wire/lecture_id.h"
#include "service/console/admin_client.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr int kMostPolls = 25;

class ControlClient {
 public:
  explicit ControlClient(const Sources& sources)
      : settings_(load(sources)), client_(sources, settings_, "") {}

  [[nodiscard]] const std::string& stream() const { return settings_.control.server.stream; }
  [[nodiscard]] json get(const std::string& path) const { return read(client_.call(path, "")); }
  [[nodiscard]] json post(const std::string& path, const std::string& body = "") const {
    return read(client_.call(path, settings_.control.token.empty() ? "none" : settings_.control.token, body));
  }

 private:
  static Settings load(const Sources& sources) {
    Settings settings = load_settings(sources);
    if (settings.control.server.admin_listen.empty())
      throw std::invalid_argument("a timetable needs control.address, and `holdfast control` running there");
    settings.relay.id.reset();
    settings.encoder.server = settings.control.server;
    return settings;
  }

  [[nodiscard]] json read(const std::string& answer) const {
    json body = json::parse(answer, nullptr, /*allow_exceptions=*/false);
    if (!body.is_object()) throw ServerError(client_.address() + " is not a Holdfast control service");
    return body;
  }

  Settings settings_;
  AdminClient client_;
};

void print(const json& lecture, std::ostream& out) {
  const auto text = [&](const char* name) { return lecture.value(name, ""); };
  out << fmt::format("{}  {}  {}  {:7}  {}{}{}\n", text("lecture"), text("from"), text("until"),
                     text("state"), text("stream"), text("title").empty() ? "" : "  ", text("title"));
}

std::string body_of(const BookedLecture& booking, const std::string& where) try {
  return json{{"stream", booking.stream},
              {"title", booking.title},
              {"from", format_time(booking.from)},
              {"until", format_time(booking.until)},
              {"always_on", booking.is_always_on}}
      .dump();
} catch (const json::exception&) {
  throw std::invalid_argument(where + "the title or the stream is not UTF-8 text");
}

std::vector<TimetableRow> read_timetable(const std::string& path) try {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxTimetableBytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad()) throw std::invalid_argument(std::generic_category().message(errno));
  text.resize(static_cast<std::size_t>(file.gcount()));
  return parse_timetable(text);
} catch (const std::invalid_argument& error) {
  throw std::invalid_argument(path + ": " + error.what());
}

}  // namespace

bool has_control(const Sources& sources) {
  return !load_settings(sources).control.server.admin_listen.empty();
}

bool add_bookings(const Sources& sources, const BookingOrder& order, std::ostream& out,
                  std::ostream& errors) {
  const ControlClient control(sources);
  if (order.file.empty()) {
    const BookedLecture booking{.stream = control.stream(),
                                .title = order.title,
                                .from = parse_time("--from", order.from),
                                .until = parse_time("--until", order.until),
                                .is_always_on = order.is_always_on};
    require_sound(booking);
    print(control.post("/lectures", body_of(booking, "")), out);
    return true;
  }
  std::vector<std::pair<std::string, std::string>> posts;
  for (const auto& [line, booking] : read_timetable(order.file)) {
    const std::string where = fmt::format("{}: line {}: ", order.file, line);
    posts.emplace_back(where, body_of(booking, where));
  }
  // A service that is down is named once, and not for each row.
  std::ignore = control.get("/lectures?stream=" + control.stream());
  bool is_well = true;
  for (const auto& [where, body] : posts) {
    try {
      print(control.post("/lectures", body), out);
    } catch (const ServerError& error) {
      errors << "holdfast: " << where << error.what() << '\n';
      is_well = false;
    }
  }
  return is_well;
}

void list_bookings(const Sources& sources, std::ostream& out) {
  const ControlClient control(sources);
  const json answer = control.get(
      sources.flags.contains("fleet.stream") ? "/lectures?stream=" + control.stream() : "/lectures");
  for (const json& lecture : answer.at("lectures")) print(lecture, out);
  if (answer.at("lectures").empty()) out << "No lecture is booked.\n";
}

bool close_booking(const Sources& sources, const std::string& verb, const std::string& id,
                   std::ostream& out) {
  if (!parse_hex_id(id))
    throw std::invalid_argument("the lecture must be an id, as `holdfast lecture list` shows it");
  const ControlClient control(sources);
  json lecture = control.post(fmt::format("/lectures/{}/{}", id, verb));
  const auto is_confirmed = [&] {
    return lecture.value("state", "") != "ending" && lecture.value("encoder_answers", false);
  };
  for (int polls = 0; polls < kMostPolls && !is_confirmed(); ++polls) {
    std::this_thread::sleep_for(AdminClient::kPollPeriod);
    lecture = control.get("/lectures/" + id);
  }
  print(lecture, out);
  if (!is_confirmed())
    out << "That is stored, but no encoder of the stream answers. One that has it on ends it once it does.\n";
  return is_confirmed();
}

}  // namespace holdfast::inline service
