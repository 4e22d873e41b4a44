#include "service/control_server/control_api.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "service/access/secrets.h"
#include "service/control_server/routes.h"
#include "service/control_server/student_routes.h"
#include "service/server/once_ready.h"

namespace holdfast::inline service {
namespace {

constexpr int kMostWaiting = 64;
constexpr std::string_view kLectures = "/lectures/";
constexpr std::size_t kIdDigits = 16;

bool is_from_host(const HttpRequest& request) {
  return request.path() == "/reports" || request.path() == "/bulletin" || request.path() == "/launches" ||
         request.path() == "/stays";
}

}  // namespace

struct ControlApi::Clerk {
  explicit Clerk(const std::string& database) : catalogue(database) {}

  Catalogue catalogue;
  std::atomic<int> waiting = 0;
  boost::asio::thread_pool thread{1};
};

ControlApi::ControlApi(ControlSettings settings, const std::string& database, Board& board,
                       std::function<void()> on_change, HttpHandler sign_in)
    : settings_(std::move(settings)),
      board_(board),
      on_change_(std::move(on_change)),
      sign_in_(std::move(sign_in)),
      clerk_(std::make_unique<Clerk>(database)) {}

ControlApi::~ControlApi() = default;

bool ControlApi::may_post(const HttpRequest& request) const {
  const std::string_view shown = request.header("x-holdfast-command");
  if (is_from_host(request)) return same_secret(shown, host_proof(settings_.server.fleet_secret));
  // An ingest host ends a lecture for its presenter's page.
  const std::string id = request.target.substr(std::min(request.target.size(), kLectures.size()), kIdDigits);
  if (request.target == std::string(kLectures) + id + "/end" &&
      same_secret(shown, lecture_proof(settings_.server.fleet_secret, "end", id)))
    return true;
  return settings_.token.empty() || same_secret(shown, settings_.token);
}

HttpResponse ControlApi::hear(const HttpRequest& request) try {
  HostReport report = read_report(request.body);
  const std::uint64_t theirs = report.revision;
  const std::uint64_t revoked = report.revoked;
  const std::optional<Board::Posted> posted = board_.hear(std::move(report));
  if (!posted) return plain(429, "the campus has 1000 hosts already");
  if (posted->revision < theirs) return plain(409, "this host has the newer bulletin");
  if (posted->revision == theirs && posted->revoked != revoked)
    return plain(409, "this host has another bulletin of the same revision");
  if (posted->revision == theirs) return {.status = 204};
  return {.body = *posted->signed_bulletin};
} catch (const std::invalid_argument& error) {
  return plain(400, error.what());
}

HttpResponse ControlApi::operator()(const HttpRequest& request) {
  if (request.path() == "/healthz") return plain(200, "ok");
  if (request.path() == "/readyz")
    return board_.view().database_fault.empty() ? plain(200, "ok") : plain(503, "its database fails");
  if ((request.method != "GET" || is_about_students(request)) && !may_post(request)) {
    return plain(403, is_from_host(request) ? "this host has another fleet.secret"
                                            : "this needs control.token, in the header X-Holdfast-Command");
  }
  if (request.method == "POST" && request.path() == "/reports") return hear(request);
  if (request.method == "POST" && request.path() == "/launches") return sign_in_(request);
  if (clerk_->waiting >= kMostWaiting) return plain(503, "64 requests wait for the database already");
  ++clerk_->waiting;
  std::packaged_task<HttpResponse()> task([this, request] {
    --clerk_->waiting;
    HttpResponse response = route(settings_, clerk_->catalogue, board_.view(), request);
    if (request.method == "POST") on_change_();
    return response;
  });
  const std::shared_future<HttpResponse> answer = task.get_future();
  boost::asio::post(clerk_->thread, [own = std::move(task)]() mutable { own(); });
  answer.wait_for(2ms);
  return once_ready(answer);
}

}  // namespace holdfast::inline service
