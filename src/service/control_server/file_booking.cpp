#include "service/control_server/file_booking.h"

namespace holdfast::inline service {
namespace {

BookingOutcome book_one(Catalogue& catalogue, const CampusView& view, const BookedLecture& booking,
                        const OmittedFields& omitted, Asker asker) {
  return catalogue.book(view.now, view.hosts, {&booking, 1}, omitted, asker).front();
}

}  // namespace

std::vector<CountedTopic> drafts_of(Catalogue& catalogue, LectureId lecture) {
  std::vector<CountedTopic> polls = catalogue.forums().polls(lecture);
  std::erase_if(polls, [](const Topic& poll) { return poll.state != Topic::State::kDraft; });
  return polls;
}

void carry_orders(Catalogue& catalogue, const CampusView& view, const BookedLecture& replaced,
                  BookedLecture next) {
  for (const Topic& draft : drafts_of(catalogue, replaced.id))
    catalogue.forums(view.now).add_poll(next.id, draft.text, draft.choices);
  const sys_seconds until = next.until;
  std::vector<std::string> stated{"stream", "from"};
  for (const std::string_view field : keep_ordered(replaced, next)) stated.emplace_back(field);
  // Even if the file says so too, for now.
  if (replaced.orders.contains(Ordered::kRecord)) stated.emplace_back("record");
  if (next.from != replaced.from) next.until = until;
  if (stated.size() == 2) return;
  // The record's order must not fall with another.
  if (!book_one(catalogue, view, next, fields_other_than(stated), Asker::kOrder).refusal.empty() &&
      replaced.orders.contains(Ordered::kRecord))
    book_one(catalogue, view, next, fields_other_than(std::vector<std::string>{"record"}), Asker::kOrder);
}

std::optional<BookedLecture> book_again_with_no_room(Catalogue& catalogue, const CampusView& view,
                                                     const BookedLecture& withdrawn) {
  BookedLecture plain = withdrawn;
  plain.room.clear();
  // An order for a value that it has already would not count as one.
  std::erase_if(plain.orders, [](const auto& order) { return order.first > Ordered::kRecord; });
  const BookingOutcome anew = book_one(catalogue, view, plain, {}, Asker::kFile);
  if (!anew.refusal.empty()) return std::nullopt;
  carry_orders(catalogue, view, withdrawn, anew.booking);
  return anew.booking;
}

void leave_rooms(Catalogue& catalogue, const CampusView& view, std::span<const BookedLecture> bookings) {
  std::vector<BookedLecture> roomless(bookings.begin(), bookings.end());
  for (BookedLecture& each : roomless) each.room.clear();
  const std::vector<BookingOutcome> outcomes =
      catalogue.book(view.now, view.hosts, roomless, {}, Asker::kFile);
  for (std::size_t at = 0; at < outcomes.size(); ++at) {
    if (outcomes[at].refusal.empty() || view.now >= bookings[at].shown_from()) continue;
    // An open lecture keeps its room for good, so it is booked anew.
    catalogue.withdraw(view.now, bookings[at]);
    book_again_with_no_room(catalogue, view, bookings[at]);
  }
}

std::vector<BookingOutcome> book_from_file(Catalogue& catalogue, const CampusView& view,
                                           std::span<const BookedLecture> wanted,
                                           const OmittedFields& omitted) {
  std::vector<BookingOutcome> outcomes = catalogue.book(view.now, view.hosts, wanted, omitted, Asker::kFile);
  if (std::ranges::count(omitted, "room") > 0) return outcomes;
  std::vector<std::size_t> refused;
  std::vector<BookedLecture> again;
  std::vector<BookedLecture> leaving;
  for (std::size_t at = 0; at < outcomes.size(); ++at) {
    if (outcomes[at].refusal.empty()) continue;
    refused.push_back(at);
    again.push_back(wanted[at]);
    const std::optional<BookedLecture> old = catalogue.find(outcomes[at].booking.id);
    if (old && !old->room.empty() && !wanted[at].is_in(room_id(old->room))) leaving.push_back(*old);
  }
  if (leaving.empty()) return outcomes;
  leave_rooms(catalogue, view, leaving);
  const std::vector<BookingOutcome> retried =
      catalogue.book(view.now, view.hosts, again, omitted, Asker::kFile);
  for (std::size_t at = 0; at < refused.size(); ++at) outcomes[refused[at]] = retried[at];
  return outcomes;
}

}  // namespace holdfast::inline service
