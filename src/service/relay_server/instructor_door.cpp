#include "service/relay_server/instructor_door.h"

#include "service/access/instructor_call.h"
#include "service/relay_server/errand_lane.h"
#include "service/server/once_ready.h"

namespace holdfast::inline service {
namespace {

constexpr int kMostCallsWaiting = 512;
// A page asks again, and is better told soon that control is away.
constexpr Duration kLongestQueue = 2s;
// A cut may wait for a recorder that reads a whole archive.
constexpr PostLimits kLongCall{35s, kMaxInstructorAnswerBytes};

// Any page may read it: the key is the credential, and a page whose own relay has died asks another.
HttpResponse for_page(int status, std::string body) {
  return {status,
          "application/json",
          std::move(body),
          {{"Access-Control-Allow-Origin", "*"}, {"Cache-Control", "no-store"}}};
}

class InstructorDoor {
 public:
  explicit InstructorDoor(ServerSettings settings) : settings_(std::move(settings)) {}
  ~InstructorDoor() {
    questions_.close();
    long_calls_.close();
  }

  HttpResponse answer(const HttpRequest& request) {
    const std::string step(request.path().substr(std::string_view("/teach/").size()));
    if (step != "ask" && step != "download" && step != "order") return {.status = 404, .body = "not found\n"};
    if (waiting_ >= kMostCallsWaiting) return for_page(503, "{}");
    Errand errand{.step = step, .call = request.body, .deadline = monotonic_now() + kLongestQueue};
    const std::shared_future<HttpResponse> answer = errand.answer.get_future();
    ++waiting_;
    if (!(step == "ask" ? questions_ : long_calls_).take(errand)) finish(errand, for_page(503, "{}"));
    return once_ready(answer);
  }

 private:
  void finish(Errand& errand, HttpResponse response) {
    --waiting_;
    errand.answer.set_value(std::move(response));
  }

  static HttpResponse ask(AnyControl& control, const Errand& errand) {
    if (monotonic_now() > errand.deadline) return for_page(503, "{}");
    const bool is_long = errand.step != "ask";
    // So that a long wait is not spent on a host that has died.
    if (is_long && !control.post("/instructors?step=greet", "")) return for_page(503, "{}");
    std::optional<std::string> answer =
        control.post("/instructors?step=" + errand.step, errand.call, is_long ? kLongCall : PostLimits());
    if (answer) return for_page(200, *std::move(answer));
    // A control host of release 0.7.0 refuses in plain text.
    return control.refusal().starts_with('{') ? for_page(200, control.refusal()) : for_page(503, "{}");
  }

  Errands carry(AnyControl& control, Errands errands) {
    for (Errand& errand : errands) finish(errand, ask(control, errand));
    return {};
  }

  const ServerSettings settings_;
  std::atomic<int> waiting_ = 0;
  ErrandLane questions_{settings_, 4, 1, std::bind_front(&InstructorDoor::carry, this)};
  ErrandLane long_calls_{settings_, 16, 1, std::bind_front(&InstructorDoor::carry, this)};
};

}  // namespace

HttpHandler instructor_door(const ServerSettings& settings) {
  return [door = std::make_shared<InstructorDoor>(settings)](const HttpRequest& request) {
    return door->answer(request);
  };
}

}  // namespace holdfast::inline service
