#include "service/control_server/control_api.h"

#include <nlohmann/json.hpp>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/admin/guard.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;

constexpr std::string_view kLectures = "/lectures";
constexpr std::chrono::hours kListedAfterItsEnd{24};

HttpResponse plain(int status, const std::string& line) {
  return {.status = status, .body = line + '\n'};
}

HttpResponse json_response(const ordered_json& body) {
  return {.content_type = "application/json",
          .body = body.dump(-1, ' ', false, ordered_json::error_handler_t::replace)};
}

const char* state_of(sys_seconds now, const BookedLecture& booking, const LecturePlan& plan) {
  if (plan.id == booking.id) {
    if (booking.is_over(now)) return "ending";
    return plan.phase == LecturePhase::kAwaited ? "open" : "begun";
  }
  if (booking.state == BookedLecture::State::kRemoved) return "removed";
  return booking.is_over(now) || plan.id > booking.id ? "ended" : "planned";
}

BookedLecture read_booking(const std::string& body) try {
  // Nothing of a booking is nested, and the parser's values must not be so without a bound.
  const auto json =
      ordered_json::parse(body, [](int depth, auto /*event*/, auto& /*value*/) { return depth < 2; });
  return {.stream = json.at("stream"),
          .title = json.value("title", ""),
          .from = parse_time("from", json.at("from").get<std::string>()),
          .until = parse_time("until", json.at("until").get<std::string>()),
          .is_always_on = json.value("always_on", false)};
} catch (const ordered_json::exception&) {
  throw std::invalid_argument(
      "the body must be a JSON object with the texts stream, from and until, and perhaps title and "
      "always_on");
}

// One request, with the time and the streams as they were when it came.
class Exchange {
 public:
  Exchange(Catalogue& catalogue, StreamViews views) : catalogue_(catalogue), views_(std::move(views)) {}

  HttpResponse answer(const HttpRequest& request) {
    const bool is_post = request.method == "POST";
    std::string_view path = request.path();
    if (path == "/healthz") return plain(200, "ok");
    if (!path.starts_with(kLectures) || (!is_post && request.method != "GET"))
      return plain(404, "no such page");
    path.remove_prefix(kLectures.size());
    if (path.empty()) return is_post ? add(read_booking(request.body)) : list(request);
    const std::size_t id_end = std::min(path.find('/', 1), path.size());
    const LectureId id{parse_hex_id(path.substr(1, id_end - 1)).value_or(0)};
    const std::string_view verb = path.substr(id_end);
    if (path.front() != '/' || (is_post ? verb != "/end" && verb != "/remove" : !verb.empty()))
      return plain(404, "no such page");
    const std::optional<BookedLecture> booking =
        is_post ? catalogue_.advance(
                      id, verb == "/end" ? BookedLecture::State::kEnded : BookedLecture::State::kRemoved)
                : catalogue_.find(id);
    return booking ? json_response(describe(*booking)) : plain(404, "no such lecture was booked");
  }

 private:
  HttpResponse add(const BookedLecture& booking) {
    const auto view = views_.find(booking.stream);
    if (view == views_.end())
      throw std::invalid_argument("stream: the fleet's config file has none of that name");
    return json_response(describe(catalogue_.add(now_, booking, view->second.plan.id)));
  }

  HttpResponse list(const HttpRequest& request) {
    const std::string since = request.query("since");
    ordered_json lectures = ordered_json::array();
    for (const BookedLecture& booking : catalogue_.list(
             request.query("stream"), since.empty() ? now_ - kListedAfterItsEnd : parse_time("since", since)))
      lectures.push_back(describe(booking));
    return json_response({{"lectures", lectures}});
  }

  ordered_json describe(const BookedLecture& booking) {
    const StreamView& view = views_[booking.stream];
    return {{"lecture", format_lecture_id(booking.id)},
            {"stream", booking.stream},
            {"title", booking.title},
            {"from", format_time(booking.from)},
            {"until", format_time(booking.until)},
            {"always_on", booking.is_always_on},
            {"state", state_of(now_, booking, view.plan)},
            {"encoder_answers", view.is_fresh}};
  }

  Catalogue& catalogue_;
  StreamViews views_;
  sys_seconds now_ = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
};

}  // namespace

HttpHandler control_api(const ControlSettings& settings, Catalogue& catalogue,
                        std::function<StreamViews()> views) {
  auto handle = [token = settings.token, &catalogue, views = std::move(views)](const HttpRequest& request) {
    if (request.method != "GET" && !token.empty() &&
        !same_secret(request.header("x-holdfast-command"), token))
      return plain(403, "a change needs control.token, in the header X-Holdfast-Command");
    try {
      return Exchange(catalogue, views()).answer(request);
    } catch (const std::invalid_argument& error) {
      return plain(400, error.what());
    } catch (const BookingConflict& error) {
      return plain(409, error.what());
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kError, "catalogue failed", {{"cause", error.what()}});
      return plain(503, error.what());
    }
  };
  return guarded(settings.server.admin_token, std::move(handle));
}

}  // namespace holdfast::inline service
