#pragma once

#include <set>

#include "control/steering/room.h"

namespace holdfast::inline control {

struct BookingOutcome {
  BookedLecture booking;  // with its id, unless it is refused
  std::string refusal;
  bool is_change = false;  // of the timetable
  // It is past, and its stream was unknown, as after a restore. Its recordings may yet need links.
  bool is_of_a_past_course = false;
  std::string overruled;  // what of a file's row has given way to an order
};

// Why the two cannot both have their rooms from `now` on. Empty if they can.
std::string clash_of_rooms(sys_seconds now, const BookedLecture& booking, const BookedLecture& other);

// Decides on new bookings, one after another. It does no I/O.
class BookingDesk {
 public:
  // `known` has every booking, removed or not, from now until the end of the last new one, and at least for
  // the next hour. `streams` has every name that was ever booked. It keeps `hosts` and `bulletin` by
  // reference.
  BookingDesk(sys_seconds now, const HeardHosts& hosts, const Bulletin& bulletin,
              std::span<const BookedLecture> known, std::span<const std::string> streams,
              CampusRooms rooms = {});

  // If its stream has a booking with that very start, that one is changed and keeps its id and the omitted
  // fields. So a timetable can be read again, and a lecture that overruns can be made longer. A file changes
  // nothing that an order has set, and brings back no lecture that was removed.
  BookingOutcome book(BookedLecture booking, const OmittedFields& omitted = {}, Asker asker = Asker::kOrder);
  // With those that the bookings have brought into service.
  [[nodiscard]] const CampusRooms& rooms() const { return rooms_; }

 private:
  struct Course {
    std::string name;
    std::multimap<sys_seconds, BookedLecture> by_start;
  };

  // Why its stream cannot have it. It gives a new one its id.
  [[nodiscard]] std::string fit_into(const Course& course, BookedLecture& booking) const;
  [[nodiscard]] std::string give_id(const Course& course, BookedLecture& booking) const;
  [[nodiscard]] std::string refusal_of_room(const BookedLecture& booking) const;
  void take_room(const BookedLecture& booking);
  // Why the change would not take effect.
  [[nodiscard]] std::string refusal_of_change(const BookedLecture& old, const BookedLecture& changed) const;

  sys_seconds now_;
  const HeardHosts& hosts_;
  const Bulletin& bulletin_;
  Room room_;
  std::map<LectureId, Course> courses_;  // by their first lectures
  std::set<LectureId> ids_;
  CampusRooms rooms_;
  std::map<RoomId, std::map<std::pair<sys_seconds, LectureId>, BookedLecture>> in_rooms_;  // by their starts
};

}  // namespace holdfast::inline control
