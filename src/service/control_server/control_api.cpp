#include "service/control_server/control_api.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <charconv>
#include <thread>

#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/control_server/forum_routes.h"
#include "service/control_server/lent_secret.h"
#include "service/control_server/open_changes.h"
#include "service/control_server/recording_routes.h"
#include "service/control_server/requests.h"
#include "service/control_server/routes.h"
#include "service/control_server/student_routes.h"
#include "service/server/once_ready.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr int kMostWaiting = 64;
constexpr std::string_view kLectures = "/lectures/";
constexpr std::size_t kIdDigits = 16;

constexpr Duration kLongestCatchingUp = 2s;
constexpr Duration kLongestWaitForAHost = 10s;
constexpr Duration kLongestWaitForACopy = 5s;

std::string lecture_in(const HttpRequest& request) {
  return request.target.substr(std::min(request.target.size(), kLectures.size()), kIdDigits);
}

// No hang-up arrives from a caller who is cut off.
Duration patience_of(const HttpRequest& request) {
  const std::string_view text = request.header("x-holdfast-timeout");
  std::uint16_t seconds = UINT16_MAX;
  std::from_chars(text.begin(), text.end(), seconds);
  return seconds * 1s;
}

// A host may be about to hand back what a restore has lost, and that would undo a change made before.
bool may_be_behind(const CampusView& view) {
  return std::ranges::any_of(view.hosts, [&](const auto& each) {
    const HeardHost& host = each.second;
    return host.silence < kLongestCatchingUp &&
           (!host.has_reported || host.report.revision > view.bulletin->revision);
  });
}

// Such a host would refuse a key that follows from the lent secret.
bool has_uninformed_ingest(const CampusView& view) {
  return std::ranges::any_of(view.hosts, [&](const auto& each) {
    const HeardHost& host = each.second;
    return each.first.kind == HostKind::kIngest && host.silence < kLongestCatchingUp &&
           host.report.kept < std::max<std::uint64_t>(view.secret_lent_in, 1);
  });
}

HttpResponse news(const Board::Posted& posted, const std::string& signature) {
  std::optional<std::string> changes = posted.changes->since(signature);
  if (!changes) return {.body = *posted.signed_bulletin};
  return {.status = kChangesFollow, .content_type = "application/zstd", .body = *std::move(changes)};
}

// An end outlasts the database only once a host keeps it. `revision` is of a bulletin that has it, or 0.
HttpResponse confirm_end(const Board& board, LectureId id, HttpResponse stored, Instant deadline,
                         std::uint64_t revision = 0) {
  if (stored.later) {
    return {
        .later = [&board, id, stored, deadline] { return confirm_end(board, id, stored.later(), deadline); }};
  }
  if (stored.status != kEndIsStored) return stored;
  const CampusView view = board.view();
  if (revision == 0 && view.bulletin->has_ended(id)) revision = view.bulletin->revision;
  if (revision != 0 && is_kept_beyond(board.machine(), revision, view.hosts)) stored.status = 200;
  if (stored.status == 200 || monotonic_now() >= deadline) return stored;
  return {.later = [&board, id, stored, deadline, revision] {
    return confirm_end(board, id, stored, deadline, revision);
  }};
}

}  // namespace

struct ControlApi::Clerk {
  explicit Clerk(const std::string& database) : catalogue(database) {}

  Catalogue catalogue;
  std::atomic<int> waiting = 0;
  boost::asio::thread_pool thread{1};
};

ControlApi::ControlApi(ControlSettings settings, const std::string& database, Board& board, CopyDesk* copies,
                       std::function<void()> on_change, HttpHandler sign_in)
    : settings_(std::move(settings)),
      board_(board),
      copies_(copies),
      on_change_(std::move(on_change)),
      sign_in_(std::move(sign_in)),
      forums_(database, board, copies),
      for_questions_(std::make_unique<Clerk>(database)),
      for_changes_(std::make_unique<Clerk>(database)),
      for_hosts_(std::make_unique<Clerk>(database)) {}

ControlApi::~ControlApi() = default;

bool ControlApi::may_post(const HttpRequest& request) const {
  const std::string_view shown = request.header("x-holdfast-command");
  if (is_from_host(request)) return same_secret(shown, host_proof(settings_.server.fleet_secret));
  // An ingest host gives these orders for a presenter's page. A relay must not be able to show a room early.
  const std::string id = lecture_in(request);
  const auto proves = [&](const std::string& order, const std::string& secret) {
    return request.target == std::string(kLectures) + id + '/' + order &&
           same_secret(shown, lecture_proof(secret, order, id));
  };
  const LectureId lecture{parse_hex_id(id).value_or(0)};
  const std::string secret = presenters_secret_of(settings_, *board_.view().bulletin, lecture);
  if (proves("end", settings_.server.fleet_secret) || proves("start", secret) || proves("start-page", secret))
    return true;
  return settings_.token.empty() || same_secret(shown, settings_.token);
}

HttpResponse ControlApi::hear(const HttpRequest& request) try {
  HostReport report = read_report(request.body);
  const std::uint64_t theirs = report.revision;
  const std::uint64_t revoked = report.revoked;
  const std::string signature = report.signature;
  const bool is_keeper = copies_ != nullptr && copies_->is_keeper(report.offer.id);
  const std::uint64_t forum_news = forums_.news_of(report.carried);
  const bool is_agent = report.offer.id.kind == HostKind::kAgent;
  const bool is_recorder = report.offer.id.kind == HostKind::kRecorder;
  const bool needs_secret = is_agent || report.offer.id.kind == HostKind::kIngest;
  if (needs_secret &&
      !same_secret(request.header("x-holdfast-inputs"), input_proof(settings_.server.input_secret)))
    return plain(403, "this host has another control.input_secret");
  const Whereabouts whereabouts{std::string(request.header("x-holdfast-boot")),
                                std::string(request.header("x-holdfast-from"))};
  const std::optional<Board::Posted> posted = board_.hear(std::move(report), request.peer, whereabouts);
  if (!posted) return plain(429, "the campus has 1000 hosts already");
  if (posted->revision < theirs) return plain(409, "this host has the newer bulletin");
  if (posted->revision == theirs && posted->revoked != revoked)
    return plain(409, "this host has another bulletin of the same revision");
  const bool is_stale = posted->read_at < monotonic_now() - 3s;
  // A recorder takes "nothing new" as proof that no recording has been turned off.
  if (is_recorder && posted->revision == theirs && is_stale) return plain(503, "it cannot read its database");
  // After a change of keys, no host may be left with only the old signature.
  const bool has_it =
      posted->revision == theirs && (theirs == 0 || posted->signed_bulletin->starts_with(signature));
  HttpResponse response = has_it ? HttpResponse{.status = 204} : news(*posted, request.query("changes_to"));
  if (needs_secret && board_.lends_secret())
    response.headers.emplace("X-Holdfast-Inputs", input_secret_of(settings_));
  if (is_keeper) response.headers.emplace("X-Holdfast-Keeper", "1");
  if (forum_news != 0) response.headers.emplace("X-Holdfast-Forums", std::to_string(forum_news));
  // Another control host may have gone on, so the host must ask other servers what is revoked.
  if (is_stale) response.headers.emplace("X-Holdfast-Stale", "1");
  // A time that is too early only makes an agent wait. Others would judge links and date recordings by it.
  if (posted->campus_origin && (posted->is_time_agreed || is_agent)) {
    const auto time = *posted->campus_origin + monotonic_now().time_since_epoch();
    response.headers.emplace("X-Holdfast-Time", std::to_string(time.time_since_epoch() / 1ms));
  }
  return response;
} catch (const std::invalid_argument& error) {
  return plain(400, error.what());
}

HttpResponse ControlApi::operator()(const HttpRequest& request) {
  first_asked_at_ = std::min(first_asked_at_, monotonic_now());
  if (request.path() == "/healthz") return plain(200, "ok");
  if (request.path() == "/readyz")
    return board_.view().database_fault.empty() ? plain(200, "ok") : plain(503, "its database fails");
  if ((request.method != "GET" || is_about_students(request) || is_about_forum(request)) &&
      !may_post(request)) {
    return plain(403, is_from_host(request) ? "this host has another fleet.secret"
                                            : "this needs control.token, in the header X-Holdfast-Command");
  }
  if (request.method == "POST" && request.path() == "/reports") return hear(request);
  if (request.method == "POST" && request.path() == "/launches") return pass_to_sign_in(request);
  if (request.method == "POST" && request.path() == "/instructors") return instructors_.answer(request);
  if (request.method == "POST" && request.path() == "/posts") return forums_.answer(request);
  if (request.method == "POST" && request.path() == "/orders") return exchange_orders(request);
  if (request.method == "POST" && request.path() == "/copies")
    return copies_ != nullptr ? copies_->answer(request) : plain(404, "its database is PostgreSQL");
  return serve(request);
}

HttpResponse ControlApi::serve(HttpRequest request, InstructorGate::Question question) {
  if (request.method == "POST" && request.path().starts_with("/recordings/")) {
    return route_recordings(settings_.server, *board_.view().bulletin, request,
                            std::bind_front(&ControlApi::exchange_orders, this));
  }
  return pass_to_clerk(std::move(request), std::move(question));
}

HttpResponse ControlApi::exchange_orders(const HttpRequest& request) {
  const Instant deadline = monotonic_now() + kLongestWaitForACopy;
  // An empty catalogue lists none of the hosts that have its copy.
  const bool is_early = monotonic_now() < first_asked_at_ + kLongestCatchingUp;
  return pass_to_clerk(request, [=, this](Catalogue& catalogue, const CampusView& view) {
    if (!request.body.empty()) {
      const HttpResponse stored = store_orders(catalogue, request.body);
      return copies_ != nullptr ? copies_->confirm(stored, deadline) : stored;
    }
    return is_early || view.bulletin->revision == 0 || may_lack_bookings()
               ? plain(503, "it may have yet to take its catalogue back from a copy")
               : list_orders(catalogue, request.query("known"));
  });
}

bool ControlApi::may_lack_bookings() const {
  return copies_ != nullptr && copies_->may_lack_bookings(board_.view().hosts);
}

HttpResponse ControlApi::pass_to_sign_in(const HttpRequest& request) {
  if (monotonic_now() < first_asked_at_ + kLongestCatchingUp && !board_.is_time_agreed())
    return {.later = [this, request] { return pass_to_sign_in(request); }};
  return sign_in_(request);
}

HttpResponse ControlApi::pass_to_clerk(HttpRequest request, InstructorGate::Question question) {
  // An empty catalogue lists none of the hosts that are about to hand their bulletins back. And until hosts
  // have reported, it has only its own clock to go by.
  const Instant not_before = is_from_host(request) ? kLongAgo : first_asked_at_ + kLongestCatchingUp;
  Clerk* clerk = is_change(request) ? for_changes_.get() : for_questions_.get();
  if (is_from_host(request)) clerk = for_hosts_.get();
  if (clerk->waiting >= kMostWaiting) return plain(503, "64 requests wait for the database already");
  ++clerk->waiting;
  const Instant came_at = monotonic_now();
  const Duration patience = patience_of(request);
  const Instant hosts_deadline = came_at + std::min(patience / 2, kLongestWaitForAHost);
  const LectureId lecture{parse_hex_id(lecture_in(request)).value_or(0)};
  request.is_abandoned = [has_hung_up = request.is_abandoned, deadline = came_at + patience] {
    return monotonic_now() >= deadline || has_hung_up();
  };
  std::packaged_task<HttpResponse()> task([this, clerk, came_at, not_before, hosts_deadline,
                                           asked = std::move(request), own_route = std::move(question)] {
    --clerk->waiting;
    if (is_from_host(asked) && asked.is_abandoned()) return plain(503, "its caller has given up");
    while (monotonic_now() < not_before &&
           (board_.view().bulletin->revision == 0 || !board_.is_time_agreed()))
      std::this_thread::sleep_for(10ms);
    while (is_change(asked) && monotonic_now() < came_at + kLongestCatchingUp && may_be_behind(board_.view()))
      std::this_thread::sleep_for(10ms);
    while (board_.lends_secret() && asked.path().ends_with("/keys") &&
           monotonic_now() < came_at + kLongestCatchingUp && has_uninformed_ingest(board_.view()))
      std::this_thread::sleep_for(10ms);
    while (!is_from_host(asked) && !asked.path().starts_with("/hosts") && may_lack_bookings()) {
      if (monotonic_now() >= hosts_deadline) return plain(503, "it is taking its catalogue back from a copy");
      std::this_thread::sleep_for(10ms);
    }
    if (is_about_forum(asked) && copies_ != nullptr &&
        copies_->may_lack(CopyPart::kStudents, board_.view().hosts))
      return plain(503, "it is taking its questions and polls back from a copy");
    // Whoever has been let in can be found by name.
    while (!is_from_host(asked) && is_about_students(asked) && board_.unstored_since() <= came_at &&
           monotonic_now() < came_at + kLongestCatchingUp)
      std::this_thread::sleep_for(10ms);
    if (own_route) return own_route(clerk->catalogue, board_.view());
    HttpResponse response = route(settings_, clerk->catalogue, board_.view(), asked);
    if (asked.method == "POST") on_change_();
    response = confirm_changes(board_, clerk->catalogue, asked, std::move(response), hosts_deadline);
    // Hosts keep an end and a retirement in the bulletin.
    const bool needs_copy = (is_change(asked) || asked.path() == "/stays") &&
                            response.status != kEndIsStored && !asked.path().starts_with("/hosts/");
    return copies_ != nullptr && needs_copy ? copies_->confirm(std::move(response), hosts_deadline)
                                            : response;
  });
  const std::shared_future<HttpResponse> answer = task.get_future();
  boost::asio::post(clerk->thread, [own = std::move(task)]() mutable { own(); });
  answer.wait_for(2ms);
  return confirm_end(board_, lecture, once_ready(answer), hosts_deadline);
}

}  // namespace holdfast::inline service
