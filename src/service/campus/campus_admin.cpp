#include "service/campus/campus_admin.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "service/admin/answers.h"
#include "service/admin/guard.h"
#include "service/campus/campus_report.h"
#include "service/campus/campus_verdict.h"
#include "service/fetch/admin_call.h"
#include "transport/net/clock.h"
#include "transport/net/file_limit.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr Duration kRosterPeriod = 250ms;
constexpr Duration kAskingPeriod = 1s;
constexpr Duration kLongestAnswer = 2s;
constexpr Duration kLongestSleep = 50ms;
constexpr std::size_t kMostKeptConnections = 4096;

HttpResponse when_ready(const std::shared_future<HttpResponse>& response) {
  if (response.wait_for(0s) == std::future_status::ready) return response.get();
  return {.later = [response] { return when_ready(response); }};
}

tl::expected<std::string, std::string> body_of(tl::expected<Reply, std::string> reply) {
  // An encoder's advice names a setting that on a campus is the booking's.
  if (reply && reply->status == 200)
    return boost::replace_all_copy(reply->body, "encoder.max_mbps", "the lecture's max_mbps");
  return tl::unexpected<std::string>(reply ? first_line_of(*reply) : reply.error());
}

std::string dump(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

// An encoder's own status, with what only the campus knows of its lecture.
HttpResponse pass_on(const tl::expected<std::string, std::string>& body, const std::string& title) {
  if (!body) return answer(502, "its encoder does not answer: " + body.error());
  json status = json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (!status.is_object()) return answer(502, "its encoder's answer cannot be read");
  status["title"] = title;
  return answer(kJson, dump(status));
}

std::string why_no_encoder_runs(const LectureVerdict& verdict) {
  const std::string& title = verdict.lecture->title;
  std::string text = (title.empty() ? "This lecture" : '"' + title + '"') + " has no running encoder.";
  for (const Finding& trouble : verdict.troubles) text += ' ' + trouble.text;
  return text;
}

class CampusAdmin {
 public:
  CampusAdmin(std::string admin_token, std::function<Roster()> roster)
      : admin_token_(std::move(admin_token)), roster_(std::move(roster)) {
    observe();
    asker_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  static bool serves(const HttpRequest& request) {
    const std::string_view path = request.path();
    return request.method == "GET" && (path == "/" || path == "/status" || path == "/summary" ||
                                       path == "/metrics" || fleet_page_file("GET " + std::string(path)));
  }

  HttpResponse handle(const HttpRequest& request) {
    const std::string path(request.path());
    if (auto file = fleet_page_file(path == "/" ? "GET /campus" : "GET " + path)) return *std::move(file);
    const std::scoped_lock lock(mutex_);
    if (path == "/metrics") return answer(kMetrics, campus_metrics(watch_));
    if (path == "/summary")
      return answer(kJson, dump({{"version", HOLDFAST_VERSION}, {"fault", watch_.roster().fault}}));
    const std::string stream = request.query("stream");
    return stream.empty() ? answer(kJson, campus_status_json(watch_, monotonic_now())) : status_of(stream);
  }

 private:
  struct Server {
    AdminPort port;
    Instant due_at = kLongAgo;  // never, while it is being asked
  };

  struct Peer {
    Instant heard_at;
    std::string version;
    std::string fault;
  };

  struct Errand {
    std::string admin;
    std::string title;
    std::shared_ptr<std::promise<HttpResponse>> response = std::make_shared<std::promise<HttpResponse>>();
  };

  HttpResponse status_of(const std::string& stream) {
    const auto& lectures = watch_.roster().lectures;
    const auto lecture = std::ranges::find_if(lectures, [&](const RosterLecture& each) {
      return each.stream == stream && each.state == RosterLecture::State::kOpen;
    });
    if (lecture == lectures.end()) return answer(404, "This stream has no open lecture.");
    const auto* speaker = watch_.speaker(lecture->id);
    const auto has_stopped = [](const RosterEncoder& each) { return !each.fault.empty(); };
    if (speaker == nullptr &&
        (lecture->encoders.empty() || std::ranges::any_of(lecture->encoders, has_stopped)))
      return answer(404, why_no_encoder_runs(judge_lecture(watch_, *lecture)));
    errands_.push_back(
        {speaker != nullptr ? speaker->first : lecture->encoders.front().admin, lecture->title});
    return when_ready(errands_.back().response->get_future().share());
  }

  void run(const std::stop_token& stop) {
    HttpCalls calls(std::min(kMostKeptConnections, raise_file_limit() / 2));
    for (; !stop.stop_requested(); calls.run(kLongestSleep)) {
      if (const Instant now = monotonic_now(); now - watch_.now() >= kRosterPeriod) {
        observe();
        ask_all(now, calls);
      }
      const std::scoped_lock lock(mutex_);
      for (const Errand& errand : std::exchange(errands_, {})) {
        calls.start(call_to(errand.admin, "/status"), [errand](auto reply) {
          errand.response->set_value(pass_on(body_of(std::move(reply)), errand.title));
        });
      }
    }
  }

  void observe() {
    Roster roster = roster_();
    // After the roster, so that any pause that its silences include is seen.
    const Instant now = monotonic_now();
    for (RosterHost& host : roster.hosts) {
      if (host.role != RosterHost::Role::kControl || !peers_.contains(host.address)) continue;
      const Peer& peer = peers_[host.address];
      std::tie(host.silence, host.version, host.fault) =
          std::tuple(now - peer.heard_at, peer.version, peer.fault);
    }
    const std::scoped_lock lock(mutex_);
    watch_.observe(now, std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()),
                   std::move(roster));
  }

  void ask_all(Instant now, HttpCalls& calls) {
    const auto ask = [&](const std::string& admin, const auto& take) {
      if (server_at(admin).due_at > now) return;
      server_at(admin).due_at = kNever;
      calls.start(call_to(admin, "/summary"), [this, now, admin, take](auto reply) {
        server_at(admin).due_at = now + kAskingPeriod - kRosterPeriod / 2;
        take(admin, body_of(std::move(reply)));
      });
    };
    for (const RosterLecture& lecture : watch_.roster().lectures) {
      for (const RosterEncoder& encoder : lecture.encoders) {
        ask(encoder.admin, [this, now, lecture](const std::string& admin, const auto& body) {
          auto summary = body.and_then(read_summary);
          const std::scoped_lock lock(mutex_);
          watch_.hear(now, lecture, admin, std::move(summary));
        });
      }
    }
    for (const RosterHost& host : watch_.roster().hosts) {
      if (host.role != RosterHost::Role::kControl || (host.silence && !peers_.contains(host.address)))
        continue;
      ask(host.address, [this, now](const std::string& admin, const auto& body) {
        json told = json::parse(body.value_or(""), nullptr, /*allow_exceptions=*/false);
        if (told.is_object() && told["version"].is_string() && told["fault"].is_string())
          peers_[admin] = {now, told["version"], told["fault"]};
      });
    }
    // Any that is still due is no longer in the roster.
    std::erase_if(servers_, [&](const auto& entry) { return entry.second.due_at <= now; });
  }

  Server& server_at(const std::string& admin) {
    if (!servers_.contains(admin)) servers_.emplace(admin, Server{{admin, admin_token_}});
    return servers_.at(admin);
  }

  Call call_to(const std::string& admin, const std::string& path) {
    Call call = server_at(admin).port.call(path);
    call.timeout = kLongestAnswer;
    return call;
  }

  std::string admin_token_;
  std::function<Roster()> roster_;
  std::map<std::string, Server> servers_;  // by their admin addresses
  std::map<std::string, Peer> peers_;      // the control hosts, likewise
  std::mutex mutex_;
  CampusWatch watch_{monotonic_now()};  // only the asker changes it
  std::vector<Errand> errands_;
  std::jthread asker_;
};

}  // namespace

HttpHandler campus_admin(const std::string& admin_token, std::function<Roster()> roster, HttpHandler others) {
  const auto admin = std::make_shared<CampusAdmin>(admin_token, std::move(roster));
  const HttpHandler own =
      guarded(admin_token, [admin](const HttpRequest& request) { return admin->handle(request); });
  return [own, others = std::move(others)](const HttpRequest& request) {
    return CampusAdmin::serves(request) ? own(request) : others(request);
  };
}

}  // namespace holdfast::inline service
