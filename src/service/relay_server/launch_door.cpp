#include "service/relay_server/launch_door.h"

#include <nlohmann/json.hpp>

#include "service/relay_server/errand_lane.h"
#include "service/server/once_ready.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

// Half of a relay's TCP connections.
constexpr int kMostSignInsWaiting = 4096;
constexpr std::size_t kMostInABatch = 128;
constexpr Duration kLongestWait = 10s;

HttpResponse unavailable() {
  return {.status = 503,
          .body = "Nobody can sign in just now. Open the lecture again from your course page in a minute.\n"};
}

class LaunchDoor {
 public:
  explicit LaunchDoor(ServerSettings settings) : settings_(std::move(settings)) {}
  ~LaunchDoor() {
    for (ErrandLane* lane : {&logins_, &launches_, &alone_}) lane->close();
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
    Errand errand{step, std::string(request.header("cookie")) + '\n' + form, monotonic_now() + kLongestWait};
    const std::shared_future<HttpResponse> answer = errand.answer.get_future();
    ++waiting_;
    send(step == "login" ? logins_ : launches_, errand);
    return once_ready(answer);
  }

 private:
  void send(ErrandLane& lane, Errand& errand) {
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
  ErrandLane alone_{settings_, 8, 1, std::bind_front(&LaunchDoor::carry_alone, this)};
  ErrandLane logins_{settings_, 2, kMostInABatch, std::bind_front(&LaunchDoor::carry_together, this)};
  ErrandLane launches_{settings_, 8, kMostInABatch, std::bind_front(&LaunchDoor::carry_together, this)};
};

}  // namespace

HttpHandler launch_door(const ServerSettings& settings) {
  return [door = std::make_shared<LaunchDoor>(settings)](const HttpRequest& request) {
    return door->answer(request);
  };
}

}  // namespace holdfast::inline service
