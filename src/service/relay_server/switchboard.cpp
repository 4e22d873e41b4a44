#include "service/relay_server/switchboard.h"

#include "core/wire/lecture_id.h"

namespace holdfast::inline service {
namespace {

HttpResponse no_such_stream() {
  return {.status = 404,
          .content_type = "application/json",
          .body = R"({"error":"This fleet has no such stream.","code":"unknown_stream"})",
          .headers = {{"Access-Control-Allow-Origin", "*"}}};
}

}  // namespace

void Switchboard::add(const std::string& stream, RequestRouter& router) {
  if (first_ == nullptr) first_ = &router;
  routers_[first_lecture_of(stream)] = &router;
}

// A ticket decides alone, or a platform's token that names no stream would open any. The router verifies it.
RequestRouter* Switchboard::router_for(const HttpRequest& request) const {
  const auto find = [this](LectureId first, RequestRouter* otherwise) {
    const auto found = routers_.find(first);
    return found == routers_.end() ? otherwise : found->second;
  };
  if (const auto claimed = claimed_stream(request.query("ticket")))
    return find(first_lecture_of(*claimed), first_);
  if (const auto lecture = parse_hex_id(request.query("lecture")))
    return find(first_of_its_stream(LectureId{*lecture}), first_);
  const std::string named = request.query("stream");
  return named.empty() ? first_ : find(first_lecture_of(named), nullptr);
}

HttpResponse Switchboard::answer(const HttpRequest& request) const {
  if (request.path() != "/join" && request.path() != "/captions") return first_->answer(request);
  RequestRouter* const router = router_for(request);
  return router == nullptr ? no_such_stream() : router->answer(request);
}

WatchDecision Switchboard::watch(const HttpRequest& request) const {
  RequestRouter* const router = router_for(request);
  return router == nullptr ? WatchDecision{no_such_stream()} : router->watch(request);
}

}  // namespace holdfast::inline service
