#include "service/control_server/new_inputs.h"

#include <nlohmann/json.hpp>

#include "core/wire/lecture_id.h"
#include "service/control_server/routes.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// Empty if nobody does.
std::string who_lacks_the_input(const CampusView& view, const BookedLecture& booking) {
  const auto open = view.bulletin->lectures.find(booking.id);
  if (open == view.bulletin->lectures.end()) return "";
  if (open->second.booking.input != booking.input) return "the pool";
  for (const auto& [id, host] : view.hosts) {
    // The last report of a dead host stays, though its encoder has been shut out.
    const auto is_in = [&](const std::vector<std::uint32_t>& agents) {
      return std::ranges::count(agents, id.number) > 0;
    };
    if (!is_in(open->second.agents) && !is_in(open->second.former_agents)) continue;
    for (const EncoderReport& each : host.report.encoders) {
      if (each.lecture == booking.id && each.revision != 0 && each.revision < open->second.input_changed_at)
        return format_host_id(id);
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
