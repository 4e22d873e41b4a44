#include "service/admin/admin.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "service/access/secrets.h"
#include "service/admin/answers.h"
#include "service/admin/guard.h"
#include "service/admin/metrics.h"
#include "service/admin/status_json.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

namespace {

// Samples on a thread of its own, so that the page has a history to show to whoever opens it after a fault.
class EncoderAdmin {
 public:
  EncoderAdmin(ServerSettings settings, EncoderHooks hooks)
      : settings_(std::move(settings)),
        hooks_(std::move(hooks)),
        watch_(monotonic_now(), hooks_.relays, hooks_.id) {
    observe_if_due();
    sampler_ = std::jthread([this](const std::stop_token& stop) { sample(stop); });
  }

  HttpResponse handle(const HttpRequest& request) {
    const std::string route = request.method + ' ' + std::string(request.path());
    if (auto file = fleet_page_file(route == "GET /" ? "GET /lecture" : route)) return *std::move(file);
    if (route == "GET /healthz") return answer(200, "ok");
    if (route == "GET /readyz") {
      return hooks_.status().source == SourceState::kLive ? answer(200, "ready")
                                                          : answer(503, "the source is not live");
    }
    const std::lock_guard lock(mutex_);
    observe_if_due();
    if (route == "GET /status") {
      return answer(kJson,
                    encoder_status_json(settings_.stream, watch_, hooks_, challenge_, monotonic_now()));
    }
    if (route == "GET /summary")
      return answer(kJson, lecture_summary_json(settings_.stream, watch_, monotonic_now()));
    if (route == "GET /metrics") return answer(kMetrics, encoder_metrics(settings_.stream, watch_, hooks_));
    if (route == "POST /declare-dead" && watch_.encoders().peer()) return declare_peer_dead(request);
    return answer(404, "no such page");
  }

 private:
  HttpResponse declare_peer_dead(const HttpRequest& request) {
    if (!same_secret(request.header("x-holdfast-command"), death_proof(settings_.fleet_secret, challenge_)))
      return answer(403, "this needs fleet.secret; use `holdfast declare-dead`");
    challenge_ = make_secret();
    if (watch_.now() - std::max(watch_.watcher().started_at(), watch_.watcher().last_pause().ended_at) <
            kSettling ||
        watch_.watcher().is_hung())
      return answer(409, "this encoder has not yet listened for the other for 5 s; try again");
    const bool do_relays_hear_it = std::ranges::any_of(watch_.hosts().relays(), [](const auto& entry) {
      return entry.second.is_present() && entry.second.heartbeat.hears_other;
    });
    if (watch_.encoders().peer()->is_present() || do_relays_hear_it || !hooks_.declare_peer_dead()) {
      return answer(409, "encoder " + std::to_string(watch_.encoders().peer_id()) +
                             " is still heard, or was a moment ago");
    }
    return answer(200, "declared dead");
  }

  // What was seen before a pause of the whole process is not told after it.
  void observe_if_due() {
    const Instant now = monotonic_now();
    const bool has_paused = std::exchange(ran_at_, now) < now - kPauseGap;
    if (has_paused || now - watch_.now() >= kWatchPeriod) watch_.observe(now, hooks_.status(), hooks_.news());
  }

  void sample(const std::stop_token& stop) {
    std::condition_variable_any sleep;
    std::unique_lock lock(mutex_);
    const auto wait = [&] { return std::min(kPauseGap / 3, watch_.now() + kWatchPeriod - monotonic_now()); };
    while (!sleep.wait_for(lock, stop, wait(), [&] { return stop.stop_requested(); })) observe_if_due();
  }

  ServerSettings settings_;
  std::string challenge_ = make_secret();
  EncoderHooks hooks_;
  std::mutex mutex_;
  FleetWatch watch_;
  Instant ran_at_ = kLongAgo;
  std::jthread sampler_;
};

HttpResponse readiness(const RelayHooks& relay) {
  const std::string cause(why_unready(relay));
  return cause.empty() ? answer(200, "ready") : answer(503, cause);
}

}  // namespace

HttpHandler encoder_admin(const ServerSettings& settings, EncoderHooks hooks) {
  const auto admin = std::make_shared<EncoderAdmin>(settings, std::move(hooks));
  return guarded(settings.admin_token,
                 [admin](const HttpRequest& request) { return admin->handle(request); });
}

HttpHandler relay_admin(const ServerSettings& settings, RelayHooks hooks) {
  hooks.is_of_campus = settings.is_of_campus();
  auto handle = [settings, relay = std::move(hooks), life = make_secret()](const HttpRequest& request) {
    const std::string route = request.method + ' ' + std::string(request.path());
    if (route == "GET /healthz") return answer(200, "ok");
    if (route == "GET /readyz") return readiness(relay);
    if (route == "GET /metrics") return answer(kMetrics, relay_metrics(settings.stream, relay));
    if (route == "GET /status") return answer(kJson, relay_status_json(settings.stream, relay, life));
    if (route != "POST /drain")
      return answer(404, "no such page; the fleet page is at the encoder's admin address");
    if (!same_secret(request.header("x-holdfast-command"), drain_proof(settings.fleet_secret, life))) {
      return answer(403, "a drain needs fleet.secret; use `holdfast drain`");
    }
    relay.drain();
    return answer(200, "draining");
  };
  return guarded(settings.admin_token, std::move(handle));
}

}  // namespace holdfast::inline service
