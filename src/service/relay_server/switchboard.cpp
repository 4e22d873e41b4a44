#include "service/relay_server/switchboard.h"

#include "core/wire/lecture_id.h"
#include "service/relay_server/recorder_route.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// A page waits 4 s for an answer.
constexpr Duration kLongestHold = 3500ms;

using Router = std::shared_ptr<RequestRouter>;

// Null if its stream has no lecture open, or its own is cancelled. A ticket decides alone, or a platform's
// token that names no stream would open any. The router verifies it.
Router viewers_router(const Switchboard::Lines& lines, const HttpRequest& request) {
  const std::string ticket = lines.bulletin ? request.query("ticket") : "";
  if (ticket.empty()) return lines.front;
  const auto found = lines.by_stream.find(claimed_stream(ticket).value_or(""));
  if (found == lines.by_stream.end() || is_spent(ticket, *lines.bulletin)) return nullptr;
  // Most streams have no such lecture, and are spared a second check of the signature.
  const LectureId first = first_lecture_of(found->first);
  const auto closed = lines.bulletin->closed.lower_bound(first);
  if (closed == lines.bulletin->closed.end() || !are_of_one_stream(closed->first, first))
    return found->second;
  const LectureId own = lines.front->verifier().come_early(std::chrono::system_clock::now(), ticket).only;
  return lines.bulletin->was_cancelled(own) ? nullptr : found->second;
}

// Null if its token may be of a lecture that this relay has not heard of yet.
Router captioners_router(const Switchboard::Lines& lines, const HttpRequest& request, bool is_behind) {
  for (const auto& [stream, router] : lines.by_stream) {
    if (router->desk().is_opened_by(request)) return router;
  }
  const bool may_lack_it = lines.bulletin && (is_behind || lines.bulletin->revision == 0);
  return may_lack_it && request.method == "POST" ? nullptr : lines.front;
}

// The lecture may end while its answer waits.
HttpResponse holding(const Router& router, HttpResponse response) {
  if (response.later)
    response.later = [router, later = std::move(response.later)] { return holding(router, later()); };
  return response;
}

std::string_view title_of(const Bulletin* bulletin, LectureId lecture) {
  if (bulletin == nullptr || !bulletin->lectures.contains(lecture)) return {};
  return bulletin->lectures.at(lecture).booking.title;
}

HttpResponse list_page_entrances(const Bulletin& bulletin) {
  HttpResponse response{.headers = {{"Cache-Control", "no-store"}}};
  for (const std::string& url : page_entrances(bulletin)) response.body += url + '\n';
  return response;
}

}  // namespace

HttpResponse Switchboard::hold(const HttpRequest& request, Instant until) const {
  if (!holds_viewers_) return answer(request);
  if (monotonic_now() >= until) return behind_response();
  return {.later = [this, request, until] { return hold(request, until); }};
}

HttpResponse Switchboard::answer(const HttpRequest& request) const {
  if (launch_door_ && request.path().starts_with("/lti/")) return launch_door_(request);
  if (instructor_door_ && request.method == "POST" && request.path().starts_with("/teach/"))
    return instructor_door_(request);
  if (fleet_port_ != 0 && request.path() == "/fleet-port")
    return {.body = std::to_string(fleet_port_) + '\n'};
  if (holds_viewers_ && request.path() == "/join") return hold(request, monotonic_now() + kLongestHold);
  const std::shared_ptr<const Lines> lines = lines_.get();
  if (lines->bulletin && request.path() == "/present/hosts") return list_page_entrances(*lines->bulletin);
  if (request.path() == "/recorders") return name_recorders(request, lines->bulletin.get(), lines->recorders);
  if (request.path() == "/captions") {
    const Router router = captioners_router(*lines, request, holds_viewers_);
    return router ? holding(router, router->answer(request)) : behind_response();
  }
  const Router router = request.path() == "/join" ? viewers_router(*lines, request) : lines->front;
  if (!router) return lines->front->turn_away(request, *lines->bulletin);
  const bool is_busy = monotonic_now() < busy_until_.load();
  return holding(router,
                 router->answer(request, is_busy, title_of(lines->bulletin.get(), router->lecture())));
}

WatchDecision Switchboard::watch(const HttpRequest& request) const {
  if (holds_viewers_) return {{.status = 503, .body = "this relay has only just started\n"}};
  const std::shared_ptr<const Lines> lines = lines_.get();
  const Router router = viewers_router(*lines, request);
  return router ? router->watch(request) : WatchDecision{lines->front->turn_away(request, *lines->bulletin)};
}

}  // namespace holdfast::inline service
