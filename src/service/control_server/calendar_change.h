#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Whether a POST to /timetable has an iCalendar text, or says that it should.
bool is_of_calendar(const HttpRequest& request);

// Brings the timetable into line with a calendar, within the caller's transaction. It gives the answer, and
// adds to `booked` what it has booked or changed.
using CalendarMaker = std::function<nlohmann::ordered_json(std::vector<BookedLecture>& booked)>;

// Reads that text at once, or throws std::invalid_argument.
CalendarMaker calendar_change(const HttpRequest& request, Catalogue& catalogue, const CampusView& view);

}  // namespace holdfast::inline service
