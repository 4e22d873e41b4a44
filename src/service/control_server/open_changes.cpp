#include "service/control_server/open_changes.h"

#include <nlohmann/json.hpp>

#include "control/steering/record_switches.h"
#include "core/wire/lecture_id.h"
#include "service/control_server/room_routes.h"
#include "service/control_server/routes.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// The host of an encoder of the lecture that follows an older plan. Empty if there is none.
std::string who_lacks(const CampusView& view, LectureId lecture, std::uint64_t revision) {
  for (const auto& [id, host] : view.hosts) {
    for (const EncoderReport& each : host.report.encoders) {
      const bool is_behind = each.revision != 0 && each.revision < revision;
      if (each.lecture == lecture && is_behind && !is_unseated(view.hosts, each)) return format_host_id(id);
    }
  }
  return "";
}

// Empty if nobody does.
std::string who_lacks_the_input(const CampusView& view, const BookedLecture& booking) {
  const auto open = view.bulletin->lectures.find(booking.id);
  if (open == view.bulletin->lectures.end()) return "";
  if (open->second.booking.input != booking.input) return "the pool";
  return who_lacks(view, booking.id, open->second.input_changed_at);
}

std::string who_lacks_the_switch(const CampusView& view, const BookedLecture& booking) {
  const auto open = view.bulletin->lectures.find(booking.id);
  if (open == view.bulletin->lectures.end()) return "";
  const OpenLecture& lecture = open->second;
  if (lecture.booking.record != booking.record)
    return lecture.booking.changed_at <= booking.changed_at ? "the pool" : "";
  if (lecture.switching_since == 0) return "";
  const std::optional<HostId> agent = control::who_lacks_the_switch(view.hosts, lecture);
  return agent ? format_host_id(*agent) : "the pool";
}

bool lists(const std::vector<LectureId>& lectures, const BookedLecture& booking) {
  return std::ranges::count(lectures, booking.id) > 0;
}

// See EndVote.
bool may_end_too_soon(const CampusView& view, const BookedLecture& booking) {
  const auto open = view.bulletin->lectures.find(booking.id);
  if (open == view.bulletin->lectures.end() || !open->second.is_placed()) return false;
  if (open->second.booking.until < booking.until && open->second.booking.changed_at <= booking.changed_at)
    return true;
  if (open->second.made_longer_at == 0) return false;
  // An encoder shows nothing after the end that it knows.
  if (!who_lacks(view, booking.id, open->second.made_longer_at).empty()) return true;
  bool do_all_go_on = true;
  // Nor does a room's ingest host pass anything on.
  for (const auto& [id, host] : view.hosts) {
    const auto is_its_room = [&](const RoomCall& call) { return booking.is_in(call.room); };
    if (!host.is_lost() && host.report.revision < open->second.made_longer_at &&
        std::ranges::any_of(host.report.room_calls, is_its_room))
      return true;
  }
  for (const auto& [id, host] : view.hosts) {
    if (id.kind != HostKind::kRelay || host.is_retired) continue;
    const bool goes_on =
        host.report.kept >= open->second.made_longer_at && !lists(host.report.run_out, booking);
    if (goes_on && !lists(host.report.voted_out, booking)) return false;
    do_all_go_on = do_all_go_on && goes_on;
  }
  return !do_all_go_on;
}

// Empty if the booking is in force.
std::string doubt_about(const CampusView& view, const BookedLecture& booking) {
  const auto has_ended_it = [&](const auto& host) { return lists(host.second.report.run_out, booking); };
  if (view.bulletin->has_ended(booking.id) && std::ranges::any_of(view.hosts, has_ended_it))
    return "the relays had already ended " + booking.stream;
  if (const std::string host = who_lacks_the_input(view, booking); !host.empty()) {
    return host + " has not taken the input of " + booking.stream +
           ", and its encoder may go on with the old one; remove the lecture and add it again";
  }
  if (const std::string host = who_lacks_the_switch(view, booking); !host.empty()) {
    return host + " has not heard that the recording of " + booking.stream +
           (booking.record ? " is on, so it may begin late"
                           : " is off, so it may still be recorded; bring that host back, or retire it");
  }
  return may_end_too_soon(view, booking) ? "the hosts have not taken the later end of " + booking.stream +
                                               ", so it may end at the former one; repeat the change"
                                         : "";
}

// `revision` is that of the stored bulletin, which may have just opened one of them as it was before.
HttpResponse await_hosts(const Board& board, const std::vector<BookedLecture>& bookings,
                         std::uint64_t revision, const HttpResponse& stored, Instant deadline) {
  const CampusView view = board.view();
  for (const BookedLecture& booking : bookings) {
    const std::string doubt = doubt_about(view, booking);
    const bool is_unseen = view.bulletin->revision < revision && booking.from <= view.now + kChangeOfLectures;
    if ((is_unseen || !doubt.empty()) && monotonic_now() < deadline)
      return {.later = [=, &board] { return await_hosts(board, bookings, revision, stored, deadline); }};
    if (!doubt.empty()) return plain(504, "that is stored, but " + doubt);
  }
  return stored;
}

}  // namespace

HttpResponse confirm_changes(const Board& board, Catalogue& catalogue, const HttpRequest& request,
                             HttpResponse stored, Instant deadline) try {
  if (is_about_rooms(request) && is_change(request) && stored.status == 200)
    return confirm_room(board, catalogue, stored, deadline);
  const bool is_timetable = request.path() == "/timetable";
  const bool is_order = request.path() == "/lectures" || request.path().ends_with("record") ||
                        request.path().ends_with("/extend");
  if (request.method != "POST" || stored.status != 200 || !(is_timetable || is_order)) return stored;
  const sys_seconds now = board.view().now;
  const std::uint64_t revision = catalogue.revisions().bulletin;
  if (is_timetable) return await_hosts(board, catalogue.during(now, now + 1h), revision, stored, deadline);
  const auto id = parse_hex_id(nlohmann::json::parse(stored.body).value("lecture", ""));
  const std::optional<BookedLecture> booking = catalogue.find(LectureId{id.value_or(0)});
  return booking ? await_hosts(board, {*booking}, revision, stored, deadline) : stored;
} catch (const std::runtime_error& error) {
  return plain(503, error.what());
}

}  // namespace holdfast::inline service
