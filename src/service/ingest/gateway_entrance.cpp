#include "service/ingest/gateway_entrance.h"

#include <future>

#include "service/access/secrets.h"
#include "service/server/log.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLookPeriod = 200ms;
constexpr Duration kRestartPause = 5s;

}  // namespace

GatewayEntrance::GatewayEntrance(IngestSettings settings, Reception& reception)
    : settings_(std::move(settings)),
      reception_(reception),
      password_(make_secret()),
      warden_({.listen = loopback_address(0), .handler = [this](const HttpRequest& request) {
                 return HttpResponse{.status = allows(read_gateway_request(request.body)) ? 200 : 401};
               }}) {
  start();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void GatewayEntrance::start() {
  gateway_.emplace(settings_, loopback_address(warden_.port()), password_);
}

void GatewayEntrance::restart(const std::stop_token& stop) try {
  log_event(LogLevel::kError, "MediaMTX has stopped", {{"effect", "it is started again"}});
  start();
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "MediaMTX not started", {{"cause", error.what()}});
  std::ignore = sleep_until(stop, monotonic_now() + kRestartPause);
}

bool GatewayEntrance::allows(const GatewayRequest& request) {
  if (request.action != "publish") return same_secret(request.credential, password_);
  const std::optional<CalledName> called = parse_called_name(request.path);
  if (!called || !same_secret(request.credential, reception_.key_of(called->lecture)) ||
      reception_.screen(called->lecture))
    return false;
  const std::scoped_lock lock(mutex_);
  last_callers_[request.path] = request.caller;
  return true;
}

bool GatewayEntrance::serve(const std::stop_token& stop, const MediaMtx::Publisher& publisher,
                            const SrtUrl& url) {
  const auto [lecture, kind] = parse_called_name(publisher.path).value_or(CalledName{});
  std::unique_lock lock(mutex_);
  const Address caller = last_callers_[publisher.path];
  last_callers_.erase(publisher.path);
  lock.unlock();
  log_call(lecture, "comes from " + format_ip(caller) + ", as " + publisher.kind);
  if (!publisher.has_picture) {
    log_call(lecture, "is hung up on: its picture must be H.264 or H.265");
    return false;
  }
  const auto call = SrtCall::dial(url, std::bind_front(log_call, lecture), stop);
  return !call || LectureFeed(reception_, lecture, caller, kind).pass_on_all(stop, **call);
}

void GatewayEntrance::run(const std::stop_token& stop) {
  std::map<std::string, std::pair<MediaMtx::Publisher, std::future<bool>>> calls;  // by their ids
  while (sleep_until(stop, monotonic_now() + kLookPeriod)) {
    if (!gateway_ || gateway_->has_ended()) restart(stop);
    if (!gateway_) continue;
    for (auto& [id, call] : calls) {
      if (call.second.wait_for(0s) == std::future_status::ready && !call.second.get())
        gateway_->hang_up_on(call.first);
    }
    std::erase_if(calls, [](const auto& each) { return !each.second.second.valid(); });
    for (const auto& publisher : gateway_->publishers().value_or(std::vector<MediaMtx::Publisher>{})) {
      if (calls.contains(publisher.id)) continue;
      calls[publisher.id] = {publisher, std::async(std::launch::async, &GatewayEntrance::serve, this, stop,
                                                   publisher, gateway_->url_to_read(publisher))};
    }
  }
}

}  // namespace holdfast::inline service
