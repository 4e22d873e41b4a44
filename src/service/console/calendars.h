#pragma once

#include <map>
#include <ostream>

#include "service/config/load.h"

namespace holdfast::inline service {

// Brings the timetable into line with an iCalendar file or feed. `fields` are for all its lectures, and may
// have a `zone`. False if any of it was refused.
bool add_calendar(const Sources& sources, const std::string& place,
                  const std::map<std::string, std::string>& fields, std::ostream& out, std::ostream& errors);

}  // namespace holdfast::inline service
