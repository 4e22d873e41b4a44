#include "service/control_server/new_inputs.h"

#include <nlohmann/json.hpp>

#include "core/wire/lecture_id.h"
#include "service/control_server/routes.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// The last report of a dead host stays.
bool is_unseated(const CampusView& view, const EncoderReport& old) {
  const auto has_its_slot = [&](const EncoderReport& each) {
    return each.lecture == old.lecture && each.slot == old.slot && each.generation > old.generation &&
           each.holds_slot;
  };
  return std::ranges::any_of(view.hosts, [&](const auto& host) {
    return std::ranges::any_of(host.second.report.encoders, has_its_slot);
  });
}

// Empty if nobody does.
std::string who_lacks_the_input(const CampusView& view, const BookedLecture& booking) {
  const auto open = view.bulletin->lectures.find(booking.id);
  if (open == view.bulletin->lectures.end()) return "";
  if (open->second.booking.input != booking.input) return "the pool";
  for (const auto& [id, host] : view.hosts) {
    for (const EncoderReport& each : host.report.encoders) {
      const bool is_behind = each.revision != 0 && each.revision < open->second.input_changed_at;
      if (each.lecture == booking.id && is_behind && !is_unseated(view, each)) return format_host_id(id);
    }
  }
  return "";
}

HttpResponse await_inputs(const Board& board, const std::vector<BookedLecture>& bookings,
                          const HttpResponse& stored, Instant deadline) {
  const CampusView view = board.view();
  for (const BookedLecture& booking : bookings) {
    const std::string host = who_lacks_the_input(view, booking);
    if (host.empty()) continue;
    if (monotonic_now() < deadline)
      return {.later = [=, &board] { return await_inputs(board, bookings, stored, deadline); }};
    return plain(504,
                 "that is stored, but " + host + " has not taken the input of " + booking.stream +
                     ", and its encoder may go on with the old one; remove the lecture and add it again");
  }
  return stored;
}

}  // namespace

HttpResponse confirm_inputs(const Board& board, Catalogue& catalogue, const HttpRequest& request,
                            HttpResponse stored, Instant deadline) try {
  const bool is_timetable = request.path() == "/timetable";
  if (request.method != "POST" || stored.status != 200 || !(is_timetable || request.path() == "/lectures"))
    return stored;
  const sys_seconds now = board.view().now;
  if (is_timetable) return await_inputs(board, catalogue.during(now, now + 1h), stored, deadline);
  const auto id = parse_hex_id(nlohmann::json::parse(stored.body).value("lecture", ""));
  const std::optional<BookedLecture> booking = catalogue.find(LectureId{id.value_or(0)});
  return booking ? await_inputs(board, {*booking}, stored, deadline) : stored;
} catch (const std::runtime_error& error) {
  return plain(503, error.what());
}

}  // namespace holdfast::inline service
