#include "service/console/students.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "control/timetable/booking.h"
#include "control/timetable/times.h"
#include "service/console/control_client.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

std::string text_of(const json& fields) try { return fields.dump(); } catch (const json::exception&) {
  throw std::invalid_argument("an argument is not UTF-8 text");
}

void print_revocations(const json& revocations, std::ostream& out) {
  for (const json& each : revocations) {
    const auto text = [&](const char* name, const char* before) {
      return each.value(name, "").empty() ? "" : before + each.value(name, "");
    };
    out << text("id", "") << text("at", "  ") << text("kind", "  ")
        << text("student", each.value("kind", "") == "link" ? " of " : " ") << text("stream", " in ") << '\n';
  }
}

void print_course(const json& course, std::ostream& out) {
  const std::string stream = course.value("stream", "");
  out << fmt::format("{}  {}  {}\n", course.value("course", ""), stream.empty() ? "(not linked)" : stream,
                     course.value("title", ""));
}

std::vector<std::string> past_lectures(ControlClient& control, const std::string& stream) {
  require_stream_name(stream);
  const std::string now =
      format_time(std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()));
  std::vector<std::string> ids;
  std::string after;
  do {
    const json page = control.get(fmt::format(
        "/lectures?stream={}&removed=yes&since=2026-01-01T00:00Z&before={}&after={}", stream, now, after));
    for (const json& lecture : page.at("lectures")) ids.push_back(lecture.value("lecture", ""));
    after = page.value("after", "");
  } while (!after.empty());
  if (ids.empty()) throw std::invalid_argument(stream + " has had no lecture yet");
  return ids;
}

void print_line_for_file(const AccessSettings& access, const std::vector<NamedRevocation>& wanted,
                         std::ostream& out) {
  std::set<std::string> ids(access.revoked.begin(), access.revoked.end());
  for (const NamedRevocation& each : wanted) {
    ids.insert(format_revocation_id(each.word.id));
    if (each.word.is_undone) ids.erase(format_revocation_id(each.word.id));
  }
  out << "Put this line under [access] in this file and in every host's, since the next line is made from "
         "it.\n"
         "Then reload the relays and any recorders:\n"
      << "revoked = " << json(ids).dump() << '\n';
}

json await_hosts(ControlClient& control) {
  json pending;
  comes_true(10s, [&] {
    pending = control.get("/revocations/pending");
    return pending.at("hosts").empty();
  });
  return pending;
}

struct Unconfirmed {
  std::vector<std::string> heard;
  std::vector<std::string> lost;
};

// A control host that does not hear a host may be the one that is cut off, so the others are asked too.
Unconfirmed await_confirmations(ControlClient& control) {
  const json first = await_hosts(control);
  Unconfirmed left{first.at("hosts"), first.at("lost")};
  while (!left.lost.empty() && control.leave_host()) {
    try {
      const json other = await_hosts(control);
      for (const std::string host : other.at("hosts")) {
        if (std::erase(left.lost, host) > 0) left.heard.push_back(host);
      }
      // A control host of release 0.6.0 has no such list.
      for (const std::string host : other.value("confirmed", json::array())) {
        std::erase(left.heard, host);
        std::erase(left.lost, host);
      }
    } catch (const ServerError&) {
      break;
    }
  }
  return left;
}

}  // namespace

bool revoke(const Sources& sources, const RevocationOrder& order, std::ostream& out) {
  const std::vector<NamedRevocation> wanted = revocations_of(order);
  const Settings settings = load_settings(sources);
  if (!settings.control.server.is_of_campus()) {
    out << "Nothing has changed yet, since this fleet has no control service.\n";
    print_line_for_file(settings.relay.access, wanted, out);
    return false;
  }
  ControlClient control(settings);
  const json fields{
      {"students", order.students}, {"stream", order.stream}, {"links", order.links}, {"ids", order.ids}};
  const json answer = control.post(order.undoes ? "/revocations/undo" : "/revocations", text_of(fields));
  print_revocations(answer.at("changed"), out);
  out << fmt::format("{} {}, {} unchanged\n", answer.at("changed").size(),
                     order.undoes ? "undone" : "revoked", answer.value("unchanged", 0));
  for (const json& id : answer.value("perhaps_meant", json::array())) {
    out << "The student who signs in with that name or address has the id " << id.get<std::string>()
        << ". Give that too.\n";
  }
  const auto [heard, lost] = await_confirmations(control);
  for (const std::string& host : heard) out << "That is stored, but has not reached " << host << " yet.\n";
  for (const std::string& host : lost)
    out << "Control does not hear " << host << ", so cannot tell whether it knows.\n";
  const auto is_in_file = [&](const NamedRevocation& each) {
    return std::ranges::count(settings.relay.access.revoked, format_revocation_id(each.word.id)) > 0;
  };
  if (order.undoes && std::ranges::any_of(wanted, is_in_file)) {
    out << "But what access.revoked has stays revoked.\n";
    print_line_for_file(settings.relay.access, wanted, out);
    return false;
  }
  return heard.empty() && lost.empty();
}

void list_revocations(const Sources& sources, std::ostream& out) {
  const Settings settings = load_settings(sources);
  bool is_empty = settings.relay.access.revoked.empty();
  for (const std::string& id : settings.relay.access.revoked) out << id << "  in access.revoked\n";
  if (settings.control.server.is_of_campus()) {
    ControlClient control(settings);
    std::string after;
    do {
      const json page = control.get("/revocations?after=" + after);
      print_revocations(page.at("revocations"), out);
      is_empty = is_empty && page.at("revocations").empty();
      after = page.value("after", "");
    } while (!after.empty());
  }
  if (is_empty) out << "Nothing is revoked.\n";
}

bool find_students(const Sources& sources, const std::string& text, std::ostream& out) {
  const json answer = ControlClient(load_settings(sources)).get("/students?find=" + percent_encoded(text));
  for (const json& each : answer.at("students")) {
    out << fmt::format("{}  {}  {}\n", each.value("student", ""), each.value("name", ""),
                       each.value("email", ""));
  }
  if (answer.value("more", false)) out << "These are only the first 1,000.\n";
  if (answer.at("students").empty()) out << "No such student has signed in.\n";
  return !answer.at("students").empty();
}

void list_courses(const Sources& sources, std::ostream& out) {
  const json answer = ControlClient(load_settings(sources)).get("/courses");
  for (const json& course : answer.at("courses")) print_course(course, out);
  if (answer.at("courses").empty()) out << "No course has been linked or launched from.\n";
}

void link_course(const Sources& sources, const std::string& course, const std::string& stream,
                 std::ostream& out) {
  const std::string fields = text_of({{"course", course}, {"stream", stream}});
  print_course(ControlClient(load_settings(sources)).post("/courses", fields), out);
}

void print_attendance(const Sources& sources, const std::string& lecture, const std::string& stream,
                      std::ostream& out) {
  if (lecture.empty() && stream.empty()) throw std::invalid_argument("give --lecture or --stream");
  ControlClient control(load_settings(sources));
  std::string all;
  for (const std::string& id : lecture.empty() ? past_lectures(control, stream) : std::vector{lecture}) {
    const std::string csv = control.get_csv("/attendance?lecture=" + percent_encoded(id));
    all.append(csv, all.empty() ? 0 : csv.find('\n') + 1);
  }
  out << all;
}

}  // namespace holdfast::inline service
