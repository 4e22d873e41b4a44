#include "service/control_server/sign_in.h"

#include <nlohmann/json.hpp>
#include <random>

#include "control/timetable/times.h"
#include "service/access/instructor_key.h"
#include "service/access/ticket.h"
#include "service/control_server/instructor_gate.h"
#include "service/control_server/launch_book.h"
#include "service/control_server/platform_keys.h"
#include "service/control_server/requests.h"
#include "service/lti/launch_pages.h"
#include "service/lti/lti_tool.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// A relay gives a control host 3 s.
constexpr Duration kLongestWaitForKeys = 2500ms;
// Time enough for a recording, or for a lecture that is made longer.
constexpr std::chrono::hours kShortestTicket{4};
// A working day. An instructor whom the platform has dropped is then locked out.
constexpr std::chrono::hours kInstructorsKeyLasts{12};
constexpr int kAskAnotherHost = 502;

HttpResponse refuse(int status, const std::string& cause) {
  log_event(LogLevel::kInfo, "launch refused", {{"cause", cause}});
  return refusal_page(status, cause);
}

// From this the relay makes the browser's response.
nlohmann::ordered_json wrapped(const HttpResponse& response) {
  return {{"status", response.status},
          {"type", response.content_type},
          {"headers", response.headers},
          {"body", response.body}};
}

HttpResponse for_relay(const HttpResponse& response) {
  if (response.later) return {.later = [later = response.later] { return for_relay(later()); }};
  if (response.status == kAskAnotherHost) return response;
  HttpResponse outer = api_response(wrapped(response));
  // The relay shows this host's own trouble only if no other host does better.
  if (response.status == 503) outer.status = kAskAnotherHost;
  return outer;
}

HttpResponse for_relay(const std::shared_ptr<std::vector<HttpResponse>>& batch) {
  for (HttpResponse& each : *batch) {
    if (each.later) each = std::exchange(each.later, nullptr)();
    if (each.later) return {.later = [batch] { return for_relay(batch); }};
  }
  auto answers = nlohmann::ordered_json::array();
  for (const HttpResponse& each : *batch) {
    if (each.status < kAskAnotherHost) {
      answers.push_back(wrapped(each));
    } else {
      answers.push_back(each.status == kAskAnotherHost ? "again" : "alone");
    }
  }
  HttpResponse outer = api_response(answers);
  if (std::ranges::all_of(answers, &nlohmann::ordered_json::is_string)) outer.status = kAskAnotherHost;
  return outer;
}

class SignInDesk {
 public:
  SignInDesk(EventLoop& loop, const ControlSettings& settings, const std::string& database, Board& board)
      : settings_(settings),
        key_(settings.signing_keys.front()),
        tool_(settings.lti, settings.page_url, settings.server.fleet_secret),
        platform_keys_(loop, settings.lti.keys_url),
        board_(board),
        book_(database, board, std::bind_front(&SignInDesk::welcome, this)) {}

  HttpResponse answer(const HttpRequest& request) {
    if (request.query("step") != "batch")
      return for_relay(answer(request.query("step"), {call_of(request.body), request.query("errand")}));
    const auto batch = std::make_shared<std::vector<HttpResponse>>();
    using Calls = std::vector<std::array<std::string, 3>>;
    for (const auto& [step, errand, call] : nlohmann::json::parse(request.body).get<Calls>())
      batch->push_back(answer(step, {call_of(call), errand, /*is_in_batch=*/true}));
    return for_relay(batch);
  }

 private:
  struct PassedCall : LtiCall {
    std::string errand;  // a relay's repeats have the same
    bool is_in_batch = false;
  };

  static LtiCall call_of(const std::string& text) {
    const std::size_t line_end = text.find('\n');
    return {text.substr(line_end + 1), text.substr(0, line_end)};
  }

  HttpResponse answer(const std::string& step, const PassedCall& call) {
    return step == "login" ? tool_.login(board_.time(), call) : launch(call, monotonic_now());
  }

  HttpResponse launch(const PassedCall& call, Instant came_at) {
    const PlatformKeys::Fetched fetched = platform_keys_.newest();
    auto verified = tool_.launch(board_.time(), call, fetched.keys);
    // A power cut may have lost the note of its early answer.
    if (verified && book_.answers_early() && verified->age > monotonic_now().time_since_epoch())
      return refuse(403, "This sign-in was begun before the server started.");
    if (verified) return book_.enter(*std::move(verified), call.errand);
    if (verified.error().may_need_new_keys && (fetched.asked_at < came_at || fetched.has_failed))
      return await_keys(call, came_at, fetched.asked_at);
    return refuse(verified.error().status, verified.error().cause);
  }

  // `tried` is the `asked_at` of the keys that did not do.
  HttpResponse await_keys(const PassedCall& call, Instant came_at, Instant tried) {
    if (monotonic_now() > came_at + kLongestWaitForKeys)
      return refuse(503, "The platform's keys could not be fetched from lti.keys_url.");
    platform_keys_.fetch_again(monotonic_now());
    if (call.is_in_batch) return {.status = 503};
    return {.later = [this, call, came_at, tried] {
      return platform_keys_.newest().asked_at == tried ? await_keys(call, came_at, tried)
                                                       : launch(call, came_at);
    }};
  }

  [[nodiscard]] HttpResponse welcome(const LtiLaunch& launch, const Admission& course) const {
    if (course.verdict == Admission::kNotStored) return {.status = kAskAnotherHost};
    if (course.verdict == Admission::kTooMany) return refuse(503, "Too many are signing in at once.");
    if (course.verdict == Admission::kUsed) return refuse(403, "This sign-in has been used already.");
    const std::shared_ptr<const Bulletin> bulletin = board_.bulletin();
    Ticket ticket{.stream = course.stream,
                  .holder = launch.student,
                  .expires = std::max(board_.time() + kShortestTicket, course.next_end),
                  .serial = std::random_device()(),
                  .is_of_instructor = launch.is_instructor};
    if (ticket.stream.empty()) {
      return refuse(404,
                    "This course has no lectures yet. Holdfast's operator must link it to its stream, by the "
                    "course id " +
                        launch.course + '.');
    }
    if (is_revoked(ticket, bulletin->revocations)) {
      log_event(LogLevel::kInfo, "launch refused", {{"cause", "The student is revoked."}});
      return revoked_page();
    }
    const std::string link = tool_.url() + "/#ticket=" + sign_ticket(ticket, key_);
    if (!launch.is_instructor) return see_other(link);
    return instructors_page(*bulletin, ticket, course.coming, link);
  }

  [[nodiscard]] HttpResponse instructors_page(const Bulletin& bulletin, Ticket ticket,
                                              const std::vector<BookedLecture>& coming,
                                              const std::string& students_link) const {
    const auto pages = presenter_links(settings_, bulletin, ticket, coming, board_.time());
    std::vector<PageLink> links;
    for (const BookedLecture& lecture : coming) {
      if (!pages.contains(lecture.id)) continue;
      links.push_back({"Present " + (lecture.title.empty() ? ticket.stream : lecture.title),
                       pages.at(lecture.id), format_time(lecture.from)});
    }
    const char* advice =
        links.empty() ? "No lecture is booked that you can present from a browser."
                      : "The presenter's page opens in a window of its own. Keep its address to yourself.";
    links.push_back({"Watch as a student", students_link});
    ticket.expires = board_.time() + kInstructorsKeyLasts;
    links.push_back({"Manage lectures, recordings and questions",
                     instructor_link(tool_.url(), sign_instructor_key(ticket, key_))});
    return choice_page("Your lectures in " + ticket.stream, advice, links);
  }

  ControlSettings settings_;
  ControlKey key_;
  LtiTool tool_;
  PlatformKeys platform_keys_;
  const Board& board_;
  LaunchBook book_;
};

}  // namespace

HttpHandler sign_in_handler(EventLoop& loop, const ControlSettings& settings, const std::string& database,
                            const std::shared_ptr<Board>& board) {
  const auto desk =
      settings.lti.issuer.empty() ? nullptr : std::make_shared<SignInDesk>(loop, settings, database, *board);
  return [desk](const HttpRequest& request) {
    return desk ? desk->answer(request)
                : for_relay(refusal_page(404, "The control service's file has no [lti] section."));
  };
}

}  // namespace holdfast::inline service
