#include "service/console/calendars.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "control/timetable/timetable_file.h"
#include "service/console/bookings.h"
#include "service/console/control_client.h"
#include "service/fetch/feed_fetch.h"
#include "service/settings/calendar_feed.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

std::string remark_on(const json& event) {
  const int others = event.value("lectures", 1) - 1;
  return fmt::format("line {}: {}{}", event.value("line", 0), event.value("reason", ""),
                     others == 0 ? "" : fmt::format(" (and {} more of its dates)", others));
}

}  // namespace

bool add_calendar(const Sources& sources, const std::string& place,
                  const std::map<std::string, std::string>& fields, std::ostream& out, std::ostream& errors) {
  if (sources.flags.contains("fleet.stream"))
    throw std::invalid_argument("--calendar excludes --stream, since each event names its course");
  ControlClient control(load_settings(sources));
  const CalendarFeed feed(place);
  const bool is_feed = feed.is_on_the_web();
  // A feed's address is often its password.
  const std::string name = is_feed ? "the feed" : place;
  const std::string text = is_feed ? fetch_feed(feed.url) : read_timetable_file(place);
  if (text.size() > kMaxTimetableBytes) throw std::invalid_argument(name + ": is larger than 8 MiB");
  std::string path = "/timetable?format=ics&feed=" + percent_encoded(is_feed ? feed.url : "");
  for (const auto& [field, value] : fields) path += fmt::format("&{}={}", field, percent_encoded(value));
  if (is_feed) path += '&' + feed.query;
  const json answer = control.post(path, text);
  int refused = 0;
  for (const json& event : answer.at("refused")) {
    errors << fmt::format("holdfast: {}: {}\n", name, remark_on(event));
    refused += event.value("lectures", 1);
  }
  for (const json& event : answer.at("overruled")) out << "In " << remark_on(event) << ".\n";
  for (const json& lecture : answer.at("kept")) {
    out << fmt::format(
        "The calendar no longer has {} at {}, which stays as ordered; `lecture remove {}` removes it.\n",
        lecture.value("stream", ""), lecture.value("from", ""), lecture.value("lecture", ""));
  }
  if (answer.at("all_day") != 0)
    out << "Events of a whole day were passed over: " << answer.at("all_day") << ".\n";
  if (answer.contains("horizon"))
    out << "Repeats are booked until " << answer.value("horizon", "") << ". Read it again for later ones.\n";
  print_guarantees(answer, out);
  out << fmt::format("{} booked, {} unchanged, {} removed, {} refused\n", answer.value("booked", 0),
                     answer.value("unchanged", 0), answer.value("removed", 0), refused);
  return refused == 0;
}

}  // namespace holdfast::inline service
