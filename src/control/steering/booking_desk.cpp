#include "control/steering/booking_desk.h"

#include <fmt/format.h>

#include <utility>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

using enum BookedLecture::State;

auto starting(const std::multimap<sys_seconds, BookedLecture>& by_start, sys_seconds from,
              sys_seconds until) {
  return std::ranges::subrange(by_start.lower_bound(from), by_start.lower_bound(until));
}

std::string in_the_way(const BookedLecture& other, std::string_view why) {
  return fmt::format("{} has lecture {} from {} until {}{}", other.stream, format_lecture_id(other.id),
                     format_time(other.from), format_time(other.until), why);
}

// The lowest id from `id` on that is above all of its stream in `by_id`.
LectureId above(const auto& by_id, LectureId id) {
  for (auto each = by_id.lower_bound(id); each != by_id.end() && are_of_one_stream(each->first, id); ++each)
    id = next_lecture(each->first);
  return id;
}

bool is_of_release_0_6(const HeardHost& host) {
  return host.report.version == "0.6.0";
}

// Why that agent might leave the lecture's present input on the air. Empty if it would not.
std::string_view why_it_keeps_its_input(const HeardHost& agent, bool is_planned, LectureId lecture) {
  if (agent.is_lost()) return is_planned ? "is lost" : "";
  if (is_planned && !agent.has_reported) return "has not been heard yet";
  if (is_planned && is_of_release_0_6(agent)) return "is of version 0.6.0";
  for (const EncoderReport& encoder : agent.report.encoders) {
    if (encoder.lecture != lecture) continue;
    if (!is_planned && encoder.holds_slot) return "is handing the lecture over";
    if (is_planned && encoder.keeps_its_input) return "began it under version 0.6.0";
  }
  return "";
}

std::string stay_as_ordered(const std::vector<std::string_view>& fields) {
  if (fields.empty()) return "";
  return fmt::format("{} {} as ordered", fmt::join(fields, ", "), fields.size() == 1 ? "stays" : "stay");
}

constexpr const char* kHasEnded = "the lecture of that start has ended";

}  // namespace

std::string clash_of_rooms(sys_seconds now, const BookedLecture& booking, const BookedLecture& other) {
  const sys_seconds both_from = std::max({now, booking.has_room_from(), other.has_room_from()});
  if (other.id == booking.id || booking.is_over(both_from) || other.is_over(both_from) ||
      booking.room.empty() || !other.is_in(room_id(booking.room)))
    return "";
  return fmt::format("room: {} is taken: {}", other.room,
                     in_the_way(other, other.has_room_from() < other.from ? ", which has begun early" : ""));
}

BookingDesk::BookingDesk(sys_seconds now, const HeardHosts& hosts, const Bulletin& bulletin,
                         std::span<const BookedLecture> known, std::span<const std::string> streams,
                         CampusRooms rooms)
    : now_(now), hosts_(hosts), bulletin_(bulletin), room_(hosts, known, bulletin), rooms_(std::move(rooms)) {
  for (const std::string& stream : streams) courses_[first_lecture_of(stream)].name = stream;
  for (const BookedLecture& booking : known) {
    courses_[first_of_its_stream(booking.id)].by_start.emplace(booking.from, booking);
    ids_.insert(booking.id);
    if (!booking.room.empty()) in_rooms_[room_id(booking.room)][{booking.from, booking.id}] = booking;
  }
}

std::string BookingDesk::refusal_of_room(const BookedLecture& booking) const {
  if (booking.room.empty()) return "";
  const RoomId id = room_id(booking.room);
  if (!has_place_for(rooms_, id)) return kTooManyRooms;
  const auto taken = in_rooms_.find(id);
  if (taken == in_rooms_.end()) return "";
  const auto last = taken->second.upper_bound({booking.until + kChangeOfLectures, LectureId{}});
  for (auto each = taken->second.lower_bound({booking.from - kLongestLecture - 1h, LectureId{}});
       each != last; ++each) {
    std::string clash = clash_of_rooms(now_, booking, each->second);
    if (!clash.empty() && !bulletin_.ended.contains(each->second.id)) return clash;
  }
  return "";
}

void BookingDesk::take_room(const BookedLecture& booking) {
  if (booking.room.empty()) return;
  const RoomId id = room_id(booking.room);
  in_rooms_[id][{booking.from, booking.id}] = booking;
  CampusRoom& room = rooms_.try_emplace(id, CampusRoom{booking.room}).first->second;
  if (std::exchange(room.is_removed, false)) room.changed_at = std::max(now_, room.changed_at + 1s);
}

std::string BookingDesk::fit_into(const Course& course, BookedLecture& booking) const {
  if (booking.until <= now_) return "that time has passed";
  for (const auto& [from, other] : starting(course.by_start, booking.from - kLongestLecture, booking.until)) {
    if (other.id != booking.id && !other.is_over(std::max(booking.from, now_))) return in_the_way(other, "");
  }
  return booking.id == LectureId{} ? give_id(course, booking) : "";
}

// A stream's ids rise in the order in which its lectures open. As far as that allows, an id follows from the
// start alone, so that a booking which a restore has lost gets its links and keys back.
std::string BookingDesk::give_id(const Course& course, BookedLecture& booking) const {
  const auto unused = [this](LectureId id) {
    while (ids_.contains(id)) id = next_lecture(id);
    return id;
  };
  // A host of release 0.6.0 takes an id of the past for ended, until it hears that the lecture is open.
  const bool has_old_host = std::ranges::any_of(
      hosts_, [](const auto& each) { return !each.second.is_lost() && is_of_release_0_6(each.second); });
  const sys_seconds earliest = has_old_host ? now_ : std::min(bulletin_.horizon(), now_);
  LectureId id = unused(lecture_id_at(booking.stream, std::max(booking.from, earliest)));
  if (bulletin_.ended.contains(id)) return kHasEnded;
  const auto near = starting(course.by_start, booking.from - kLongestLecture - 1h, booking.until + 1h);
  for (const auto& [from, other] : near) {
    if (other.is_over(now_) ? from <= now_ : from < booking.from) id = std::max(id, next_lecture(other.id));
  }
  id = unused(above(bulletin_.ended, above(bulletin_.lectures, id)));
  for (const auto& [from, other] : near) {
    if (other.is_over(now_) || from < booking.from || other.id > id) continue;
    return in_the_way(other, bulletin_.lectures.contains(other.id) ? ", which has opened already"
                                                                   : ", which is the next to open");
  }
  booking.id = id;
  return "";
}

std::string BookingDesk::refusal_of_change(const BookedLecture& old, const BookedLecture& changed) const {
  if (old.is_over(now_) || bulletin_.ended.contains(old.id)) return kHasEnded;
  const auto open = bulletin_.lectures.find(old.id);
  if (open == bulletin_.lectures.end()) return "";
  const std::uint32_t cap = open->second.plan.max_kbps;
  if (changed.max_kbps != old.max_kbps && changed.max_kbps != cap)
    return fmt::format("max_mbps: the lecture has opened, so its cap stays {:g} Mbit/s", cap / 1000.0);
  // An ingest host that is out of reach would go on giving it the old one, whoever came in there.
  if (!old.room.empty() && !changed.is_in(room_id(old.room)))
    return "room: the lecture has opened in " + old.room + "; remove it and add it again";
  if (changed.input == old.input) return "";
  // The test picture has a codec of its own, and a recording can have only one.
  if (changed.input == kTestInput || old.input == kTestInput)
    return "input: an open lecture cannot change to or from the test picture; remove it and add it again";
  for (const auto* agents : {&open->second.agents, &open->second.former_agents}) {
    for (const std::uint32_t agent : *agents) {
      const HostId host{HostKind::kAgent, agent};
      const auto why = why_it_keeps_its_input(heard_of(hosts_, host), agents == &open->second.agents, old.id);
      if (agent == kNoAgent || why.empty()) continue;
      return fmt::format(
          "input: {} {}, and its encoder may go on with the old one; remove the lecture and add it again",
          format_host_id(host), why);
    }
  }
  return "";
}

BookingOutcome BookingDesk::book(BookedLecture booking, const OmittedFields& omitted, Asker asker) {
  Course& course = courses_[first_lecture_of(booking.stream)];
  if (!course.name.empty() && course.name != booking.stream)
    return {booking, "that stream's name has the same hash as " + course.name + "; choose another"};
  const auto [first, last] = course.by_start.equal_range(booking.from);
  auto same = last;
  for (auto each = first; each != last; ++each) {
    if (each->second.state != kRemoved && (same == last || each->second.id > same->second.id)) same = each;
  }
  const bool is_new = same == last;
  const auto removed = std::find_if(
      first, last, [](const auto& each) { return !each.second.orders.contains(Ordered::kWithdrawal); });
  if (is_new && removed != last && asker == Asker::kFile)
    return {.booking = removed->second, .overruled = "the lecture stays removed"};
  std::string overruled;
  booking.id = is_new ? LectureId{} : same->second.id;
  // After a restore, some host may have it open as it was booked before.
  if (booking.from <= now_ + kChangeOfLectures) booking.changed_at = now_;
  if (is_new && asker == Asker::kOrder) note_orders(now_, omitted, {}, booking);
  if (!is_new) {
    booking.state = same->second.state;
    booking.changed_at = same->second.changed_at;
    booking.orders = same->second.orders;
    keep_omitted(omitted, same->second, booking);
    if (asker == Asker::kFile) overruled = stay_as_ordered(keep_ordered(same->second, booking));
    // An order that changes no value still holds against a later file, and against an earlier order that a
    // restore has lost.
    const bool is_over = same->second.is_over(now_) || bulletin_.ended.contains(booking.id);
    const sys_seconds stamp = stamp_of_change(now_, same->second);
    if (asker == Asker::kOrder && !is_over) note_orders(stamp, omitted, same->second, booking);
    if (booking == same->second) return {.booking = booking, .overruled = overruled};
    if (const std::string refusal = refusal_of_change(same->second, booking); !refusal.empty())
      return {booking, refusal};
    booking.changed_at = stamp;
    room_.remove(same->second);
  }
  std::string refusal = fit_into(course, booking);
  if (refusal.empty()) refusal = refusal_of_room(booking);
  if (refusal.empty()) refusal = room_.refusal(now_, booking, is_new ? BookedLecture{} : same->second);
  if (!refusal.empty()) {
    if (!is_new) room_.add(same->second);
    const bool is_of_a_past_course = booking.until <= now_ && course.name.empty();
    if (is_of_a_past_course) course.name = booking.stream;
    return {booking, refusal, false, is_of_a_past_course};
  }
  const bool gets_room = !booking.room.empty() && (is_new || !same->second.is_in(room_id(booking.room)));
  if (gets_room && booking.has_room_from() <= now_) booking.orders[Ordered::kLateRoom] = now_ + 1s;
  if (!is_new) {
    in_rooms_[room_id(same->second.room)].erase({booking.from, booking.id});
    course.by_start.erase(same);
  }
  take_room(booking);
  course.name = booking.stream;
  course.by_start.emplace(booking.from, booking);
  ids_.insert(booking.id);
  room_.add(booking);
  return {booking, "", true, false, overruled};
}

}  // namespace holdfast::inline control
