#include "service/control_server/student_routes.h"

#include <nlohmann/json.hpp>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/revocation_order.h"
#include "service/access/ticket.h"
#include "service/control_server/requests.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;
using namespace std::chrono;

constexpr std::size_t kRevocationsOnAPage = 5000;
constexpr std::size_t kMostStudentsFound = 1000;

void require_line(const std::string& name, const std::string& text) {
  const bool is_utf8 = ordered_json::parse(api_response(text).body) == text;
  if (text.empty() || text.size() > kMaxHolderBytes || !is_utf8 ||
      std::ranges::any_of(text, [](unsigned char letter) { return letter < ' '; }))
    throw std::invalid_argument(name + ": must be one line of 1 to 255 bytes, in UTF-8");
}

std::vector<std::string> texts_of(const ordered_json& body, const std::string& name) {
  std::vector<std::string> texts;
  for (const ordered_json& item : body.value(name, ordered_json())) {
    if (!item.is_string() && !item.is_number_integer())
      throw std::invalid_argument(name + ": must be a list of texts");
    texts.push_back(item.is_string() ? item.get<std::string>() : item.dump());
  }
  return texts;
}

ordered_json describe(const std::vector<NamedRevocation>& revocations) {
  ordered_json list = ordered_json::array();
  for (const auto& [word, kind, student, stream] : revocations) {
    ordered_json& each = list.emplace_back();
    each["id"] = format_revocation_id(word.id);
    each["at"] = format_time(sys_seconds(floor<seconds>(microseconds(word.stamp))));
    each["kind"] = kind;
    each["student"] = student;
    each["stream"] = stream;
  }
  return list;
}

ordered_json describe(const PlatformCourse& course) {
  return {{"course", course.id}, {"title", course.title}, {"stream", course.stream}};
}

class StudentExchange {
 public:
  StudentExchange(Catalogue& catalogue, const CampusView& view, const HttpRequest& request)
      : catalogue_(catalogue), view_(view), request_(request) {}

  HttpResponse answer() {
    const std::string route = request_.method + ' ' + std::string(request_.path());
    if (route == "GET /attendance") return attendance();
    if (route == "POST /stays") {
      catalogue_.students().add_stays(read_stays(request_.body));
      return {.status = 204};
    }
    return api_response(answer(route));
  }

 private:
  ordered_json answer(const std::string& route) {
    if (route == "GET /revocations") return revocations();
    if (route == "GET /revocations/pending") return pending();
    if (route == "POST /revocations") return revoke(false);
    if (route == "POST /revocations/undo") return revoke(true);
    if (route == "GET /students") return students();
    if (route == "GET /courses") return courses();
    if (route == "POST /courses") return link_course();
    throw ApiRefusal(404, "no such page");
  }

  HttpResponse attendance() {
    const auto lecture = catalogue_.find(LectureId{parse_hex_id(request_.query("lecture")).value_or(0)});
    if (!lecture) throw ApiRefusal(404, "no such lecture was booked");
    if (!view_.bulletin->takes_attendance)
      throw ApiRefusal(409, "attendance is off; control.attendance_days turns it on");
    return {.content_type = "text/csv; charset=utf-8",
            .body = catalogue_.students(now_).attendance(*lecture)};
  }

  ordered_json students() {
    const std::string text = request_.query("find");
    require_line("find", text);
    std::vector<KnownStudent> found = catalogue_.students(now_).find_students(text, kMostStudentsFound + 1);
    ordered_json body{{"students", ordered_json::array()}, {"more", found.size() > kMostStudentsFound}};
    found.resize(std::min(found.size(), kMostStudentsFound));
    for (const auto& [id, name, email] : found)
      body["students"].push_back({{"student", id}, {"name", name}, {"email", email}});
    return body;
  }

  ordered_json courses() {
    ordered_json list = ordered_json::array();
    for (const PlatformCourse& course : catalogue_.students().courses()) list.push_back(describe(course));
    return {{"courses", list}};
  }

  ordered_json link_course() {
    constexpr std::array<std::string_view, 2> kFields{"course", "stream"};
    const Cell cell = read_object(request_.body, kFields);
    require_line("course", cell("course"));
    const std::string stream = stream_if_any(cell("stream"));
    if (!stream.empty()) {
      require_stream(stream);
    } else if (std::ranges::count(catalogue_.students().courses(), cell("course"), &PlatformCourse::id) ==
               0) {
      throw ApiRefusal(404, "no such course is known");
    }
    return describe(catalogue_.students(now_).link_course(cell("course"), stream));
  }

  ordered_json revoke(bool undoes) try {
    constexpr std::array<std::string_view, 4> kFields{"students", "stream", "links", "ids"};
    const ordered_json body = parse_object(request_.body, kFields);
    if (body.contains("stream") && !body["stream"].is_string())
      throw std::invalid_argument("stream: must be a text");
    const RevocationOrder order{texts_of(body, "students"), stream_if_any(body.value("stream", "")),
                                texts_of(body, "links"), texts_of(body, "ids"), undoes};
    std::vector<NamedRevocation> wanted = revocations_of(order);
    if (!undoes && !order.stream.empty()) require_stream(order.stream);
    const std::size_t asked = wanted.size();
    const auto changed = catalogue_.revocations().change(now_, std::move(wanted));
    log_event(LogLevel::kInfo, undoes ? "revocations undone" : "revoked", {{"count", changed.size()}});
    return {{"changed", describe(changed)},
            {"unchanged", asked - changed.size()},
            {"perhaps_meant", perhaps_meant(order.students)}};
  } catch (const std::length_error& error) {
    throw ApiRefusal(409, error.what());
  }

  // The ids of those whose name or address was given in place of one.
  std::vector<std::string> perhaps_meant(std::vector<std::string> students) {
    std::ranges::transform(students, students.begin(), student_named_by);
    return catalogue_.students(now_).ids_behind(students);
  }

  ordered_json revocations() {
    const std::string after = request_.query("after");
    const std::optional<std::uint64_t> stamp = after.empty() ? 0 : parse_hex_id(after);
    if (!stamp || *stamp > INT64_MAX) throw std::invalid_argument("after: must be that of the page before");
    const auto page = catalogue_.revocations().in_force(*stamp, kRevocationsOnAPage);
    ordered_json body;
    body["revocations"] = describe(page);
    if (page.size() == kRevocationsOnAPage)
      body["after"] = format_revocation_id(RevocationId{page.back().word.stamp});
    return body;
  }

  ordered_json pending() {
    const std::uint64_t newest = view_.bulletin->revocations.newest_stamp();
    const bool is_posted = newest >= catalogue_.revocations().newest_stamp(now_);
    ordered_json body{{"hosts", ordered_json::array()},
                      {"lost", ordered_json::array()},
                      {"confirmed", ordered_json::array()}};
    for (const auto& [id, host] : view_.hosts) {
      if (id.kind == HostKind::kAgent) continue;
      const bool has_all = is_posted && host.report.revoked == newest && !host.report.has_yet_to_revoke;
      body[has_all ? "confirmed" : host.is_lost() ? "lost" : "hosts"].push_back(format_host_id(id));
    }
    return body;
  }

  void require_stream(const std::string& stream) {
    if (!catalogue_.has_stream(stream))
      throw ApiRefusal(404, "no lecture was ever booked for the stream " + stream);
  }

  Catalogue& catalogue_;
  const CampusView& view_;
  const HttpRequest& request_;
  sys_seconds now_ = view_.now;
};

}  // namespace

bool is_about_students(const HttpRequest& request) {
  constexpr std::array kPaths{"/revocations", "/students", "/courses", "/attendance", "/stays"};
  return std::ranges::any_of(kPaths, [&](const char* path) { return request.path().starts_with(path); });
}

HttpResponse route_students(Catalogue& catalogue, const CampusView& view, const HttpRequest& request) {
  return StudentExchange(catalogue, view, request).answer();
}

}  // namespace holdfast::inline service
