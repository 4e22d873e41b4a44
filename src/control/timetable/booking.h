#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "control/timetable/campus_room.h"
#include "core/base/ids.h"

namespace holdfast::inline control {

using std::chrono::sys_seconds;

inline constexpr std::string_view kTestInput = "test";
inline constexpr std::size_t kMaxTitleBytes = 200;
inline constexpr std::size_t kMaxInputBytes = 500;
inline constexpr std::uint32_t kDefaultClassSize = 30;
inline constexpr std::chrono::hours kLongestLecture{24};
// A lecture lets students and its presenter in so long before its start.
inline constexpr std::chrono::minutes kChangeOfLectures{15};

// What an order can set. Their numbers are stored.
enum class Ordered : std::uint8_t {
  kUntil,
  kTitle,
  kClassSize,
  kMaxMbps,
  kSite,
  kInput,
  kRecord,
  kEarlyStart,
  kEarlyStartOfPage,  // which shows nothing but what a presenter's page sends
  kRoom,
  kWithdrawal,  // no order: its calendar has removed it, and so may book it again
  kLateRoom,    // no order, but when it got its room, if that was after its start
};

// When each was last ordered. No file changes those, and of two copies the later order holds.
using Orders = std::map<Ordered, sys_seconds>;
std::string format_orders(const Orders& orders);
Orders parse_orders(const std::string& text);

struct BookedLecture {
  enum class State : std::uint8_t { kPlanned, kEnded, kRemoved };

  LectureId id{};
  std::string stream;
  std::string title;
  sys_seconds from;
  sys_seconds until;
  State state{};
  std::uint32_t class_size = 0;
  std::uint32_t max_kbps = 0;  // zero leaves it to control
  std::string site;            // where most of its class is, if that is known
  // Empty for a presenter who calls by SRT, kTestInput for the synthetic picture, or else what FFmpeg opens.
  std::string input;
  bool record = false;
  sys_seconds changed_at;  // later with each change, and perhaps zero before the first
  Orders orders;
  std::string room;  // whose encoder's call it gets for its hours, if any

  friend bool operator==(const BookedLecture&, const BookedLecture&) = default;

  // Nothing of it is shown or recorded before then.
  [[nodiscard]] sys_seconds shown_from() const;
  // The same, for any sender but a presenter's page. Its room is taken from then on.
  [[nodiscard]] sys_seconds has_room_from() const;
  [[nodiscard]] bool is_in(RoomId place) const { return !room.empty() && room_id(room) == place; }
  // Its presenter has begun early on the page, and the hall may still have the last class.
  [[nodiscard]] bool takes_only_a_page(sys_seconds now) const {
    return now < from && orders.contains(Ordered::kEarlyStartOfPage) &&
           !orders.contains(Ordered::kEarlyStart);
  }
  [[nodiscard]] bool is_over(sys_seconds now) const { return state != State::kPlanned || now >= until; }
};

// What a booking is made of, in a timetable's columns, in the API and on the command line.
inline constexpr std::array<std::string_view, 10> kBookingFields{
    "stream", "from", "until", "title", "class_size", "max_mbps", "site", "input", "record", "room"};
// The text of a field, which is empty if it is absent.
using Cell = std::function<std::string(std::string_view name)>;

// These throw std::invalid_argument that names the field and the cause.
BookedLecture read_booking(const Cell& cell);
void require_stream_name(std::string_view name);
// The stream of a course, as PHYS-101 for "PHYS 101". A stream's name stands for itself. Links hold it for
// years, so it can never change.
std::string stream_named(std::string_view course);
inline std::string stream_if_any(std::string_view course) {
  return course.empty() ? "" : stream_named(course);
}

// The names of the fields that a request leaves out.
using OmittedFields = std::vector<std::string_view>;
OmittedFields fields_other_than(std::span<const std::string> stated);
void keep_omitted(const OmittedFields& omitted, const BookedLecture& old, BookedLecture& changed);

// Who asks for a booking. A command and `POST /lectures` give orders.
enum class Asker : std::uint8_t { kOrder, kFile };

// Notes that the fields which are not omitted were ordered. Every request has to give `until`, so that counts
// only where it is new.
void note_orders(sys_seconds at, const OmittedFields& omitted, const BookedLecture& old,
                 BookedLecture& changed);
// Gives `changed` what orders have set in `old`, and names the fields in which it differed.
std::vector<std::string_view> keep_ordered(const BookedLecture& old, BookedLecture& changed);
// A time from `now` on that is later than all its changes and orders.
sys_seconds stamp_of_change(sys_seconds now, const BookedLecture& booking);
// Two copies of one booking as one: the later, with the later order for each field. Its state is `own`'s.
BookedLecture reconciled(const BookedLecture& own, const BookedLecture& other);

// The id that a lecture of the stream would get if it started then. So a later lecture has a higher id.
LectureId lecture_id_at(std::string_view stream, sys_seconds start);
sys_seconds start_by_id(LectureId id);

}  // namespace holdfast::inline control
