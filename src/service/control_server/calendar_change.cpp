#include "service/control_server/calendar_change.h"

#include <nlohmann/json.hpp>

#include "control/calendar/calendar.h"
#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/control_server/file_booking.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;
using Event = std::pair<std::string, std::string>;  // the key of its UID, and its stream
using Start = std::pair<std::string, sys_seconds>;  // of a stream

// A date that is further from the one that has gone is taken for a new lecture, as at the horizon.
constexpr std::chrono::days kFarthestMove{60};

// The query may give these for all its lectures.
constexpr std::array kSharedFields{"class_size", "max_mbps", "site", "input", "record"};

// A feed's address is often its password, and a UID may be any bytes.
std::string key_of(const std::string& text) {
  return text.empty() ? "" : std::to_string(fingerprint("calendar", text));
}

// One reason for each event, since all its dates tend to have the same.
class Remarks {
 public:
  void add(std::size_t line, const BookedLecture& booking, const std::string& reason) {
    add(line, booking.stream + " at " + format_time(booking.from) + ": " + reason);
  }
  void add(std::size_t line, const std::string& reason) {
    ++by_line_.try_emplace(line, reason, 0).first->second.second;
  }

  [[nodiscard]] ordered_json list() const {
    ordered_json all = ordered_json::array();
    for (const auto& [line, first] : by_line_)
      all.push_back({{"line", line}, {"reason", first.first}, {"lectures", first.second}});
    return all;
  }

 private:
  std::map<std::size_t, std::pair<std::string, std::size_t>> by_line_;
};

class CalendarChange {
 public:
  CalendarChange(const HttpRequest& request, Catalogue& catalogue, const CampusView& view)
      : catalogue_(catalogue), view_(view), feed_(key_of(request.query("feed"))) {
    std::map<std::string, std::string, std::less<>> shared;
    for (const char* name : kSharedFields) {
      if (request.query(name).empty()) continue;
      shared[name] = request.query(name);
      stated_.emplace_back(name);
    }
    calendar_ = read_calendar(request.body, view.now, request.query("zone"), [&](std::string_view name) {
      return shared.contains(name) ? shared.find(name)->second : "";
    });
    for (const auto& [line, reason] : calendar_.faults) refused_.add(line, reason);
    std::erase_if(calendar_.lectures,
                  [this](const CalendarLecture& each) { return !is_first_of_its_start(each); });
  }

  ordered_json make(std::vector<BookedLecture>& booked) {
    ordered_json answer{{"removed", 0}, {"kept", ordered_json::array()}};
    // First, so that what has moved is not in its own way.
    const std::map<LectureId, CalendarOrigin> known = withdraw_the_rest(answer);
    const std::vector<BookingOutcome> outcomes = book();
    Remarks overruled;
    std::map<LectureId, CalendarOrigin> origins;
    std::size_t unchanged = 0;
    for (std::size_t at = 0; at < outcomes.size(); ++at) {
      const auto& [line, uid, booking] = calendar_.lectures[at];
      const BookingOutcome& outcome = outcomes[at];
      if (!outcome.overruled.empty()) overruled.add(line, booking, outcome.overruled);
      if (!outcome.refusal.empty()) {
        refused_.add(line, booking, outcome.refusal);
        continue;
      }
      if (const auto old = moved_.find({booking.stream, booking.from}); old != moved_.end())
        carry_orders(catalogue_, view_, old->second, outcome.booking);
      outcome.is_change ? booked.push_back(outcome.booking) : void(++unchanged);
      const CalendarOrigin origin{outcome.booking.id, feed_, key_of(uid), booking.stream, booking.from};
      const auto last = known.find(origin.lecture);
      if (last == known.end() || last->second.feed != feed_ || last->second.event != origin.event)
        origins[origin.lecture] = origin;
    }
    catalogue_.calendars().note(view_.now, origins);
    answer.update({{"booked", booked.size()},
                   {"unchanged", unchanged},
                   {"refused", refused_.list()},
                   {"overruled", overruled.list()},
                   {"all_day", calendar_.all_day_events}});
    if (calendar_.passes_horizon) answer["horizon"] = format_time(view_.now + kCalendarHorizon);
    return answer;
  }

 private:
  // The second would pass for a change of the first.
  bool is_first_of_its_start(const CalendarLecture& lecture) {
    const auto [first, is_first] =
        firsts_.try_emplace({lecture.booking.stream, lecture.booking.from}, lecture);
    if (first->second.booking != lecture.booking) {
      refused_.add(
          lecture.line, lecture.booking,
          "the event of line " + std::to_string(first->second.line) + " has the same course and start");
    }
    return is_first;
  }

  std::vector<BookingOutcome> book() {
    std::vector<BookedLecture> wanted(calendar_.lectures.size());
    std::ranges::transform(calendar_.lectures, wanted.begin(), &CalendarLecture::booking);
    return book_from_file(catalogue_, view_, wanted, fields_other_than(stated_));
  }

  // By the start of a lecture that is gone, the start to which its event has moved it. If as many dates have
  // come as gone, they pair in order. Otherwise each new one comes from the nearest.
  static std::map<sys_seconds, sys_seconds> pair_dates(const std::set<sys_seconds>& gone,
                                                       const std::set<sys_seconds>& come) {
    std::map<sys_seconds, sys_seconds> moves;
    auto in_order = gone.begin();
    for (const sys_seconds to : come) {
      const auto distance = [to](sys_seconds from) { return std::chrono::abs(to - from); };
      const sys_seconds from =
          gone.size() == come.size() ? *in_order++ : std::ranges::min(gone, {}, distance);
      if (distance(from) <= kFarthestMove) moves.try_emplace(from, to);
    }
    return moves;
  }

  // Those that orders have changed. One that has moved takes its orders along.
  std::map<Start, BookedLecture> settle_ordered(const std::map<Event, std::set<sys_seconds>>& gone,
                                                const std::map<Event, std::vector<BookedLecture>>& ordered,
                                                const std::map<LectureId, CalendarOrigin>& known,
                                                ordered_json& answer) {
    std::set<Start> old_starts;
    for (const auto& [id, origin] : known) old_starts.emplace(origin.stream, origin.from);
    std::map<Event, std::set<sys_seconds>> come;
    for (const auto& [line, uid, booking] : calendar_.lectures) {
      if (!ordered.empty() && !uid.empty() && !old_starts.contains({booking.stream, booking.from}))
        come[{key_of(uid), booking.stream}].insert(booking.from);
    }
    std::map<Start, BookedLecture> moved;
    std::vector<BookedLecture> kept;
    for (const auto& [event, bookings] : ordered) {
      const std::map<sys_seconds, sys_seconds> moves = pair_dates(gone.at(event), come[event]);
      for (const BookedLecture& booking : bookings) {
        if (moves.contains(booking.from)) {
          catalogue_.withdraw(view_.now, booking);
          moved[{booking.stream, moves.at(booking.from)}] = booking;
          continue;
        }
        if (!booking.room.empty()) kept.push_back(booking);
        answer["kept"].push_back({{"lecture", format_lecture_id(booking.id)},
                                  {"stream", booking.stream},
                                  {"from", format_time(booking.from)}});
      }
    }
    leave_rooms(catalogue_, view_, kept);
    return moved;
  }

  // Gives the origins that it knew.
  std::map<LectureId, CalendarOrigin> withdraw_the_rest(ordered_json& answer) {
    std::set<std::string> events;
    std::set<std::string> unread;
    std::set<Event> whole;
    std::set<std::tuple<std::string, std::string, sys_seconds>> called_off;
    for (const std::string& uid : calendar_.unread_events) unread.insert(key_of(uid));
    for (const auto& [uid, stream] : calendar_.whole_events)
      whole.emplace(*events.insert(key_of(uid)).first, stream);
    for (const auto& [uid, stream, from] : calendar_.called_off)
      called_off.emplace(*events.insert(key_of(uid)).first, stream, from);
    // A feed with nothing ahead has more likely failed than been emptied.
    const bool is_whole_feed = !feed_.empty() && !calendar_.lectures.empty();
    std::map<LectureId, CalendarOrigin> known = catalogue_.calendars().coming(view_.now, feed_, events);
    std::size_t removed = 0;
    std::map<Event, std::set<sys_seconds>> gone;
    std::map<Event, std::vector<BookedLecture>> ordered;
    for (const auto& [id, origin] : known) {
      if (firsts_.contains({origin.stream, origin.from}) || unread.contains(origin.event)) continue;
      const bool is_of_another_feed = !feed_.empty() && !origin.feed.empty() && origin.feed != feed_;
      if (is_of_another_feed ||
          !((is_whole_feed && origin.feed == feed_) || whole.contains({origin.event, origin.stream}) ||
            called_off.contains({origin.event, origin.stream, origin.from})))
        continue;
      const std::optional<BookedLecture> booking = catalogue_.find(id);
      if (!booking || booking->state != BookedLecture::State::kPlanned) continue;
      gone[{origin.event, origin.stream}].insert(origin.from);
      if (booking->orders.empty()) {
        catalogue_.withdraw(view_.now, *booking);
        ++removed;
      } else {
        ordered[{origin.event, origin.stream}].push_back(*booking);
      }
    }
    moved_ = settle_ordered(gone, ordered, known, answer);
    answer["removed"] = removed + moved_.size();
    return known;
  }

  Catalogue& catalogue_;
  const CampusView& view_;
  const std::string feed_;
  std::vector<std::string> stated_{"stream", "from", "until", "title", "room"};
  Calendar calendar_;
  std::map<Start, CalendarLecture> firsts_;
  std::map<Start, BookedLecture> moved_;  // with orders, by where they have gone
  Remarks refused_;
};

}  // namespace

bool is_of_calendar(const HttpRequest& request) {
  return request.query("format") == "ics" || is_calendar(request.body);
}

CalendarMaker calendar_change(const HttpRequest& request, Catalogue& catalogue, const CampusView& view) {
  return [change = std::make_shared<CalendarChange>(request, catalogue, view)](auto& booked) {
    return change->make(booked);
  };
}

}  // namespace holdfast::inline service
