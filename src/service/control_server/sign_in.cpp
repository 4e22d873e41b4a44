#include "service/control_server/sign_in.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <nlohmann/json.hpp>
#include <random>

#include "control/store/catalogue.h"
#include "control/timetable/times.h"
#include "service/access/secrets.h"
#include "service/access/ticket.h"
#include "service/control_server/platform_keys.h"
#include "service/control_server/requests.h"
#include "service/lti/launch_pages.h"
#include "service/lti/lti_tool.h"
#include "service/server/log.h"
#include "service/server/once_ready.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kMostLaunchesWaiting = 4096;
// A relay gives a control host 3 s.
constexpr Duration kLongestWaitForKeys = 2500ms;
constexpr Duration kRepeatedWithin = 10s;
// Time enough for a recording, or for a lecture that is made longer.
constexpr std::chrono::hours kShortestTicket{4};
constexpr std::size_t kLecturesOffered = 2;
constexpr std::size_t kAllLectures = INT32_MAX;
constexpr int kAskAnotherHost = 502;

HttpResponse refuse(int status, const std::string& cause) {
  log_event(LogLevel::kInfo, "launch refused", {{"cause", cause}});
  return refusal_page(status, cause);
}

// As JSON, from which the relay makes the browser's response.
HttpResponse for_relay(const HttpResponse& response) {
  if (response.later) return {.later = [later = response.later] { return for_relay(later()); }};
  if (response.status == kAskAnotherHost) return response;
  HttpResponse wrapped = api_response({{"status", response.status},
                                       {"type", response.content_type},
                                       {"headers", response.headers},
                                       {"body", response.body}});
  // The relay shows this host's own trouble only if no other host does better.
  if (response.status == 503) wrapped.status = kAskAnotherHost;
  return wrapped;
}

// The relays and ingest hosts of 0.6.0, which name no machine, know only a lecture's own key.
bool takes_instructors_keys(const Bulletin& bulletin) {
  return std::ranges::none_of(bulletin.hosts, [](const auto& each) {
    return (each.first.kind == HostKind::kRelay || each.first.kind == HostKind::kIngest) &&
           each.second.offer.machine.empty();
  });
}

class SignInDesk {
 public:
  SignInDesk(EventLoop& loop, const ControlSettings& settings, const std::string& database,
             const Board& board)
      : fleet_secret_(settings.server.fleet_secret),
        key_(settings.signing_keys.front()),
        tool_(settings.lti, settings.page_url, settings.server.fleet_secret),
        platform_keys_(loop, settings.lti.keys_url),
        board_(board),
        catalogue_(database) {}

  HttpResponse answer(const HttpRequest& request) {
    const std::size_t line_end = request.body.find('\n');
    const LtiCall call{request.body.substr(line_end + 1), request.body.substr(0, line_end)};
    return request.query("step") == "login" ? tool_.login(board_.view().now, call)
                                            : launch({call, request.query("errand")}, monotonic_now());
  }

 private:
  struct PassedCall : LtiCall {
    std::string errand;  // a relay's repeats have the same
  };

  struct Waiting {
    LtiLaunch launch;
    std::string errand;
    std::promise<HttpResponse> answer;
  };

  struct Recent {
    Instant at;
    std::string use;
    std::shared_future<HttpResponse> answer;
  };

  HttpResponse launch(const PassedCall& call, Instant came_at) {
    const PlatformKeys::Fetched fetched = platform_keys_.newest();
    auto verified = tool_.launch(board_.view().now, call, fetched.keys);
    if (verified) return enqueue(*std::move(verified), call.errand);
    if (verified.error().may_need_new_keys && (fetched.asked_at < came_at || fetched.has_failed))
      return await_keys(call, came_at, fetched.asked_at);
    return refuse(verified.error().status, verified.error().cause);
  }

  // `tried` is the `asked_at` of the keys that did not do.
  HttpResponse await_keys(const PassedCall& call, Instant came_at, Instant tried) {
    if (monotonic_now() > came_at + kLongestWaitForKeys)
      return refuse(503, "The platform's keys could not be fetched from lti.keys_url.");
    platform_keys_.fetch_again(monotonic_now());
    return {.later = [this, call, came_at, tried] {
      return platform_keys_.newest().asked_at == tried ? await_keys(call, came_at, tried)
                                                       : launch(call, came_at);
    }};
  }

  HttpResponse enqueue(LtiLaunch launch, const std::string& errand) {
    const std::scoped_lock lock(mutex_);
    const Instant now = monotonic_now();
    while (!recent_.empty() && recent_.front().at < now - kRepeatedWithin) recent_.pop_front();
    // To write it again would take as long again.
    const std::string use = launch.nonce + errand;
    const auto first = std::ranges::find(recent_, use, &Recent::use);
    if (!errand.empty() && first != recent_.end()) return once_ready(first->answer);
    if (waiting_.size() >= kMostLaunchesWaiting) return refuse(503, "Too many are signing in at once.");
    waiting_.push_back({std::move(launch), errand});
    boost::asio::post(thread_, [this] { admit_all(); });
    recent_.push_back({now, use, waiting_.back().answer.get_future()});
    return once_ready(recent_.back().answer);
  }

  void admit_all() {
    std::unique_lock lock(mutex_);
    std::vector<Waiting> batch = std::exchange(waiting_, {});
    lock.unlock();
    if (batch.empty()) return;
    const sys_seconds now = board_.view().now;
    const std::shared_ptr<const Bulletin> bulletin = board_.view().bulletin;
    std::vector<HttpResponse> answers;
    try {
      catalogue_.students().note_sign_ins(now, [&] {
        for (const Waiting& each : batch) answers.push_back(admit(now, each, *bulletin));
      });
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kError, "launches not stored", {{"cause", error.what()}});
      answers.assign(batch.size(), {.status = kAskAnotherHost});
    }
    for (std::size_t at = 0; at < batch.size(); ++at) batch[at].answer.set_value(std::move(answers[at]));
  }

  HttpResponse admit(sys_seconds now, const Waiting& waiting, const Bulletin& bulletin) {
    const LtiLaunch& launch = waiting.launch;
    StudentTables tables = catalogue_.students();
    if (!tables.use_nonce(launch.nonce, now + 2 * kLongestSignIn, waiting.errand))
      return refuse(403, "This sign-in has been used already.");
    Ticket ticket{.stream = tables.note_course(launch.course, launch.course_title),
                  .holder = launch.student,
                  .expires = now + kShortestTicket,
                  .serial = std::random_device()(),
                  .is_of_instructor = launch.is_instructor};
    if (ticket.stream.empty()) {
      return refuse(404,
                    "This course has no lectures yet. Holdfast's operator must link it to its stream, by the "
                    "course id " +
                        launch.course + '.');
    }
    if (is_revoked(ticket, bulletin.revocations)) {
      log_event(LogLevel::kInfo, "launch refused", {{"cause", "The student is revoked."}});
      return revoked_page();
    }
    tables.note_student(now, {student_named_by(launch.student), launch.name, launch.email});
    std::vector<BookedLecture> coming = catalogue_.list(
        {.stream = ticket.stream, .ends_after = now, .most = launch.is_instructor ? kAllLectures : 16});
    std::erase_if(coming, [now](const BookedLecture& each) { return each.is_over(now); });
    if (!coming.empty()) ticket.expires = std::max(ticket.expires, coming.front().until);
    const std::string link = tool_.url() + "/#ticket=" + sign_ticket(ticket, key_);
    if (!launch.is_instructor) return see_other(link);
    return instructors_page(ticket.stream, coming, link,
                            takes_instructors_keys(bulletin) ? ids_of(ticket) : std::vector<RevocationId>());
  }

  [[nodiscard]] HttpResponse instructors_page(const std::string& stream,
                                              const std::vector<BookedLecture>& coming,
                                              const std::string& students_link,
                                              const std::vector<RevocationId>& ids) const {
    std::vector<PageLink> links;
    for (const BookedLecture& lecture : coming) {
      if (!lecture.input.empty() || links.size() == kLecturesOffered) continue;
      links.push_back({"Present " + (lecture.title.empty() ? stream : lecture.title),
                       presenter_link(tool_.url(), fleet_secret_, lecture.id, ids),
                       format_time(lecture.from)});
    }
    const char* advice =
        links.empty() ? "No lecture is booked that you can present from a browser."
                      : "The presenter's page opens in a window of its own. Keep its address to yourself.";
    links.push_back({"Watch as a student", students_link});
    return choice_page("Your lectures in " + stream, advice, links);
  }

  std::string fleet_secret_;
  ControlKey key_;
  LtiTool tool_;
  PlatformKeys platform_keys_;
  const Board& board_;
  Catalogue catalogue_;
  std::deque<Recent> recent_;
  std::mutex mutex_;
  std::vector<Waiting> waiting_;
  boost::asio::thread_pool thread_{1};
};

}  // namespace

HttpHandler sign_in_handler(EventLoop& loop, const ControlSettings& settings, const std::string& database,
                            const Board& board) {
  const auto desk =
      settings.lti.issuer.empty() ? nullptr : std::make_shared<SignInDesk>(loop, settings, database, board);
  return [desk](const HttpRequest& request) {
    return for_relay(desk ? desk->answer(request)
                          : refusal_page(404, "The control service's file has no [lti] section."));
  };
}

}  // namespace holdfast::inline service
