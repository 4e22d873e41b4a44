#include "service/relay_server/launch_door.h"

#include <condition_variable>
#include <deque>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "service/control_link/any_control.h"
#include "service/server/once_ready.h"
#include "service/server/server_basics.h"
#include "transport/net/clock.h"
#include "transport/net/thread_start.h"
#include "transport/net/wait.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

// Half of a relay's TCP connections.
constexpr int kMostSignInsWaiting = 4096;
constexpr std::size_t kMostInABatch = 128;
constexpr Duration kLongestWait = 10s;
constexpr Duration kRepeatPeriod = 200ms;
// So that a rush comes to control in batches.
constexpr Duration kCallSpacing = 10ms;

HttpResponse unavailable() {
  return {.status = 503,
          .body = "Nobody can sign in just now. Open the lecture again from your course page in a minute.\n"};
}

struct Errand {
  std::string step;
  std::string call;
  // By this, control tells a repeat of ours from one of the browser's.
  std::string name = std::to_string(draw_seed());
  Instant deadline = monotonic_now() + kLongestWait;
  std::promise<HttpResponse> answer;
};
using Errands = std::vector<Errand>;

// A queue, and the threads that take it to control.
class Lane {
 public:
  // It gives back those that must be tried again.
  using Carry = std::function<Errands(AnyControl&, Errands)>;

  Lane(const ServerSettings& settings, std::size_t most_callers, std::size_t most_at_once, Carry carry)
      : settings_(settings),
        most_callers_(most_callers),
        most_at_once_(most_at_once),
        carry_(std::move(carry)) {}

  // False, and it takes nothing, if there is no room for a thread.
  bool take(Errand& errand) {
    const std::scoped_lock lock(mutex_);
    const auto hire = [this] { callers_.emplace_back([this](const std::stop_token& stop) { call(stop); }); };
    while (!is_closed_ && callers_.size() < most_callers_ && try_to_start(hire)) continue;
    if (is_closed_ || callers_.empty()) return false;
    waiting_.push_back(std::move(errand));
    has_work_.notify_one();
    return true;
  }

  // Its threads end once their calls have.
  void close() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    for (std::jthread& caller : callers_) caller.request_stop();
  }

 private:
  Errands next(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (has_work_.wait(lock, stop, [this] { return !waiting_.empty(); }) && !stop.stop_requested()) {
      const Instant due = called_at_ + kCallSpacing;
      if (waiting_.size() >= most_at_once_ || monotonic_now() >= due) break;
      has_work_.wait_for(lock, stop, due - monotonic_now(), [] { return false; });
    }
    called_at_ = monotonic_now();
    Errands errands;
    for (; !waiting_.empty() && errands.size() < most_at_once_; waiting_.pop_front())
      errands.push_back(std::move(waiting_.front()));
    return errands;
  }

  void call(const std::stop_token& stop) {
    AnyControl control(settings_);
    for (Errands errands = next(stop); !stop.stop_requested(); errands = next(stop)) {
      const Instant asked_at = monotonic_now();
      Errands left = carry_(control, std::move(errands));
      if (left.empty()) continue;
      // Control is slow, or is restarting.
      sleep_until(stop, asked_at + kRepeatPeriod);
      const std::scoped_lock lock(mutex_);
      waiting_.insert(waiting_.begin(), std::move_iterator(left.begin()), std::move_iterator(left.end()));
    }
  }

  const ServerSettings& settings_;
  const std::size_t most_callers_;
  const std::size_t most_at_once_;
  const Carry carry_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<Errand> waiting_;
  Instant called_at_ = kLongAgo;
  bool is_closed_ = false;
  std::vector<std::jthread> callers_;
};

class LaunchDoor {
 public:
  explicit LaunchDoor(ServerSettings settings) : settings_(std::move(settings)) {}
  ~LaunchDoor() {
    for (Lane* lane : {&logins_, &launches_, &alone_}) lane->close();
  }

  HttpResponse answer(const HttpRequest& request) {
    const std::string step(request.path().substr(std::string_view("/lti/").size()));
    // Platforms ask for a tool's keys, though this one signs nothing for them.
    if (step == "keys") return {.content_type = "application/json", .body = R"({"keys":[]})"};
    if (step != "login" && step != "launch") return {.status = 404, .body = "not found\n"};
    if (waiting_ >= kMostSignInsWaiting) return unavailable();
    const std::string form = request.method == "POST" || step == "launch"
                                 ? request.body
                                 : request.target.substr(request.target.find('?') + 1);
    Errand errand{step, std::string(request.header("cookie")) + '\n' + form};
    const std::shared_future<HttpResponse> answer = errand.answer.get_future();
    ++waiting_;
    send(step == "login" ? logins_ : launches_, errand);
    return once_ready(answer);
  }

 private:
  void send(Lane& lane, Errand& errand) {
    if (!lane.take(errand)) finish(errand, unavailable());
  }

  void finish(Errand& errand, HttpResponse response) {
    --waiting_;
    errand.answer.set_value(std::move(response));
  }

  static HttpResponse unwrapped(const json& answer) try {
    return {answer.at("status"), answer.at("type"), answer.at("body"), answer.at("headers")};
  } catch (const json::exception&) {
    return unavailable();
  }

  // Nothing if no control host has said anything.
  static std::optional<json> ask(AnyControl& control, const std::string& query, const std::string& body) {
    const std::optional<std::string> answer = control.post("/launches?step=" + query, body);
    if (!answer && control.refusal().empty()) return std::nullopt;
    return json::parse(answer.value_or(control.refusal()), nullptr, /*allow_exceptions=*/false);
  }

  Errands those_in_time(Errands errands) {
    Errands left;
    for (Errand& each : errands)
      each.deadline < monotonic_now() ? finish(each, unavailable()) : left.push_back(std::move(each));
    return left;
  }

  // See sign_in_handler().
  Errands carry_together(AnyControl& control, Errands errands) {
    errands = those_in_time(std::move(errands));
    if (errands.empty()) return {};
    json calls = json::array();
    for (const Errand& each : errands) calls.push_back({each.step, each.name, each.call});
    const auto answers = ask(control, "batch", calls.dump(-1, ' ', false, json::error_handler_t::replace));
    if (!answers) return errands;
    Errands left;
    for (std::size_t at = 0; at < errands.size(); ++at) {
      // A control host of release 0.7.0 takes no batch.
      if (!answers->is_array() || at >= answers->size() || answers->at(at) == "alone") {
        send(alone_, errands[at]);
      } else if (answers->at(at) == "again") {
        left.push_back(std::move(errands[at]));
      } else {
        finish(errands[at], unwrapped(answers->at(at)));
      }
    }
    return left;
  }

  Errands carry_alone(AnyControl& control, Errands errands) {
    errands = those_in_time(std::move(errands));
    if (errands.empty()) return {};
    Errand& errand = errands.front();
    const auto answer = ask(control, errand.step + "&errand=" + errand.name, errand.call);
    if (!answer) return errands;
    finish(errand, unwrapped(*answer));
    return {};
  }

  const ServerSettings settings_;
  std::atomic<int> waiting_ = 0;
  // A login needs no database, and so waits behind no launch.
  Lane alone_{settings_, 8, 1, std::bind_front(&LaunchDoor::carry_alone, this)};
  Lane logins_{settings_, 2, kMostInABatch, std::bind_front(&LaunchDoor::carry_together, this)};
  Lane launches_{settings_, 8, kMostInABatch, std::bind_front(&LaunchDoor::carry_together, this)};
};

}  // namespace

HttpHandler launch_door(const ServerSettings& settings) {
  return [door = std::make_shared<LaunchDoor>(settings)](const HttpRequest& request) {
    return door->answer(request);
  };
}

}  // namespace holdfast::inline service
