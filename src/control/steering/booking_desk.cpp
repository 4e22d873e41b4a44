#include "control/steering/booking_desk.h"

#include <fmt/format.h>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {

using enum BookedLecture::State;

BookingDesk::BookingDesk(sys_seconds now, const HeardHosts& hosts, std::span<const BookedLecture> known,
                         std::span<const std::string> streams)
    : now_(now), room_(hosts, known) {
  for (const std::string& stream : streams) courses_[first_lecture_of(stream)].name = stream;
  for (const BookedLecture& booking : known) {
    courses_[first_of_its_stream(booking.id)].by_start.emplace(booking.from, booking);
    ids_.insert(booking.id);
  }
}

std::string BookingDesk::fit_into(const Course& course, BookedLecture& booking) const {
  const auto starting = [&](sys_seconds from, sys_seconds until) {
    return std::ranges::subrange(course.by_start.lower_bound(from), course.by_start.lower_bound(until));
  };
  const auto in_the_way = [](const BookedLecture& other, std::string_view why) {
    return fmt::format("{} has lecture {} from {} until {}{}", other.stream, format_lecture_id(other.id),
                       format_time(other.from), format_time(other.until), why);
  };
  if (booking.until <= now_) return "that time has passed";
  for (const auto& [from, other] : starting(booking.from - kLongestLecture, booking.until)) {
    if (other.id != booking.id && !other.is_over(std::max(booking.from, now_))) return in_the_way(other, "");
  }
  if (booking.id != LectureId{}) return "";
  // A stream's ids rise in the order in which its lectures open.
  booking.id = lecture_id_at(booking.stream, std::max(booking.from, now_));
  for (const auto& [from, other] : starting(now_ - kLongestLecture - 1h, now_ + kChangeOfLectures + 1min)) {
    if (!other.is_over(now_) && from > booking.from) return in_the_way(other, ", which has opened already");
    booking.id = std::max(booking.id, next_lecture(other.id));
  }
  while (ids_.contains(booking.id)) booking.id = next_lecture(booking.id);
  return "";
}

BookingOutcome BookingDesk::book(BookedLecture booking, const OmittedFields& omitted) {
  Course& course = courses_[first_lecture_of(booking.stream)];
  if (!course.name.empty() && course.name != booking.stream)
    return {booking, "that stream's name has the same hash as " + course.name + "; choose another"};
  const auto [first, last] = course.by_start.equal_range(booking.from);
  const auto same = std::find_if(first, last, [](const auto& each) { return each.second.state != kRemoved; });
  const bool is_new = same == last;
  booking.id = is_new ? LectureId{} : same->second.id;
  if (!is_new) {
    booking.state = same->second.state;
    keep_omitted(omitted, same->second, booking);
    if (booking == same->second) return {booking};
    if (same->second.is_over(now_)) return {booking, "the lecture of that start has ended"};
    room_.remove(same->second);
  }
  std::string refusal = fit_into(course, booking);
  if (refusal.empty()) refusal = room_.refusal(now_, booking);
  if (!refusal.empty()) {
    if (!is_new) room_.add(same->second);
    return {booking, refusal};
  }
  if (!is_new) course.by_start.erase(same);
  course.name = booking.stream;
  course.by_start.emplace(booking.from, booking);
  ids_.insert(booking.id);
  room_.add(booking);
  return {booking, "", true};
}

}  // namespace holdfast::inline control
