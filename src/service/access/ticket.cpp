#include "service/access/ticket.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/wire/lecture_id.h"
#include "service/access/jwt.h"
#include "service/access/secrets.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;
using std::chrono::sys_seconds;
using namespace std::chrono_literals;

constexpr std::chrono::seconds kClockLeeway{30};

struct FaultText {
  const char* name;
  const char* sentence;
};

constexpr std::array<FaultText, kTicketFaultCount> kFaultTexts{{
    {"none", "You may watch."},
    {"missing", "This lecture needs a ticket. Open it from your course link."},
    {"malformed",
     "This link is damaged or cut short. Please copy the link again, whole and with nothing after it."},
    {"forged", "This link is not signed by a key that this lecture accepts. Ask for a new one."},
    {"expired", "This link has expired. Ask for a new one."},
    {"not_yet_valid", "This link does not work yet. Come back when the lecture starts."},
    {"wrong_stream", "This link is for another lecture."},
    {"wrong_audience", "This link was issued for another service."},
    {"too_many_connections", "This ticket is open on too many devices. Close one, and try again."},
    {"ended", "The lecture has ended."},
    {"revoked", "This link has been withdrawn. Ask whoever runs the course."},
}};

const std::string* find_signer(const Jwt& jwt, const std::vector<std::string>& keys) {
  const auto signer =
      std::ranges::find_if(keys, [&](const std::string& key) { return jwt.is_signed_by_secret(key); });
  return signer == keys.end() ? nullptr : &*signer;
}

// The standard wants text, but some platforms give a user's number.
std::string holder_of(const json& claims) {
  const json subject = claims.value("sub", json(""));
  return subject.is_number() ? subject.dump() : subject.get<std::string>();
}

sys_seconds to_time(const json& seconds) {
  constexpr double kYear9999 = 253'402'300'799;
  return sys_seconds{std::chrono::seconds{std::llround(std::clamp(seconds.get<double>(), 0.0, kYear9999))}};
}

// None unless it is an id, since a platform may have a claim of its own by that name.
LectureId lecture_in(const json& claims, const char* name) {
  const json named = claims.value(name, json());
  return LectureId{parse_hex_id(named.is_string() ? named.get<std::string>() : "").value_or(0)};
}

// Those that mean nothing in a platform's token.
void read_own_claims(const json& claims, bool is_of_control, Ticket& ticket) {
  ticket.is_of_instructor = claims.contains("teaches");
  ticket.made_at = to_time(claims.value("made", json(0)));
  ticket.link_ends = to_time(claims.value("ends", json(0)));
  if (ticket.is_pass || ticket.lecture == LectureId{})
    ticket.given_at = to_time(claims.value("iat", json(0)));
  if (ticket.is_pass || is_of_control) return;
  // 0.6.0 dated neither links nor counts. So its link is older than a dated count, unless the hall was
  // upgraded before its first lecture.
  if (number_of(ticket.lecture) > 1 && ticket.made_at == sys_seconds{}) ticket.made_at = sys_seconds(1s);
  if (ticket.lecture != LectureId{}) return;
  ticket.link_ends = ticket.expires;
  if (ticket.starts == sys_seconds{}) ticket.made_at = ticket.given_at;
}

bool is_for_this_fleet(const json& claims, const AccessSettings& settings) {
  const json audience = claims.value("aud", json::array());
  return !audience.is_object() && std::ranges::count(audience, json(settings.platform_audience)) > 0 &&
         (settings.platform_issuer.empty() || claims.value("iss", "") == settings.platform_issuer);
}

json claims_of(const Ticket& ticket) {
  json claims{{"stream", ticket.stream}, {"exp", ticket.expires.time_since_epoch().count()}};
  if (!ticket.holder.empty()) claims["sub"] = ticket.holder;
  if (ticket.starts != sys_seconds{}) claims["nbf"] = ticket.starts.time_since_epoch().count();
  if (ticket.is_pass) claims["pass"] = true;
  if (ticket.is_early_pass()) claims["early"] = true;
  if (ticket.lecture != LectureId{}) claims["lecture"] = format_lecture_id(ticket.lecture);
  if (ticket.given_at != sys_seconds{}) claims["iat"] = ticket.given_at.time_since_epoch().count();
  if (ticket.made_at != sys_seconds{}) claims["made"] = ticket.made_at.time_since_epoch().count();
  if (ticket.link_ends != sys_seconds{}) claims["ends"] = ticket.link_ends.time_since_epoch().count();
  if (ticket.follows != LectureId{}) claims["follows"] = format_lecture_id(ticket.follows);
  if (ticket.is_of_instructor) claims["teaches"] = true;
  if (ticket.serial != 0) claims["jti"] = std::to_string(ticket.serial);
  if (ticket.is_pass) claims["link"] = format_lecture_id(LectureId{raw(ticket.link)});
  return claims;
}

Ticket ticket_of(const Jwt& jwt, std::string_view usual_stream, bool may_be_pass) {
  const json& claims = jwt.claims();
  const bool is_pass = may_be_pass && claims.value("pass", json()) == true;
  const auto link = parse_hex_id(is_pass ? claims.value("link", "") : "");
  return {.stream = claims.value("stream", std::string(usual_stream)),
          .holder = holder_of(claims),
          .starts = to_time(claims.value("nbf", json(0))),
          .expires = to_time(claims.at("exp")),
          .is_pass = is_pass,
          .link = RevocationId{link ? *link : fingerprint("link", jwt.signed_text())}};
}

}  // namespace

const char* name(TicketFault fault) {
  return kFaultTexts.at(static_cast<std::size_t>(fault)).name;
}

const char* explain(TicketFault fault) {
  return kFaultTexts.at(static_cast<std::size_t>(fault)).sentence;
}

int http_status(TicketFault fault) {
  switch (fault) {
    case TicketFault::kNone:
      return 200;
    case TicketFault::kMissing:
      return 401;
    case TicketFault::kTooManyConnections:
      return 429;
    case TicketFault::kEnded:
      return 410;
    default:
      return 403;
  }
}

bool CurrentLecture::is_awaited_by(LectureId told, sys_seconds came_at) const {
  return are_of_one_stream(told, id) && told < id && came_at > last_end;
}

TicketFault fault_at_lecture(const Ticket& ticket, const CurrentLecture& lecture, sys_seconds from,
                             sys_seconds until) {
  if (ticket.lecture != LectureId{} && lecture.id != LectureId{} && ticket.lecture != lecture.id &&
      !lecture.is_awaited_by(ticket.lecture, ticket.given_at)) {
    if (!are_of_one_stream(ticket.lecture, lecture.id)) return TicketFault::kWrongStream;
    return ticket.lecture < lecture.id ? TicketFault::kEnded : TicketFault::kNotYetValid;
  }
  // A count that begins in the future is that of a wrong clock.
  if (!ticket.is_pass && ticket.lecture != LectureId{} && ticket.made_at != sys_seconds{} &&
      ticket.made_at + kClockLeeway < lecture.counted_since && lecture.counted_since <= until)
    return TicketFault::kEnded;
  if (from > ticket.expires || std::min(until, lecture.began) > ticket.latest_start(lecture))
    return TicketFault::kExpired;
  return until < ticket.starts ? TicketFault::kNotYetValid : TicketFault::kNone;
}

std::string sign_ticket(const Ticket& ticket, std::string_view signing_key) {
  return Jwt::sign(claims_of(ticket), signing_key);
}

std::string sign_ticket(const Ticket& ticket, const ControlKey& key) {
  return Jwt::sign(claims_of(ticket), key);
}

std::optional<std::string> claimed_stream(std::string_view text) {
  const std::optional<Jwt> jwt = text.size() > kMaxTicketBytes ? std::nullopt : Jwt::parse(text);
  if (!jwt) return std::nullopt;
  const auto claim = jwt->claims().find("stream");
  return claim != jwt->claims().end() && claim->is_string() ? claim->get<std::string>() : "";
}

std::optional<LectureId> claimed_to_follow(std::string_view text) {
  const std::optional<Jwt> jwt = text.size() > kMaxTicketBytes ? std::nullopt : Jwt::parse(text);
  if (!jwt || !jwt->claims().contains("early") || jwt->claims().contains("aud")) return std::nullopt;
  return lecture_in(jwt->claims(), "follows");
}

RevocationId student_id(const std::string& holder, std::string_view stream) {
  return RevocationId{fingerprint("student of " + std::string(stream), holder)};
}

std::vector<RevocationId> ids_of(const Ticket& ticket) {
  if (ticket.holder.empty()) return {ticket.link};
  const std::string student = student_named_by(ticket.holder);
  std::vector ids{ticket.link, student_id(student), student_id(student, ticket.stream)};
  // 0.6.0 revoked an id just as it was given.
  if (student != ticket.holder)
    ids.insert(ids.end(), {student_id(ticket.holder), student_id(ticket.holder, ticket.stream)});
  return ids;
}

bool is_revoked(const Ticket& ticket, const Revocations& revocations) {
  return !revocations.words().empty() &&
         std::ranges::any_of(ids_of(ticket), [&](RevocationId id) { return revocations.shuts_out(id); });
}

std::optional<Ticket> claimed_ticket(std::string_view text) try {
  const std::optional<Jwt> jwt = text.size() > kMaxTicketBytes ? std::nullopt : Jwt::parse(text);
  if (!jwt || !jwt->looks_whole()) return std::nullopt;
  // Only a platform's tokens have an audience.
  return ticket_of(*jwt, "", !jwt->claims().contains("aud"));
} catch (const json::exception&) {
  return std::nullopt;
}

std::string_view ticket_in(std::string_view link) {
  for (const std::string_view mark : {"ticket=", "ticket%3D", "ticket%3d"}) {
    if (const std::size_t at = link.find(mark); at != std::string_view::npos)
      link.remove_prefix(at + mark.size());
  }
  return link.substr(0, link.find_first_of("& \r\n"));
}

Keyring::Keyring(AccessSettings settings, const std::string& fleet_secret) : settings_(std::move(settings)) {
  // Only a fleet on loopback lacks the one secret that no rotation of ticket keys touches.
  const auto derive_from = [this](const std::vector<std::string>& secrets) {
    // A pass is for the course that its token named.
    const std::string course = json::array({settings_.platform_issuer, settings_.platform_audience}).dump();
    for (const std::string& secret : secrets)
      platform_pass_keys_.push_back(platform_pass_key(secret + course));
  };
  if (fleet_secret.empty()) {
    derive_from(settings_.platform_secrets);
    derive_from(settings_.signing_keys);
  } else {
    derive_from({fleet_secret});
  }
  for (const std::string& key : settings_.control_keys)
    control_pass_keys_.push_back(platform_pass_key(fleet_secret + key));
  for (const std::string& file : settings_.platform_public_keys) {
    std::ranges::move(read_public_keys(file), std::back_inserter(public_keys_));
  }
}

tl::expected<VerifiedTicket, TicketFault> Keyring::verify(std::string_view text, std::string_view stream,
                                                          CurrentLecture lecture, sys_seconds now) const try {
  if (text.empty()) return tl::unexpected(TicketFault::kMissing);
  if (text.size() > kMaxTicketBytes) return tl::unexpected(TicketFault::kMalformed);
  const std::optional<Jwt> jwt = Jwt::parse(text);
  if (!jwt) return tl::unexpected(TicketFault::kMalformed);

  const std::string* own_key = find_signer(*jwt, settings_.signing_keys);
  // Every relay has the keys of passes, so they sign nothing else.
  if (own_key == nullptr && jwt->claims().contains("pass") && jwt->claims()["pass"] == true) {
    own_key = find_signer(*jwt, platform_pass_keys_);
    if (own_key == nullptr) own_key = find_signer(*jwt, control_pass_keys_);
  }
  bool is_of_control = false;
  for (std::size_t at = 0; own_key == nullptr && at < control_pass_keys_.size(); ++at) {
    is_of_control = jwt->is_signed_by_control(settings_.control_keys[at]);
    if (is_of_control) own_key = &control_pass_keys_[at];
  }
  if (own_key == nullptr && find_signer(*jwt, settings_.platform_secrets) == nullptr &&
      !jwt->is_signed_by_one_of(public_keys_)) {
    return tl::unexpected(jwt->looks_whole() ? TicketFault::kForged : TicketFault::kMalformed);
  }

  const json& claims = jwt->claims();
  if (own_key == nullptr && !is_for_this_fleet(claims, settings_)) {
    return tl::unexpected(TicketFault::kWrongAudience);
  }
  // A platform's audience names the fleet, so its tokens may leave the stream out.
  Ticket ticket = ticket_of(*jwt, own_key == nullptr ? stream : "", own_key != nullptr);
  if (ticket.stream != stream) return tl::unexpected(TicketFault::kWrongStream);
  // A pass of a release that knew no lectures is for the one that the fleet had then.
  if (ticket.is_pass && !claims.contains("early")) ticket.lecture = first_lecture_of(stream);
  if (const LectureId named = lecture_in(claims, "lecture"); named != LectureId{}) ticket.lecture = named;
  if (own_key != nullptr) read_own_claims(claims, is_of_control, ticket);
  if (own_key == nullptr && ticket.lecture != LectureId{} && claims.value("iat", json()).is_number())
    ticket.made_at = to_time(claims["iat"]);
  // Nobody is let in who could not be shut out.
  const std::string student = student_named_by(ticket.holder);
  if (student.empty() != ticket.holder.empty() || student.size() > kMaxHolderBytes)
    return tl::unexpected(TicketFault::kMalformed);
  // Just before a hall's link begins, another class may be on, and a pass would keep all of its lecture.
  const bool goes_by_hours = ticket.link_ends != sys_seconds{};
  const TicketFault fault =
      fault_at_lecture(ticket, lecture, now - kClockLeeway, now + (goes_by_hours ? 0s : kClockLeeway));
  if (fault != TicketFault::kNone) return tl::unexpected(fault);
  return VerifiedTicket{std::move(ticket), own_key != nullptr ? *own_key : platform_pass_keys_.at(0),
                        is_of_control, own_key == nullptr};
} catch (const json::exception&) {
  return tl::unexpected(TicketFault::kMalformed);
}

}  // namespace holdfast::inline service
