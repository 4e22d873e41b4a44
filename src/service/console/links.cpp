#include "service/console/links.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/instructor_key.h"
#include "service/console/control_client.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

using namespace std::chrono;

seconds parse_span(std::string_view text) {
  const std::map<std::string_view, seconds> units{{"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", days(1)}};
  std::uint32_t count = 0;
  const auto unit = units.find({std::from_chars(text.begin(), text.end(), count).ptr, text.end()});
  if (count == 0 || unit == units.end() || count * unit->second > days(3660)) {
    throw std::invalid_argument("--valid: must be a whole number and s, m, h or d, and at most 3660d");
  }
  return count * unit->second;
}

// On a campus only the control service can sign. Unless it is told, a lecture's link lasts as long as the
// lecture.
std::string sign(const Ticket& ticket, const LinkOrder& order, const Settings& settings,
                 std::optional<ControlClient>& control) try {
  if (!control) return sign_ticket(ticket, settings.relay.access.signing_keys.front());
  nlohmann::json fields{{"stream", ticket.stream}, {"for", ticket.holder}, {"from", order.from}};
  if (ticket.lecture != LectureId{}) fields["lecture"] = format_lecture_id(ticket.lecture);
  if (ticket.lecture == LectureId{} || order.is_valid_given) fields["until"] = format_time(ticket.expires);
  if (order.is_for_instructor) fields["role"] = "instructor";
  return control->post("/tickets", fields.dump()).value("ticket", "");
} catch (const nlohmann::json::exception&) {
  throw std::invalid_argument("--for: is not UTF-8 text");
}

}  // namespace

sys_seconds expiry_of(const LinkOrder& order, system_clock::time_point now) {
  return (order.from.empty() ? floor<seconds>(now) : parse_time("--from", order.from)) +
         parse_span(order.valid);
}

std::vector<std::string> make_links(const Settings& settings, const LinkOrder& order,
                                    system_clock::time_point now) {
  const std::vector<std::string>& keys = settings.relay.access.signing_keys;
  std::optional<ControlClient> control;
  if (settings.relay.server.is_of_campus()) control.emplace(settings);
  if (order.is_for_instructor && !control)
    throw std::invalid_argument("--instructor: only a campus has a page for instructors");
  if (keys.empty() && !control)
    throw std::invalid_argument("access.signing_keys is not set; `holdfast init` makes one");
  if (settings.url.empty() && !order.bare) throw std::invalid_argument("fleet.url is not set");
  if (!order.bare && !settings.url.starts_with("https:") &&
      !is_loopback(parse_page_url(settings.url).value())) {
    throw std::invalid_argument("fleet.url must be https://, or the link's ticket would travel in the clear");
  }
  std::vector<std::string> holders = require_student_ids(order.holders);
  // A course link names nobody.
  if (order.holders.empty()) holders.emplace_back();

  Ticket ticket{.stream = settings.relay.server.stream, .lecture = order.lecture};
  if (!order.from.empty()) ticket.starts = parse_time("--from", order.from);
  ticket.expires = expiry_of(order, now);
  // It then opens nothing of an earlier class, and no lecture that gets its number again.
  (order.lecture == LectureId{} ? ticket.given_at : ticket.made_at) = floor<seconds>(now);
  // A fragment is never sent, so the ticket stays out of proxies' logs and Referer headers.
  std::string page = settings.url + (settings.url.ends_with('/') ? "" : "/") + "#ticket=";
  if (order.is_for_instructor) page = instructor_link(settings.url, "");
  if (order.bare) page.clear();
  std::vector<std::string> links;
  for (const std::string& holder : holders) {
    ticket.serial = std::random_device()();
    ticket.holder = holder;
    links.push_back(page + sign(ticket, order, settings, control));
  }
  return links;
}

}  // namespace holdfast::inline service
