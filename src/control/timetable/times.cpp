#include "control/timetable/times.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>
#include <stdexcept>

namespace holdfast::inline control {

using namespace std::chrono;

std::optional<sys_seconds> read_time(std::string_view text) {
  std::string whole(text);
  // Databases and JavaScript write a fraction of the second.
  const std::size_t point = whole.find('.');
  if (point != std::string::npos && std::ranges::count(text.substr(0, point), ':') == 2)
    whole.erase(point, whole.find_first_not_of("0123456789", point + 1) - point);
  for (const char* form :
       {"%Y-%m-%dT%H:%M%z", "%Y-%m-%dT%H:%M:%S%z", "%Y-%m-%d %H:%M%z", "%Y-%m-%d %H:%M:%S%z"}) {
    std::tm fields{};
    const char* end = strptime(whole.c_str(), form, &fields);
    const year_month_day day = year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
    if (end == whole.c_str() + whole.size() && day.ok()) {
      return sys_days(day) + hours(fields.tm_hour) + minutes(fields.tm_min) +
             seconds(fields.tm_sec - fields.tm_gmtoff);
    }
  }
  return std::nullopt;
}

sys_seconds parse_time(std::string_view name, std::string_view text) {
  if (const std::optional<sys_seconds> time = read_time(text)) return *time;
  throw std::invalid_argument(
      fmt::format("{}: must be a date and time with its zone, such as 2027-02-01T09:00+01:00", name));
}

std::string format_time(sys_seconds time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(time.time_since_epoch().count()));
}

}  // namespace holdfast::inline control
