#include "service/control_server/instructor_gate.h"

#include <nlohmann/json.hpp>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/instructor_call.h"
#include "service/access/instructor_key.h"
#include "service/access/revocation_order.h"
#include "service/access/secrets.h"
#include "service/control_server/descriptions.h"
#include "service/control_server/lent_secret.h"
#include "service/control_server/requests.h"
#include "service/control_server/routes.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;

// A presenter's link does not expire with the key that it was given for.
constexpr std::size_t kLecturesOffered = 2;
constexpr std::chrono::days kListedEachWay{400};
constexpr std::size_t kMostListed = 5000;
// Less than a relay waits for an order, so none is stored after its page has been told that it failed.
constexpr const char* kOrdersPatienceSeconds = "20";
constexpr int kAskAnotherHost = 502;

// The relays and ingest hosts of 0.6.0, which name no machine, know only a lecture's own key.
bool takes_instructors_keys(const Bulletin& bulletin) {
  return std::ranges::none_of(bulletin.hosts, [](const auto& each) {
    return (each.first.kind == HostKind::kRelay || each.first.kind == HostKind::kIngest) &&
           each.second.offer.machine.empty();
  });
}

ordered_json contacts_of(const Bulletin& bulletin, HostKind kind) {
  ordered_json contacts = ordered_json::array();
  for (const auto& [id, host] : bulletin.hosts) {
    if (id.kind == kind && (!host.is_retired || kind == HostKind::kRecorder))
      contacts.push_back(host.offer.contact);
  }
  return contacts;
}

// One that was removed after its start may have left a recording. Only a calendar's removals are dated.
bool is_gone(const BookedLecture& booking, sys_seconds now) {
  const auto withdrawal = booking.orders.find(Ordered::kWithdrawal);
  const sys_seconds removed_by = withdrawal == booking.orders.end() ? now : withdrawal->second;
  return booking.state == BookedLecture::State::kRemoved && removed_by < booking.shown_from();
}

HttpResponse describe_course(const ControlSettings& settings, const Ticket& instructor, Catalogue& catalogue,
                             const CampusView& view) try {
  const Bulletin& bulletin = *view.bulletin;
  const std::vector<BookedLecture> bookings = catalogue.list({.stream = instructor.stream,
                                                              .ends_after = view.now - kListedEachWay,
                                                              .starts_before = view.now + kListedEachWay,
                                                              .most = kMostListed,
                                                              .has_removed = true});
  const auto links = presenter_links(settings, bulletin, instructor, bookings, view.now);
  const Descriptions describe(view.now, view);
  ordered_json lectures = ordered_json::array();
  for (const BookedLecture& booking : bookings) {
    if (is_gone(booking, view.now)) continue;
    const auto open = bulletin.lectures.find(booking.id);
    const bool is_open = open != bulletin.lectures.end();
    lectures.push_back({{"lecture", format_lecture_id(booking.id)},
                        {"title", booking.title},
                        {"from", format_time(booking.from)},
                        {"until", format_time(booking.until)},
                        {"room", booking.room},
                        {"state", describe.state_of(booking)},
                        {"record", booking.record},
                        // What the class is told, which follows only once the encoders have the switch.
                        {"lit", is_open ? open->second.is_lit() : booking.record},
                        {"unrecorded", is_open && open->second.is_unrecorded},
                        {"presenter_page", links.contains(booking.id) ? links.at(booking.id) : ""}});
  }
  return api_response({{"stream", instructor.stream},
                       {"takes_attendance", bulletin.takes_attendance},
                       {"relays", contacts_of(bulletin, HostKind::kRelay)},
                       {"recorders", contacts_of(bulletin, HostKind::kRecorder)},
                       {"lectures", lectures}});
} catch (const std::runtime_error& error) {
  return plain(503, error.what());
}

HttpResponse refusal(TicketFault fault) {
  const bool is_students = fault == TicketFault::kWrongStream;
  return plain(401, is_students ? "This link is for watching, and not for an instructor." : explain(fault));
}

HttpResponse without_body(HttpResponse response) {
  if (response.later) return {.later = [later = response.later] { return without_body(later()); }};
  if (response.status < 300) response.body = "{}";
  return response;
}

// The page gets this whole, whatever the status inside.
HttpResponse for_relay(const HttpResponse& response) {
  if (response.later) return {.later = [later = response.later] { return for_relay(later()); }};
  HttpResponse outer = api_response({{"status", response.status}, {"body", response.body}});
  if (outer.body.size() > kMaxInstructorAnswerBytes)
    return for_relay(plain(413, "that is too large for this page; the operator can export it"));
  if (response.status == 503) outer.status = kAskAnotherHost;
  return outer;
}

}  // namespace

InstructorGate::InstructorGate(const ControlSettings& settings, const Board& board, Api api)
    : settings_(settings),
      board_(board),
      keys_({.control_keys = settings.server.control_keys}),
      api_(std::move(api)) {}

HttpResponse InstructorGate::answer(const HttpRequest& request) const {
  return request.query("step") == "greet" ? HttpResponse{.status = 204} : for_relay(pass_on(request));
}

HttpResponse InstructorGate::pass_on(const HttpRequest& request) const try {
  const InstructorCall call = read_instructor_call(request.body);
  const std::shared_ptr<const Bulletin> bulletin = board_.bulletin();
  if (bulletin->revision == 0) return plain(503, "it does not know yet who has been revoked");
  const auto verified = verify_instructor_key(keys_, call.key, bulletin->revocations, board_.time());
  if (!verified) return refusal(verified.error());
  const Ticket& instructor = verified->ticket;
  const bool is_order = request.query("step") == "order";
  HttpRequest inner{.method = is_order ? "POST" : "GET", .is_abandoned = request.is_abandoned};
  if (!is_order && call.target == "/course") {
    inner.target = call.target;
    return api_(inner, std::bind_front(describe_course, std::cref(settings_), instructor));
  }
  const std::optional<OpenRoute> open = route_for_instructor(instructor.stream, is_order, call.target);
  if (!open) return plain(403, "that is not open to an instructor of " + instructor.stream);
  inner.target = open->target;
  if (is_order) {
    inner.body = call.body;
    inner.headers = {{"x-holdfast-timeout", kOrdersPatienceSeconds},
                     {"idempotency-key", call.name.empty() ? "" : "instructor " + call.name}};
    log_event(LogLevel::kInfo, "instructor's order",
              {{"path", std::string(inner.path())}, {"link", format_revocation_id(instructor.link)}});
  }
  const HttpResponse response = api_(inner, nullptr);
  return open->withholds_answer ? without_body(response) : response;
} catch (const std::invalid_argument& error) {
  return plain(400, error.what());
}

std::map<LectureId, std::string> presenter_links(const ControlSettings& settings, const Bulletin& bulletin,
                                                 const Ticket& instructor,
                                                 std::span<const BookedLecture> lectures, sys_seconds now) {
  const auto ids = takes_instructors_keys(bulletin) ? ids_of(instructor) : std::vector<RevocationId>();
  std::map<LectureId, std::string> links;
  for (const BookedLecture& lecture : lectures) {
    if (lecture.is_over(now) || !lecture.input.empty() || links.size() == kLecturesOffered) continue;
    links[lecture.id] = presenter_link(settings.page_url,
                                       presenters_secret_of(settings, bulletin, lecture.id), lecture.id, ids);
  }
  return links;
}

}  // namespace holdfast::inline service
