#include "service/console/bookings.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "control/bulletin/host_report.h"
#include "control/placement/terms.h"
#include "control/timetable/times.h"
#include "control/timetable/timetable_file.h"
#include "core/wire/lecture_id.h"
#include "service/console/control_client.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

void print_lecture(const json& lecture, std::ostream& out) {
  const auto text = [&](const char* name) { return lecture.value(name, ""); };
  out << fmt::format("{}  {}  {}  {:7}  {}{}{}{}\n", text("lecture"), text("from"), text("until"),
                     text("state"), text("stream"), text("title").empty() ? "" : "  ", text("title"),
                     text("room").empty() ? "" : "  in " + text("room"));
  if (lecture.contains("fault")) out << "  " << text("fault") << '\n';
}

// Only a lecture that has yet to open has `terms`.
void print_terms(const json& lecture, std::ostream& out) {
  if (!lecture.contains("terms")) return;
  const json& terms = lecture.at("terms");
  const Rate rate{terms.value("max_mbps", 0.0), terms.value("guaranteed_mbps", 0.0)};
  out << fmt::format("  As the timetable stands, its class gets {}{}.\n", in_words(rate),
                     rate.is_dense() ? fmt::format("; {}", kPriceOfAGuarantee) : "");
}

void print_host(const json& host, std::ostream& out) {
  out << fmt::format("{:10}  {:8}  {:4} lectures  {:6} viewers  {}{}\n", host.value("host", ""),
                     host.value("state", ""), host.value("lectures", 0), host.value("viewers", 0),
                     host.value("site", ""), host.value("retired", false) ? "  retired" : "");
  if (host.contains("fault")) out << "  " << host.value("fault", "") << '\n';
}

// It is parsed here too, so that a bad file is named with no service.
std::string read_timetable(const std::string& path) {
  std::string text = read_timetable_file(path);
  try {
    parse_timetable(text);
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(path + ": " + error.what());
  }
  return text;
}

std::string lecture_path(const std::string& id) {
  if (!parse_hex_id(id))
    throw std::invalid_argument("give the lecture's id, as `holdfast lecture list` shows it");
  return "/lectures/" + id;
}

// Of the stream's lecture that is open, or else of its next one. An id stands for itself.
std::string lecture_path(ControlClient& control, const std::string& id_or_stream) {
  if (id_or_stream.empty() || parse_hex_id(id_or_stream)) return lecture_path(id_or_stream);
  const json page = control.get("/lectures?stream=" + stream_named(id_or_stream));
  for (const json& lecture : page.at("lectures")) {
    if (!lecture.value("state", "").starts_with("end")) return lecture_path(lecture.value("lecture", ""));
  }
  throw std::invalid_argument(id_or_stream + " is no lecture's id, and no stream that has one booked");
}

std::string host_path(const std::string& host) {
  if (!parse_host_id(host))
    throw std::invalid_argument("name the host as `holdfast host list` does, such as relay-3");
  return "/hosts/" + host;
}

}  // namespace

std::string read_timetable_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxTimetableBytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad())
    throw std::invalid_argument(path + ": " + std::generic_category().message(errno));
  text.resize(static_cast<std::size_t>(file.gcount()));
  return text;
}

bool has_control(const Sources& sources) {
  return load_settings(sources).control.server.is_of_campus();
}

void add_booking(const Sources& sources, std::map<std::string, std::string> fields, std::ostream& out) {
  const Settings settings = load_settings(sources);
  fields["stream"] = settings.control.server.stream;
  const json stated = fields;
  read_booking([&](std::string_view name) { return stated.value(name, ""); });
  const json lecture = ControlClient(settings).post("/lectures", stated.dump());
  print_lecture(lecture, out);
  print_terms(lecture, out);
}

void print_guarantees(const json& answer, std::ostream& out) {
  if (const auto dense = answer.find("dense"); dense != answer.end()) {
    out << fmt::format("To seat their classes, {} will be guaranteed as little as {:g} Mbit/s; {}.\n",
                       dense->value("lectures", 0), dense->value("lowest_mbps", 0.0), kPriceOfAGuarantee);
  }
}

bool add_timetable(const Sources& sources, const std::string& file, std::ostream& out, std::ostream& errors) {
  const std::string text = read_timetable(file);
  const json answer = ControlClient(load_settings(sources)).post("/timetable", text);
  const json& refused = answer.at("refused");
  std::string lines;
  for (const json& row : refused)
    lines += fmt::format("holdfast: {}: line {}: {}\n", file, row.value("line", 0), row.value("reason", ""));
  errors << lines;
  for (const json& row : answer.value("overruled", json::array()))
    out << fmt::format("In line {}, {}.\n", row.value("line", 0), row.value("reason", ""));
  for (const std::string& name : timetable_columns(text)) {
    if (name.empty() || std::ranges::count(kBookingFields, name) > 0) continue;
    out << "The column " << json(name).dump(-1, ' ', false, json::error_handler_t::replace)
        << " is no field of a booking, and was passed over.\n";
  }
  print_guarantees(answer, out);
  out << fmt::format("{} booked, {} unchanged, {} refused\n", answer.value("booked", 0),
                     answer.value("unchanged", 0), refused.size());
  return refused.empty();
}

void give_order(const Sources& sources, const std::string& verb, const std::string& id, std::ostream& out) {
  ControlClient control(load_settings(sources));
  print_lecture(control.post(lecture_path(control, id) + '/' + verb), out);
}

void list_bookings(const Sources& sources, std::ostream& out) {
  const Settings settings = load_settings(sources);
  ControlClient control(settings);
  const std::string stream = sources.flags.contains("fleet.stream") ? settings.control.server.stream : "";
  std::string after;
  do {
    const json page = control.get(fmt::format("/lectures?stream={}&after={}", stream, after));
    for (const json& lecture : page.at("lectures")) print_lecture(lecture, out);
    if (after.empty() && page.at("lectures").empty()) out << "No lecture is booked.\n";
    after = page.value("after", "");
  } while (!after.empty());
}

bool close_booking(const Sources& sources, const std::string& verb, const std::string& id,
                   std::ostream& out) {
  const std::string path = lecture_path(id);
  ControlClient control(load_settings(sources));
  json lecture = control.post(path + '/' + verb);
  const bool is_over = comes_true(10s, [&] {
    lecture = control.is_confirmed() ? control.get(path) : control.post(path + '/' + verb);
    return control.is_confirmed() && lecture.value("state", "") != "ending";
  });
  print_lecture(lecture, out);
  if (!is_over) out << "That is stored, but has not reached every relay yet.\n";
  return is_over;
}

LectureId find_booking(const Sources& sources, const std::string& which) {
  if (const auto id = parse_hex_id(which)) return LectureId{*id};
  if (which != "current" && which != "next") {
    throw std::invalid_argument(
        "the lecture must be current, next or an id, as `holdfast lecture list` shows it");
  }
  const Settings settings = load_settings(sources);
  const std::string& stream = settings.control.server.stream;
  const std::string now =
      format_time(std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  const json page = ControlClient(settings).get(fmt::format("/lectures?stream={}&since={}", stream, now));
  for (const json& lecture : page.at("lectures")) {
    if (!lecture.value("state", "").starts_with("end") &&
        (which == "current" || lecture.value("from", "") > now))
      return LectureId{parse_hex_id(lecture.value("lecture", "")).value()};
  }
  throw std::invalid_argument(stream + " has no such lecture booked");
}

void print_ways_in(const json& keys, std::ostream& out) {
  for (const auto& [list, label] :
       {std::pair{"presenter_urls", "presenter  "}, {"backup_urls", "backup     "}}) {
    for (const std::string& url : keys.value(list, std::vector<std::string>{})) {
      out << label << url
          << (url.ends_with("/whip") ? " with the bearer token " + keys.value("presenter_key", "") : "")
          << '\n';
    }
  }
  if (keys.at("presenter_urls").empty())
    out << "presenter  has no address until a host runs `holdfast ingest`\n";
}

void show_lecture_keys(const Sources& sources, const std::string& id, std::ostream& out) {
  ControlClient control(load_settings(sources));
  const json keys = control.post(lecture_path(control, id) + "/keys");
  out << "page       " << keys.value("presenter_page", "") << '\n';
  print_ways_in(keys, out);
  out << "captions   " << keys.value("caption_token", "") << '\n';
}

void list_hosts(const Sources& sources, std::ostream& out) {
  const json answer = ControlClient(load_settings(sources)).get("/hosts");
  for (const json& host : answer.at("hosts")) print_host(host, out);
  if (answer.at("hosts").empty()) out << "No host has reported yet.\n";
}

bool retire_host(const Sources& sources, const std::string& host, std::ostream& out) {
  ControlClient control(load_settings(sources));
  json own = control.post(host_path(host) + "/retire");
  const auto is_lost = [&] { return own.value("state", "") == "lost"; };
  // What it last said may no longer hold once it is down, and release 0.6.0 says nothing.
  const auto is_needed = [&] {
    if (own.value("has_attendance", false)) return true;
    return host.starts_with("recorder-") && (is_lost() || !own.value("handed_over", false));
  };
  const bool is_free = comes_true(60s, [&] {
    const json all = control.get("/hosts").at("hosts");
    const auto found = std::ranges::find_if(all, [&](const json& each) { return each.at("host") == host; });
    // It leaves the list once it has been silent for long, and has no lecture left.
    if (found == all.end()) {
      own.update({{"state", "lost"}, {"lectures", 0}});
      return true;
    }
    // The list learns of it a moment after the database.
    if (!found->value("retired", false)) return false;
    own = *found;
    return own.value("lectures", 0) == 0 && ((own.value("viewers", 0) == 0 && !is_needed()) || is_lost());
  });
  print_host(own, out);
  if (own.value("has_attendance", false) && own.value("lectures", 0) == 0 &&
      (is_free || own.value("viewers", 0) == 0)) {
    out << (is_free
                ? "It is down, and may have attendance that control lacks. Start it, and run this again.\n"
                : "It has attendance that control has not taken. Keep it running, and run this again.\n");
    return false;
  }
  if (host.starts_with("recorder-") && is_needed() && own.value("lectures", 0) == 0) {
    out << (is_free
                ? "It is down, and may have the only copy of some recordings. Keep its disk.\n"
                : "It may have the only copy of some recordings. Keep it running until another recorder can "
                  "play them, and run this again.\n");
    return false;
  }
  out << (is_free ? "It can be stopped now.\n"
                  : "It is retired, but keeps its lectures until other hosts can take them over.\n");
  return is_free;
}

void admit_host(const Sources& sources, const std::string& host, std::ostream& out) {
  print_host(ControlClient(load_settings(sources)).post(host_path(host) + "/admit"), out);
}

}  // namespace holdfast::inline service
