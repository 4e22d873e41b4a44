#include "service/encoder_server/lecture_routes.h"

#include <nlohmann/json.hpp>

#include "control/plan/lecture_life.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/admin/guard.h"

namespace holdfast::inline service {
namespace {

constexpr std::array kPhaseNames{"awaited", "begun", "played_out"};

HttpResponse plain(int status, const std::string& line) {
  return {.status = status, .body = line + '\n'};
}

HttpResponse describe(const LecturePlan& plan, const std::optional<std::string>& why_not_stored = {}) {
  nlohmann::ordered_json body{{"stream", plan.stream},
                              {"lecture", format_lecture_id(plan.id)},
                              {"phase", kPhaseNames.at(raw(plan.phase))}};
  if (awaits_start(plan)) body["awaits_start"] = true;
  if (why_not_stored) body["not_stored"] = *why_not_stored;
  return {.content_type = "application/json",
          .body = body.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace)};
}

struct LectureRoutes {
  HttpResponse operator()(const HttpRequest& request) const {
    const std::string route = request.method + ' ' + std::string(request.path());
    LecturePlan plan = keeper.published();
    if (route == "GET /lecture") return describe(plan);
    const bool ends = route == "POST /lecture/end";
    if (!ends && route != "POST /lecture/start") return plain(404, "no such page");
    const std::string named = request.query("lecture");
    if (!same_secret(request.header("x-holdfast-command"),
                     lecture_proof(fleet_secret, ends ? "end" : "start", named)))
      return plain(403, "this needs fleet.secret; use `holdfast lecture`");
    const LectureId id{parse_hex_id(named).value_or(0)};
    if (!are_of_one_stream(id, plan.id) || id > plan.id)
      return plain(409, "this stream has had no such lecture");
    const SourceSight seen = source();
    const auto now = std::chrono::system_clock::now() + seen.clock_ahead;
    const bool may_be_the_last = plan.phase == LecturePhase::kAwaited && plan.needs_new_source;
    if (ends) {
      if (id == plan.id) {
        // Whoever has come since its last picture is waiting for the next lecture.
        auto end = std::chrono::floor<std::chrono::seconds>(now);
        if (!seen.is_live && plan.phase != LecturePhase::kAwaited) end = std::min(end, seen.last_live);
        plan = successor_of(plan, /*is_cut_off=*/true, end);
      }
    } else if (id < plan.id) {
      return plain(409, "that lecture has ended");
    } else if (seen.is_live && (!seen.is_called || !may_be_the_last || request.query("this-call") == "yes")) {
      // The operator's word that this source is of this lecture.
      if (plan.phase == LecturePhase::kAwaited) plan.began = static_cast<std::uint64_t>(std::time(nullptr));
      plan.phase = LecturePhase::kBegun;
      if (!seen.is_new_call) plan.needs_new_source = false;
      plan.revision = revision_of_start(plan);
      plan.revised_ms = static_cast<std::uint64_t>(now.time_since_epoch() / 1ms);
    } else if (awaits_start(plan)) {
      plan.revision = revision_of_start(plan);
    }
    return describe(plan, keeper.commit(plan));
  }

  std::string fleet_secret;
  LectureKeeper& keeper;
  std::function<SourceSight()> source;
};

}  // namespace

HttpHandler with_lecture_routes(const ServerSettings& settings, LectureKeeper& keeper,
                                std::function<SourceSight()> source, HttpHandler others) {
  return
      [own = guarded(settings.admin_token, LectureRoutes{settings.fleet_secret, keeper, std::move(source)}),
       others = std::move(others)](const HttpRequest& request) {
        return request.path().starts_with("/lecture") ? own(request) : others(request);
      };
}

}  // namespace holdfast::inline service
