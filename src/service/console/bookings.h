#pragma once

#include <ostream>

#include "service/config/load.h"

// The part of `holdfast lecture` that asks the control service. Each throws ServerError if that does not
// answer, or refuses.
namespace holdfast::inline service {

struct BookingOrder {
  std::string from;
  std::string until;
  std::string title;
  bool is_always_on = false;
  std::string file;  // a timetable, in place of all those
};

bool has_control(const Sources& sources);
// A row of a file that is refused is named in `errors`, and the rest are still booked. False if there is one.
bool add_bookings(const Sources& sources, const BookingOrder& order, std::ostream& out, std::ostream& errors);
void list_bookings(const Sources& sources, std::ostream& out);
// `verb` is "end" or "remove". False if no encoder has confirmed that the lecture is not on.
bool close_booking(const Sources& sources, const std::string& verb, const std::string& id, std::ostream& out);

}  // namespace holdfast::inline service
