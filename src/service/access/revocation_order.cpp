#include "service/access/revocation_order.h"

#include <algorithm>
#include <stdexcept>

#include "control/timetable/booking.h"
#include "core/wire/lecture_id.h"
#include "service/access/ticket.h"

namespace holdfast::inline service {
namespace {

void require(bool holds, const std::string& cause) {
  if (!holds) throw std::invalid_argument(cause);
}

bool has_control_character(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char letter) { return letter < ' '; });
}

std::size_t count_tickets(std::string_view text) {
  // So do the claims of a JWT begin.
  constexpr std::string_view kMark = ".eyJ";
  std::size_t count = 0;
  for (std::size_t at = text.find(kMark); at != std::string_view::npos; at = text.find(kMark, at + 1))
    ++count;
  return count;
}

NamedRevocation revocation_of_link(std::string_view link) {
  require(count_tickets(link) <= 1, "give each link by itself, and not several in one text");
  const std::optional<Ticket> ticket = claimed_ticket(ticket_in(link));
  if (!ticket) throw std::invalid_argument("a link is damaged or cut short; copy it again, whole");
  const auto shown = [](const std::string& claim) { return has_control_character(claim) ? "" : claim; };
  return {{ticket->link}, "link", shown(ticket->holder), shown(ticket->stream)};
}

}  // namespace

std::vector<NamedRevocation> revocations_of(const RevocationOrder& order) {
  const std::size_t count = order.students.size() + order.links.size() + order.ids.size();
  require(count > 0 && count <= kMostRevokedAtOnce, "give 1 to 10,000 students, links or ids");
  if (!order.stream.empty()) {
    require(count == order.students.size(), "a stream goes only with students");
    require_stream_name(order.stream);
  }
  std::vector<NamedRevocation> all;
  for (const std::string& holder : require_student_ids(order.students)) {
    const std::string student = student_named_by(holder);
    // Relays and revocations of 0.6.0 go by the very bytes.
    if (holder != student)
      all.push_back({{student_id(holder, order.stream)}, "student", holder, order.stream});
    all.push_back({{student_id(student, order.stream)}, "student", student, order.stream});
  }
  std::ranges::transform(order.links, std::back_inserter(all), revocation_of_link);
  for (const std::string& id : order.ids) {
    require(parse_hex_id(id).has_value(),
            "an id has 16 hexadecimal digits, as `holdfast revoke --list` shows it");
    all.push_back({{RevocationId{parse_hex_id(id).value_or(0)}}});
  }
  for (NamedRevocation& each : all) each.word.is_undone = order.undoes;
  return all;
}

std::string format_revocation_id(RevocationId id) {
  return format_lecture_id(LectureId{raw(id)});
}

}  // namespace holdfast::inline service
