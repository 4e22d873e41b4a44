#include "service/recorder/replay_desk.h"

#include <nlohmann/json.hpp>
#include <ranges>
#include <sstream>

#include "core/wire/lecture_id.h"
#include "media/replay/copy_folder.h"
#include "service/access/instructor_key.h"
#include "service/access/jwt.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr auto kTypes =
    std::to_array<std::pair<std::string_view, const char*>>({{".m3u8", "application/vnd.apple.mpegurl"},
                                                             {".vtt", "text/vtt; charset=utf-8"},
                                                             {".json", "application/json"},
                                                             {".mp4", "video/mp4"},
                                                             {".m4s", "video/mp4"},
                                                             {".jpg", "image/jpeg"}});

// It goes before the stream's name in a pass. No stream has such a name, so no relay gives a seat for it.
constexpr std::string_view kReplayOf = "replay of ";
// The same, for an instructor, who may play what is hidden.
constexpr std::string_view kPreviewOf = "preview of ";

HttpResponse json_response(int status, const json& body) {
  return {status, "application/json", body.dump(-1, ' ', false, json::error_handler_t::replace)};
}

HttpResponse refusal(TicketFault fault) {
  return json_response(http_status(fault), {{"error", explain(fault)}, {"code", name(fault)}});
}

HttpResponse not_found() {
  return {.status = 404, .body = "not found\n"};
}

// Zero if the text has none. It is not verified.
sys_seconds claimed_time(const std::string& ticket, const char* name) {
  const std::optional<Jwt> jwt = ticket.size() > kMaxTicketBytes ? std::nullopt : Jwt::parse(ticket);
  const json claim = jwt ? jwt->claims().value(name, json()) : json();
  return sys_seconds(std::chrono::seconds(claim.is_number_unsigned() ? claim.get<std::uint32_t>() : 0));
}

bool is_own_link(const VerifiedTicket& verified) {
  return !verified.ticket.is_pass && !verified.is_of_platform;
}

// Frames go on while there is no source, and a note of 0.6.0 has only their times.
sys_seconds last_picture_of(const RecordingNote& note) {
  return note.live_until != sys_seconds{} ? note.live_until : note.until;
}

// Loopback alone keeps no secret: any site that the user opens can connect to it.
bool is_from_this_machine(const HttpRequest& request) {
  const auto host = parse_advertised(request.header("host"), 1);
  const auto origin = parse_page_url(request.header("origin"));
  return host && is_loopback(*host) && (request.header("origin").empty() || (origin && is_loopback(*origin)));
}

}  // namespace

HttpResponse ReplayDesk::answer(sys_seconds now, const Revocations& revoked,
                                const HttpRequest& request) const {
  HttpResponse response;
  if (request.method != "GET") {
    response = {.status = 405, .body = "only GET and HEAD are served\n", .headers = {{"Allow", "GET, HEAD"}}};
  } else if (!keys_.settings().asks_for_tickets() && !is_from_this_machine(request)) {
    response = json_response(
        403, {{"error", "Without tickets, only pages of this machine may watch."}, {"code", "origin"}});
  } else {
    response = request.path() == "/recordings" ? list(now, revoked, request) : file(now, revoked, request);
  }
  response.headers.insert({{"Access-Control-Allow-Origin", "*"},
                           {"Cache-Control", "no-store"},
                           {"X-Content-Type-Options", "nosniff"}});
  return response;
}

bool ReplayDesk::opens(const VerifiedTicket& verified, const RecordingNote& note) const {
  if (!keys_.settings().asks_for_tickets()) return true;
  Ticket ticket = verified.ticket;
  if (ticket.is_early_pass()) return false;
  CurrentLecture lecture{.id = note.lecture, .began = note.began, .counted_since = note.counted_since};
  if (lecture.counted_since > note.until) lecture.counted_since = {};
  // With no campus the stream is a hall, and its other lectures are those of other classes.
  const bool goes_by_times = !server_.is_of_campus() && !verified.is_of_platform &&
                             (ticket.is_pass || ticket.lecture == LectureId{});
  if (!goes_by_times) return fault_at_lecture(ticket, lecture, {}, sys_seconds::max()) == TicketFault::kNone;
  const std::shared_ptr<Recording> before = library_.find(LectureId{raw(note.lecture) - 1});
  if (before && before->note().until != sys_seconds{}) lecture.last_end = last_picture_of(before->note());
  if (number_of(note.lecture) == 1) lecture.last_end = {};
  ticket.starts = ticket.since();
  return fault_at_lecture(ticket, lecture, std::max(note.from, note.began), last_picture_of(note)) ==
         TicketFault::kNone;
}

// A link goes on playing what it let its holder watch. But on a campus one for a whole stream opens all of
// the course's recordings, and so only while it is valid.
ReplayDesk::Verdict ReplayDesk::verify(sys_seconds now, const Revocations& revoked, const std::string& text,
                                       const std::string& stream) const {
  if (!keys_.settings().asks_for_tickets()) return VerifiedTicket{{.is_pass = true}};
  Verdict verdict = keys_.verify(text, stream, {}, now);
  if (!verdict && verdict.error() == TicketFault::kExpired) {
    const Verdict then = keys_.verify(text, stream, {}, claimed_time(text, "exp"));
    if (then && is_own_link(*then) && (then->ticket.lecture != LectureId{} || !server_.is_of_campus()))
      verdict = then;
  }
  // A student may be revoked in one stream.
  for (const std::string_view mark : {kReplayOf, kPreviewOf}) {
    if (verdict && stream.starts_with(mark)) verdict->ticket.stream = stream.substr(mark.size());
  }
  if (verdict && is_revoked(verdict->ticket, revoked)) return tl::unexpected(TicketFault::kRevoked);
  return verdict;
}

std::string ReplayDesk::url_of(sys_seconds now, const RecordingNote& note, const VerifiedTicket& verified,
                               std::string_view mark) const {
  Ticket pass = verified.ticket;
  if (!pass.is_pass) pass.expires = now + std::chrono::hours(keys_.settings().visit_hours);
  pass.is_pass = true;
  pass.stream = std::string(mark) + note.stream;
  pass.starts = pass.given_at = pass.made_at = pass.link_ends = {};
  pass.lecture = note.lecture;
  return "/replay/" + format_lecture_id(note.lecture) + '/' +
         (verified.pass_key.empty() ? "-" : sign_ticket(pass, verified.pass_key)) + '/' +
         std::to_string(note.copy) + '/';
}

HttpResponse ReplayDesk::list(sys_seconds now, const Revocations& revoked, const HttpRequest& request) const {
  const std::string text = request.query("ticket");
  std::string stream = claimed_stream(text).value_or("");
  // With one recorder's pass, a page finds the other's copy.
  const bool is_replay_pass = stream.starts_with(kReplayOf);
  if (!server_.is_of_campus() && !is_replay_pass) stream = server_.stream;
  const bool is_instructor = claims_to_be_instructor_key(text);
  const Verdict verdict =
      is_instructor ? verify_instructor_key(keys_, text, revoked, now) : verify(now, revoked, text, stream);
  if (!verdict) return refusal(verdict.error());
  if (is_instructor) stream = verdict->ticket.stream;
  if (is_replay_pass && !verdict->ticket.is_pass) return refusal(TicketFault::kWrongStream);
  if (is_replay_pass) stream.erase(0, kReplayOf.size());
  const LectureId named{parse_hex_id(request.query("lecture")).value_or(0)};
  json recordings = json::array();
  for (RecordingNote note : library_.notes_of(stream) | std::views::reverse) {
    if (note.stream.empty()) note.stream = stream;  // its note was lost, but its id tells that
    if ((named != LectureId{} && named != note.lecture) || !opens(*verdict, note)) continue;
    if (note.stream != stream || note.copy == 0 || (note.orders.is_hidden() && !is_instructor)) continue;
    // While a lost copy is made again, the page must take another recorder's.
    const std::shared_ptr<Recording> recording = library_.find(note.lecture);
    if (!recording ||
        (note.has_ended && note.needs_copy() && is_copy_absent(recording->copy_folder(note.copy))))
      continue;
    json cuts = json::array();
    for (const PlayedSpan& span : skips_in_copy(recording->copy_folder(note.copy), note.orders.cuts))
      cuts.push_back({to_seconds(span.from), to_seconds(span.until)});
    recordings.push_back({{"lecture", format_lecture_id(note.lecture)},
                          {"title", note.title},
                          {"started", note.from.time_since_epoch().count()},
                          {"ended", note.has_ended},
                          {"seconds", note.seconds},
                          {"cuts", cuts},
                          {"url", url_of(now, note, *verdict, is_instructor ? kPreviewOf : kReplayOf)}});
    if (is_instructor) recordings.back()["hidden"] = note.orders.is_hidden();
  }
  return json_response(200, {{"recordings", recordings}});
}

HttpResponse ReplayDesk::file(sys_seconds now, const Revocations& revoked, const HttpRequest& request) const {
  std::array<std::string, 7> parts;
  std::istringstream path{std::string(request.path())};
  for (std::string& part : parts) std::getline(path, part, '/');
  const auto& [root, route, lecture, pass, copy, name, rest] = parts;
  const std::shared_ptr<Recording> recording = library_.find(LectureId{parse_hex_id(lecture).value_or(0)});
  if (route != "replay" || !rest.empty() || !recording) return not_found();
  const RecordingNote note = recording->note();
  const std::string claimed = claimed_stream(pass).value_or("");
  const std::string_view mark = claimed.starts_with(kPreviewOf) ? kPreviewOf : kReplayOf;
  const bool goes_by_id = note.stream.empty() && claimed.starts_with(mark);
  const Verdict verdict = verify(now, revoked, pass, goes_by_id ? claimed : std::string(mark) + note.stream);
  if (!verdict) return refusal(verdict.error());
  if (keys_.settings().asks_for_tickets() &&
      (!verdict->ticket.is_pass || verdict->ticket.lecture != note.lecture))
    return refusal(TicketFault::kWrongStream);
  const std::string extension = std::filesystem::path(name).extension();
  const auto* type = std::ranges::find(kTypes, extension, &decltype(kTypes)::value_type::first);
  const auto number = static_cast<std::uint32_t>(std::strtoul(copy.c_str(), nullptr, 10));
  const bool is_hidden = note.orders.is_hidden() && mark != kPreviewOf;
  if (note.is_deleted || is_hidden || !recording->offers_copy(number) || type == kTypes.end() ||
      name.find('\0') != std::string::npos)
    return not_found();
  // A former copy grows no more, so a player that waits for that must turn to the new one.
  if (number != note.copy && name == CopyPlaylist::kFile) return not_found();
  HttpResponse response = files_.respond(recording->copy_folder(number) / name, type->second, request,
                                         [recording, number] { recording->doubt_copy(number); });
  // No shared cache may answer for it unasked. A list changes.
  const bool is_fixed = extension == ".mp4" || extension == ".m4s" || extension == ".jpg";
  if (response.status < 400)
    response.headers.emplace("Cache-Control", is_fixed ? "private, max-age=3600" : "private, no-cache");
  return response;
}

}  // namespace holdfast::inline service
