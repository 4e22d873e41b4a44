#include "service/relay_server/launch_door.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "service/control_link/any_control.h"
#include "service/server/once_ready.h"
#include "service/server/server_basics.h"
#include "transport/net/clock.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kCallsAtOnce = 8;
constexpr int kMostSignInsWaiting = 4096;
constexpr Duration kLongestWait = 10s;
constexpr Duration kRepeatPeriod = 200ms;

HttpResponse unavailable() {
  return {.status = 503,
          .body = "Nobody can sign in just now. Open the lecture again from your course page in a minute.\n"};
}

class LaunchDoor {
 public:
  explicit LaunchDoor(ServerSettings settings) : settings_(std::move(settings)) {}
  ~LaunchDoor() { calls_.stop(); }

  HttpResponse answer(const HttpRequest& request) {
    const std::string step(request.path().substr(std::string_view("/lti/").size()));
    // Platforms ask for a tool's keys, though this one signs nothing for them.
    if (step == "keys") return {.content_type = "application/json", .body = R"({"keys":[]})"};
    if (step != "login" && step != "launch") return {.status = 404, .body = "not found\n"};
    if (waiting_ >= kMostSignInsWaiting || !hire_callers()) return unavailable();
    const std::string form = request.method == "POST" || step == "launch"
                                 ? request.body
                                 : request.target.substr(request.target.find('?') + 1);
    std::packaged_task<HttpResponse()> task(
        [this, step, call = std::string(request.header("cookie")) + '\n' + form, came_at = monotonic_now()] {
          --waiting_;
          return pass_on(step, call, came_at + kLongestWait);
        });
    HttpResponse response = once_ready(task.get_future());
    ++waiting_;
    boost::asio::post(calls_, [own = std::move(task)]() mutable { own(); });
    return response;
  }

 private:
  // As many as there is room for. False if that is none.
  bool hire_callers() {
    const auto hire = [this] {
      callers_.emplace_back([this] {
        const auto stays = boost::asio::make_work_guard(calls_);
        calls_.run();
      });
    };
    while (std::cmp_less(callers_.size(), kCallsAtOnce) && try_to_start(hire)) continue;
    return !callers_.empty();
  }

  [[nodiscard]] HttpResponse pass_on(const std::string& step, const std::string& call, Instant deadline) const
      try {
    thread_local AnyControl control(settings_);
    // By this, control tells a repeat of ours from one of the browser's.
    const std::string path = "/launches?step=" + step + "&errand=" + std::to_string(draw_seed());
    for (Instant asked_at = monotonic_now(); asked_at <= deadline && !calls_.stopped();
         asked_at = monotonic_now()) {
      const std::optional<std::string> body = control.post(path, call);
      // Control is slow, or is restarting.
      if (!body && control.refusal().empty()) {
        std::this_thread::sleep_for(asked_at + kRepeatPeriod - monotonic_now());
        continue;
      }
      const auto answer = nlohmann::json::parse(body.value_or(control.refusal()));
      return {answer.at("status"), answer.at("type"), answer.at("body"), answer.at("headers")};
    }
    return unavailable();
  } catch (const std::exception&) {
    return unavailable();
  }

  const ServerSettings settings_;
  std::atomic<int> waiting_ = 0;
  boost::asio::io_context calls_;
  std::vector<std::jthread> callers_;
};

}  // namespace

HttpHandler launch_door(const ServerSettings& settings) {
  return [door = std::make_shared<LaunchDoor>(settings)](const HttpRequest& request) {
    return door->answer(request);
  };
}

}  // namespace holdfast::inline service
