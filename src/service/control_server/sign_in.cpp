#include "service/control_server/sign_in.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <deque>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "control/store/catalogue.h"
#include "control/timetable/times.h"
#include "service/access/secrets.h"
#include "service/access/ticket.h"
#include "service/control_server/early_answers.h"
#include "service/control_server/lent_secret.h"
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
constexpr Duration kLongestWaitForDisk = 2s;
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
             const std::shared_ptr<const Board>& board)
      : settings_(settings),
        key_(settings.signing_keys.front()),
        tool_(settings.lti, settings.page_url, settings.server.fleet_secret),
        platform_keys_(loop, settings.lti.keys_url),
        board_(*board),
        catalogue_(database) {
    if (is_postgresql_url(database)) return;
    early_ = std::make_shared<EarlyAnswers>(database + "-sign-ins");
    learner_.emplace(loop, kHostReportPeriod,
                     [early = early_, board, own = std::make_shared<Catalogue>(database)](bool /*is_asked*/) {
                       early->learn(*own, board->view().now, board->changes());
                       return SideThread::Sequel();
                     });
    early_thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) answer_early();
    });
  }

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
    Instant came_at;
    bool is_first_use = false;
    std::promise<HttpResponse> answer;
    std::atomic_flag is_answered;

    void give(HttpResponse response) {
      if (!is_answered.test_and_set()) answer.set_value(std::move(response));
    }
  };
  using Batch = std::vector<std::shared_ptr<Waiting>>;

  struct Recent {
    Instant at;
    std::string use;
    std::shared_future<HttpResponse> answer;
  };

  HttpResponse launch(const PassedCall& call, Instant came_at) {
    const PlatformKeys::Fetched fetched = platform_keys_.newest();
    auto verified = tool_.launch(board_.view().now, call, fetched.keys);
    // A power cut may have lost the note of its early answer.
    if (verified && early_ && verified->age > monotonic_now().time_since_epoch())
      return refuse(403, "This sign-in was begun before the server started.");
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
    const bool is_first_use = early_ && early_->is_first_use(now, launch.nonce);
    Waiting& waiting =
        *waiting_.emplace_back(std::make_shared<Waiting>(std::move(launch), errand, now, is_first_use));
    recent_.push_back({now, use, waiting.answer.get_future()});
    if (is_first_use) unanswered_.push_back(waiting_.back());
    store_soon();
    has_news_.notify_one();
    return once_ready(recent_.back().answer);
  }

  // With the mutex held.
  void store_soon() {
    if (!std::exchange(is_store_due_, true)) boost::asio::post(thread_, [this] { admit_all(); });
  }

  // A relay passes only a few on at once, so once the database is known to be slow, none waits for it.
  void answer_early() {
    const bool is_slow = early_->has_unstored();
    std::unique_lock lock(mutex_);
    if (is_slow && failed_at_ < monotonic_now() - kLongestWaitForDisk) store_soon();
    has_news_.wait_for(lock, unanswered_.empty() ? 250ms : 10ms);
    const Instant due = monotonic_now() - (is_slow ? Duration{} : kLongestWaitForDisk);
    for (Batch* batch : {&unanswered_, &waiting_})
      std::erase_if(*batch, [](const auto& each) { return each->is_answered.test(); });
    const Batch batch(unanswered_.begin(), std::ranges::find_if(unanswered_, [due](const auto& each) {
                        return each->came_at > due;
                      }));
    lock.unlock();
    for (const auto& each : batch) {
      std::optional<CourseLectures> course = early_->admit(each->launch, board_.changes());
      if (course) each->give(welcome(board_.view(), each->launch, *std::move(course)));
    }
  }

  void admit_all() {
    std::unique_lock lock(mutex_);
    Batch batch = std::exchange(waiting_, {});
    is_store_due_ = false;
    lock.unlock();
    const std::vector<LtiLaunch> admitted = early_ ? early_->unstored() : std::vector<LtiLaunch>();
    // Its early answer is on its way.
    std::erase_if(batch, [&](const auto& each) {
      return each->is_first_use && std::ranges::count(admitted, each->launch.nonce, &LtiLaunch::nonce) > 0;
    });
    if (batch.empty() && admitted.empty()) return;
    const CampusView view = board_.view();
    std::vector<HttpResponse> answers;
    try {
      catalogue_.students().note_sign_ins(view.now, [&] {
        for (const LtiLaunch& launch : admitted) store(view, launch, "");
        for (const auto& each : batch) answers.push_back(admit(view, *each));
      });
      if (early_) early_->note_stored(admitted.size());
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kError, "launches not stored", {{"cause", error.what()}});
      answers.assign(batch.size(), {.status = kAskAnotherHost});
      lock.lock();
      failed_at_ = monotonic_now();
    }
    for (std::size_t at = 0; at < batch.size(); ++at) batch[at]->give(std::move(answers[at]));
  }

  // Gives its course's stream, or nothing if it was stored before.
  std::optional<std::string> store(const CampusView& view, const LtiLaunch& launch,
                                   const std::string& errand) {
    StudentTables tables = catalogue_.students();
    if (!tables.use_nonce(launch.nonce, view.now + 2 * kLongestSignIn, errand)) return std::nullopt;
    const Ticket ticket{.stream = tables.note_course(launch.course, launch.course_title),
                        .holder = launch.student};
    if (!ticket.stream.empty() && !is_revoked(ticket, view.bulletin->revocations))
      tables.note_student(view.now, {student_named_by(launch.student), launch.name, launch.email});
    return ticket.stream;
  }

  HttpResponse admit(const CampusView& view, const Waiting& waiting) {
    const LtiLaunch& launch = waiting.launch;
    const std::optional<std::string> stream = store(view, launch, waiting.errand);
    if (!stream) return refuse(403, "This sign-in has been used already.");
    if (stream->empty()) return welcome(view, launch, {});
    return welcome(view, launch,
                   {*stream, catalogue_.list({.stream = *stream,
                                              .ends_after = view.now,
                                              .most = launch.is_instructor ? kAllLectures : 16})});
  }

  [[nodiscard]] HttpResponse welcome(const CampusView& view, const LtiLaunch& launch,
                                     CourseLectures course) const {
    const Bulletin& bulletin = *view.bulletin;
    const sys_seconds now = view.now;
    std::vector<BookedLecture>& coming = course.coming;
    Ticket ticket{.stream = course.stream,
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
    std::erase_if(coming, [now](const BookedLecture& each) { return each.is_over(now); });
    if (!coming.empty()) ticket.expires = std::max(ticket.expires, coming.front().until);
    const std::string link = tool_.url() + "/#ticket=" + sign_ticket(ticket, key_);
    if (!launch.is_instructor) return see_other(link);
    return instructors_page(bulletin, ticket.stream, coming, link,
                            takes_instructors_keys(bulletin) ? ids_of(ticket) : std::vector<RevocationId>());
  }

  [[nodiscard]] HttpResponse instructors_page(const Bulletin& bulletin, const std::string& stream,
                                              const std::vector<BookedLecture>& coming,
                                              const std::string& students_link,
                                              const std::vector<RevocationId>& ids) const {
    std::vector<PageLink> links;
    for (const BookedLecture& lecture : coming) {
      if (!lecture.input.empty() || links.size() == kLecturesOffered) continue;
      links.push_back({"Present " + (lecture.title.empty() ? stream : lecture.title),
                       presenter_link(tool_.url(), presenters_secret_of(settings_, bulletin, lecture.id),
                                      lecture.id, ids),
                       format_time(lecture.from)});
    }
    const char* advice =
        links.empty() ? "No lecture is booked that you can present from a browser."
                      : "The presenter's page opens in a window of its own. Keep its address to yourself.";
    links.push_back({"Watch as a student", students_link});
    return choice_page("Your lectures in " + stream, advice, links);
  }

  ControlSettings settings_;
  ControlKey key_;
  LtiTool tool_;
  PlatformKeys platform_keys_;
  const Board& board_;
  Catalogue catalogue_;
  std::deque<Recent> recent_;
  std::mutex mutex_;
  Batch waiting_;     // for the database
  Batch unanswered_;  // those that may be answered early
  std::condition_variable has_news_;
  bool is_store_due_ = false;
  Instant failed_at_ = kLongAgo;
  std::shared_ptr<EarlyAnswers> early_;  // with SQLite
  std::optional<SideThread> learner_;
  boost::asio::thread_pool thread_{1};
  std::jthread early_thread_;
};

}  // namespace

HttpHandler sign_in_handler(EventLoop& loop, const ControlSettings& settings, const std::string& database,
                            const std::shared_ptr<const Board>& board) {
  const auto desk =
      settings.lti.issuer.empty() ? nullptr : std::make_shared<SignInDesk>(loop, settings, database, board);
  return [desk](const HttpRequest& request) {
    return for_relay(desk ? desk->answer(request)
                          : refusal_page(404, "The control service's file has no [lti] section."));
  };
}

}  // namespace holdfast::inline service
