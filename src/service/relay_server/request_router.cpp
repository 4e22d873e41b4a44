#include "service/relay_server/request_router.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "core/base/terms.h"
#include "core/wire/lecture_id.h"
#include "service/page/page.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

// Any page may read these: the ticket is the credential, and a page whose own relay has died asks another.
HttpResponse json_response(int status, const nlohmann::ordered_json& body) {
  return {.status = status,
          .content_type = "application/json",
          .body = body.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace),
          .headers = {{"Access-Control-Allow-Origin", "*"}}};
}

HttpResponse refusal(TicketFault fault,
                     const nlohmann::ordered_json& more = nlohmann::ordered_json::object()) {
  nlohmann::ordered_json body{{"error", explain(fault)}, {"code", name(fault)}};
  body.update(more);
  return json_response(http_status(fault), body);
}

// A page names the lecture that it came for, so that it is never shown another.
std::optional<HttpResponse> refuse_other_lecture(const HttpRequest& request, LectureId carried) {
  const std::string named = request.query("lecture");
  const LectureId wanted{parse_hex_id(named).value_or(0)};
  if (named.empty() || wanted == carried) return std::nullopt;
  if (!are_of_one_stream(wanted, carried) || wanted < carried) return refusal(TicketFault::kEnded);
  return behind_response();
}

TabKey tab_of(const HttpRequest& request) {
  return TabKey{parse_hex_id(request.query("tab")).value_or(0)};
}

HttpResponse not_found() {
  return {.status = 404, .body = "not found\n"};
}

// A page that has been shown nothing yet says since when it waits.
bool has_waited_for(const HttpRequest& request, const CurrentLecture& lecture) {
  const std::string text = request.query("since");
  std::int64_t since = 0;
  std::from_chars(text.data(), text.data() + text.size(), since);
  return lecture.is_awaited_by(LectureId{parse_hex_id(request.query("lecture")).value_or(0)},
                               std::chrono::sys_seconds(std::chrono::seconds(since)));
}

// Mail programs and learning platforms often escape a link's "#", and sometimes its "=" too.
std::optional<HttpResponse> mend_link(std::string_view path) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 8> kMends{{
      {"/%23ticket=", "./#ticket="},
      {"/%23ticket%3D", "./#ticket="},
      {"/%23ticket%3d", "./#ticket="},
      {"/teach%23ticket=", "teach#ticket="},
      {"/teach%23ticket%3D", "teach#ticket="},
      {"/teach%23ticket%3d", "teach#ticket="},
      {"/present%23", "present#"},
      {"/present/%23", "../present#"},
  }};
  for (const auto& [start, mended] : kMends) {
    if (!path.starts_with(start)) continue;
    return HttpResponse{.status = 302,
                        .headers = {{"Cache-Control", "no-store"},
                                    {"Location", std::string(mended).append(path.substr(start.size()))}}};
  }
  return std::nullopt;
}

HttpResponse page_file(const HttpRequest& request) {
  if (std::optional<HttpResponse> redirect = mend_link(request.path())) return *std::move(redirect);
  // The browser keeps the key, which is after the "#".
  if (request.path() == "/present/") return {.status = 302, .headers = {{"Location", "../present"}}};
  if (request.path() == "/teach/") return {.status = 302, .headers = {{"Location", "../teach"}}};
  if (is_of_other_release(request.path())) {
    return {.status = 410,
            .body = "that file is of another release\n",
            .headers = {{"Access-Control-Allow-Origin", "*"}}};
  }
  const bool gzip = request.accepts_gzip();
  const std::optional<PageAsset> asset = find_page_asset(request.path(), gzip);
  if (!asset) {
    return not_found();
  }
  const bool cached = request.already_has(asset->etag);
  HttpResponse response{
      .status = cached ? 304 : 200,
      .content_type = std::string(asset->content_type),
      .headers = {{"Access-Control-Allow-Origin", "*"},
                  {"Cache-Control", asset->is_immutable ? "max-age=31536000, immutable" : "no-cache"},
                  {"Content-Security-Policy", std::string(kPagePolicy)},
                  {"ETag", std::string(asset->etag)},
                  {"Vary", "Accept-Encoding"}},
      .file = cached ? "" : asset->body};
  // In another site's frame, a click could be stolen for an order.
  if (request.path() == "/teach") response.headers["Content-Security-Policy"] += "; frame-ancestors 'none'";
  if (gzip) response.headers["Content-Encoding"] = "gzip";
  return response;
}

// Of HOST or HOST:PORT. Empty if it is neither.
std::string host_of(std::string_view authority) {
  return parse_advertised(authority, 1).value_or(HostPort()).host;
}

// A stream's ids rise in the order in which its lectures open.
LectureId last_ended(const std::string& ticket, const Bulletin& bulletin) {
  const LectureId first = first_lecture_of(claimed_stream(ticket).value_or(""));
  LectureId last{};
  for (auto each = bulletin.ended.lower_bound(first);
       each != bulletin.ended.end() && are_of_one_stream(each->first, first); ++each)
    last = each->first;
  return last;
}

// Tells one who is early when the link begins, or the one lecture of a campus that it is for.
HttpResponse dated_refusal(TicketFault fault, const std::string& ticket, nlohmann::ordered_json more,
                           LectureId only = {}) {
  if (fault != TicketFault::kNotYetValid) return refusal(fault, more);
  const sys_seconds starts = std::max(claimed_ticket(ticket).value_or(Ticket{}).starts,
                                      only == LectureId{} ? sys_seconds{} : start_by_id(only));
  if (starts > std::chrono::system_clock::now()) more["starts"] = starts.time_since_epoch().count();
  return refusal(fault, more);
}

}  // namespace

bool is_spent(const std::string& ticket, const Bulletin& bulletin) {
  const std::optional<LectureId> followed = claimed_to_follow(ticket);
  return followed && last_ended(ticket, bulletin) > *followed;
}

HttpResponse behind_response() {
  return json_response(503, {{"error", "This relay has not heard of that lecture yet."}, {"code", "behind"}});
}

RequestRouter::RequestRouter(const RelaySettings& settings, const ServerClock& clock,
                             std::function<void()> on_captions, const TicketVerifier* sibling)
    : id_(settings.id),
      stream_(settings.server.stream),
      advertised_host_(host_of(settings.advertise)),
      asks_for_tickets_(settings.access.asks_for_tickets()),
      is_of_campus_(settings.server.is_of_campus()),
      is_in_the_clear_(settings.certificate.empty() &&
                       !is_loopback(parse_host_port(settings.listen).value())),
      clock_(clock),
      verifier_(settings, sibling),
      desk_(settings.access, std::move(on_captions)) {
  lecture_.publish({first_lecture_of(stream_)});
}

void RequestRouter::set_lecture(const LecturePlan& plan, std::optional<SourceState> heard,
                                std::chrono::seconds clock_ahead) {
  const auto time = [](std::uint64_t seconds) { return sys_seconds(std::chrono::seconds(seconds)); };
  CurrentLecture lecture{plan.id, time(plan.last_end), time(plan.began), time(plan.counted_since)};
  lecture.clock_ahead = clock_ahead;
  if (heard == SourceState::kLive) {
    lecture.arrival.emplace();
  } else if (plan.phase == LecturePhase::kAwaited && !is_of_campus_) {
    lecture.arrival = lecture.last_end + 1s;
    if (heard) lecture.began = sys_seconds::max();
  }
  lecture_.publish(lecture);
}

HttpResponse RequestRouter::answer(const HttpRequest& request, bool is_busy, std::string_view title) {
  if (request.path() == "/captions") return post_captions(request);
  if (request.method != "GET") {
    return {.status = 405, .body = "only GET and HEAD are served\n", .headers = {{"Allow", "GET, HEAD"}}};
  }
  if (request.path() == "/join") return join(request, is_busy, title);
  if (would_expose_ticket(request)) {
    return {
        .status = 403,
        .body = "This lecture must be opened over https://. Ask its operator to set relay.certificate.\n"};
  }
  return page_file(request);
}

// The page would send its ticket the way that it came. A proxy that ends TLS is the operator's own choice.
bool RequestRouter::would_expose_ticket(const HttpRequest& request) const {
  return is_in_the_clear_ && !is_loopback(HostPort{host_of(request.header("host"))}) &&
         !request.header("x-forwarded-proto").starts_with("https") &&
         request.header("forwarded").find("proto=https") == std::string_view::npos;
}

HttpResponse RequestRouter::join(const HttpRequest& request, bool is_busy, std::string_view title) const {
  const CurrentLecture lecture = lecture_.get();
  if (auto refused = refuse_other_lecture(request, lecture.id); refused && !has_waited_for(request, lecture))
    return *std::move(refused);
  const JoinDecision decision =
      verifier_.join(clock_.wall(), lecture, request.query("ticket"), tab_of(request));
  nlohmann::ordered_json body{{"version", kProtocolVersion},
                              {"fleet_protocol", kFleetProtocolVersion},
                              {"stream", stream_},
                              {"lecture", format_lecture_id(lecture.id)},
                              {"time", std::chrono::system_clock::to_time_t(clock_.wall())},
                              {"contacts", contacts_.get()}};
  if (id_) {
    body["relay"] = *id_;
  }
  if (decision.fault == TicketFault::kMissing && is_in_the_clear_) {
    // With this relay's own pins, `doctor` can keep its ticket to WebTransport.
    while (body["contacts"].size() > 1) body["contacts"].erase(1);
    return refusal(decision.fault, body);
  }
  if (decision.fault != TicketFault::kNone) {
    auto more = nlohmann::ordered_json::object();
    if (!decision.pass.empty()) more["ticket"] = decision.pass;
    return dated_refusal(decision.fault, request.query("ticket"), more);
  }
  if (!decision.pass.empty()) {
    body["ticket"] = decision.pass;
  }
  const SourceState source = source_;
  if (source == SourceState::kNotStarted) body["not_started"] = true;
  if (source == SourceState::kEnded) body["ended"] = true;
  if (!title.empty()) body["title"] = title;
  if (is_busy) body["busy"] = true;
  return json_response(200, body);
}

HttpResponse RequestRouter::turn_away(const HttpRequest& request, const Bulletin& bulletin) const {
  const std::string ticket = request.query("ticket");
  const EarlyDecision decision = verifier_.come_early(clock_.wall(), ticket, last_ended(ticket, bulletin));
  const LectureId joined{parse_hex_id(request.query("lecture")).value_or(0)};
  for (const LectureId id : {joined, decision.only}) {
    if (id != LectureId{} && bulletin.has_ended(id)) return refusal(TicketFault::kEnded);
  }
  if (decision.fault != TicketFault::kNone)
    return dated_refusal(decision.fault, ticket, nlohmann::ordered_json::object());
  if (is_spent(ticket, bulletin)) return refusal(TicketFault::kEnded);
  if (joined != LectureId{} || bulletin.revision == 0) return behind_response();
  // For `doctor`, which must do without a lecture.
  nlohmann::ordered_json more{{"version", kProtocolVersion},
                              {"fleet_protocol", kFleetProtocolVersion},
                              {"relay", id_.value_or(0)},
                              {"contacts", contacts_.get()}};
  if (!decision.pass.empty()) more["ticket"] = decision.pass;
  return dated_refusal(TicketFault::kNotYetValid, ticket, more, decision.only);
}

HttpResponse RequestRouter::post_captions(const HttpRequest& request) {
  if (request.method != "POST") {
    return {.status = 405, .body = "captions are sent with POST\n", .headers = {{"Allow", "POST"}}};
  }
  const LectureId named{parse_hex_id(request.query("lecture")).value_or(0)};
  if (!request.query("lecture").empty() && named != lecture() && desk_.is_opened_by(request)) {
    if (are_of_one_stream(named, lecture()) && named > lecture())
      return caption_response({503, "This relay has not heard of that lecture yet. Try another."});
    return caption_response({409, "Its lecture has ended, so this is left out."});
  }
  return caption_response(desk_.answer(monotonic_now(), request));
}

HttpResponse RequestRouter::caption_response(const CaptionDesk::Answer& answer) {
  if (answer.awaited != 0) {
    return {.later = [this, awaited = answer.awaited] {
      return caption_response(desk_.answer_again(monotonic_now(), awaited));
    }};
  }
  const auto& [status, error, id, awaited] = answer;
  nlohmann::ordered_json body{{"error", error}};
  if (error.empty()) body = {{"id", id}, {"contacts", contacts_.get()}};
  // So that no line from before a lecture's start can name it.
  const bool has_begun = desk_.hour() == CaptionDesk::Hour::kInLecture;
  if (status != 401 && status != 403)
    body["lecture"] = format_lecture_id(LectureId{raw(lecture()) - (has_begun ? 0 : 1)});
  HttpResponse response = json_response(status, body);
  if (status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  if (status == 429) response.headers["Retry-After"] = "1";
  return response;
}

WatchDecision RequestRouter::watch(const HttpRequest& request) {
  if (request.path() != "/watch") {
    return {not_found()};
  }
  if (!trusts_origin(request.header("origin"))) {
    return {json_response(
        403, {{"error", "Without tickets, only pages of this machine may watch."}, {"code", "origin"}})};
  }
  const CurrentLecture lecture = lecture_.get();
  if (auto refused = refuse_other_lecture(request, lecture.id)) return {*std::move(refused)};
  ConnectDecision decision =
      verifier_.connect(clock_.wall(), lecture, request.query("ticket"), tab_of(request));
  return {decision.fault == TicketFault::kNone ? HttpResponse() : refusal(decision.fault),
          std::move(decision.hold), std::move(decision.bearer), lecture.id, tab_of(request)};
}

// Loopback alone keeps no secret: any site that the user opens can connect to it.
bool RequestRouter::trusts_origin(std::string_view origin) const {
  const std::size_t scheme_end = origin.find("://");
  const std::string host = scheme_end == std::string_view::npos ? "" : host_of(origin.substr(scheme_end + 3));
  return origin.empty() || asks_for_tickets_ ||
         (!host.empty() && (is_loopback(HostPort{host}) || host == advertised_host_));
}

}  // namespace holdfast::inline service
