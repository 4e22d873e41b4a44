#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"

// What a timetable's file and a calendar do alike. The caller holds a transaction.
namespace holdfast::inline service {

// A lecture that cannot have its new room yet leaves the old one, where another class will be. That also
// lets two swap.
std::vector<BookingOutcome> book_from_file(Catalogue& catalogue, const CampusView& view,
                                           std::span<const BookedLecture> wanted,
                                           const OmittedFields& omitted);

// An ordered room stays, and so does that of a lecture that has begun.
void leave_rooms(Catalogue& catalogue, const CampusView& view, std::span<const BookedLecture> bookings);

// It gets a new id, and its orders.
std::optional<BookedLecture> book_again_with_no_room(Catalogue& catalogue, const CampusView& view,
                                                     const BookedLecture& withdrawn);

std::vector<CountedTopic> drafts_of(Catalogue& catalogue, LectureId lecture);

// Gives `next` the orders and draft polls of the booking that it replaces. An end counts only if the start is
// the same.
void carry_orders(Catalogue& catalogue, const CampusView& view, const BookedLecture& replaced,
                  BookedLecture next);

}  // namespace holdfast::inline service
