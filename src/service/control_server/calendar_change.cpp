#include "service/control_server/calendar_change.h"

#include <nlohmann/json.hpp>

#include "control/calendar/calendar.h"
#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/control_server/file_booking.h"
#include "service/control_server/moved_dates.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;
using Start = std::pair<std::string, sys_seconds>;  // of a stream

// The query may give these for all its lectures.
constexpr std::array kSharedFields{"class_size", "max_mbps", "site", "input", "record"};

// A feed's address is often its password, and a UID may be any bytes.
std::string key_of(const std::string& text) {
  return text.empty() ? "" : std::to_string(fingerprint("calendar", text));
}

// A summary that has gained or lost its topic is still of that event. Other courses may only share a UID.
bool are_akin(const std::string& stream, const std::string& other) {
  return (stream + '-').starts_with(other + '-') || (other + '-').starts_with(stream + '-');
}

bool has_orders(const BookedLecture& booking) {
  return booking.orders.size() > booking.orders.count(Ordered::kLateRoom);
}

// What a calendar says of events, by the keys of their UIDs.
struct Mentions {
  explicit Mentions(const Calendar& calendar) {
    for (const std::string& uid : calendar.unread_events) unread.insert(key_of(uid));
    for (const auto& [uid, stream] : calendar.whole_events)
      whole.emplace(*all.insert(key_of(uid)).first, stream);
    for (const auto& [uid, stream, from] : calendar.called_off)
      called_off.emplace(*all.insert(key_of(uid)).first, stream, from);
  }

  std::set<std::string> all;
  std::set<std::string> unread;
  std::multimap<std::string, std::string> whole;
  std::set<std::tuple<std::string, std::string, sys_seconds>> called_off;
};

// The lectures that an event no longer has.
struct Losses {
  std::set<sys_seconds> dates;
  std::vector<BookedLecture> ordered;  // those of them that have orders or draft polls
};

using NewDates = std::map<std::string, std::map<sys_seconds, std::string>>;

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
      if (const std::optional<BookedLecture> stayed = finish_move(booking, outcome))
        origins[stayed->id] = {stayed->id, feed_, key_of(uid), stayed->stream, stayed->from};
      if (!outcome.refusal.empty()) {
        refused_.add(line, booking, outcome.refusal);
        continue;
      }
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

  // Whether the calendar says that the booking is no more.
  [[nodiscard]] bool drops(const CalendarOrigin& origin, const Mentions& events) const {
    if (firsts_.contains({origin.stream, origin.from}) || events.unread.contains(origin.event)) return false;
    if (!feed_.empty() && !origin.feed.empty() && origin.feed != feed_) return false;
    // A feed with nothing ahead has more likely failed than been emptied, and some leave out what has begun.
    if (!feed_.empty() && origin.feed == feed_ && !calendar_.lectures.empty() && origin.from > view_.now)
      return true;
    const auto [first, last] = events.whole.equal_range(origin.event);
    return events.called_off.contains({origin.event, origin.stream, origin.from}) ||
           std::any_of(first, last, [&](const auto& each) { return are_akin(each.second, origin.stream); });
  }

  // A lecture that is on outlasts a new summary, and the end of an event that an order has made longer.
  [[nodiscard]] bool goes_on(const BookedLecture& booking, const CalendarOrigin& origin) const {
    const auto is_its_date = [&](const CalendarLecture& each) {
      return each.booking.from == origin.from && key_of(each.event) == origin.event;
    };
    return booking.shown_from() <= view_.now &&
           (booking.orders.contains(Ordered::kUntil) || std::ranges::any_of(calendar_.lectures, is_its_date));
  }

  void withdraw(const BookedLecture& booking) {
    catalogue_.withdraw(view_.now, booking);
    ++removed_;
  }

  // Gives the origins that it knew.
  std::map<LectureId, CalendarOrigin> withdraw_the_rest(ordered_json& answer) {
    const Mentions events(calendar_);
    std::map<LectureId, CalendarOrigin> known =
        catalogue_.calendars().coming(view_.now - kLongestLecture, feed_, events.all);
    std::map<std::string, Losses> losses;
    for (const auto& [id, origin] : known) {
      if (!drops(origin, events)) continue;
      const std::optional<BookedLecture> booking = catalogue_.find(id);
      if (!booking || booking->is_over(view_.now) || goes_on(*booking, origin)) continue;
      losses[origin.event].dates.insert(origin.from);
      if (has_orders(*booking) || !drafts_of(catalogue_, id).empty()) {
        losses[origin.event].ordered.push_back(*booking);
      } else {
        withdraw(*booking);
      }
    }
    std::erase_if(losses, [](const auto& each) { return each.second.ordered.empty(); });
    move_or_keep(losses, new_dates(losses, known), answer);
    answer["removed"] = removed_;
    return known;
  }

  // Of those events, with their streams.
  NewDates new_dates(const std::map<std::string, Losses>& losses,
                     const std::map<LectureId, CalendarOrigin>& known) {
    std::set<Start> booked;
    for (const auto& [id, origin] : known) {
      if (losses.contains(origin.event) &&
          catalogue_.find(id).value_or(BookedLecture{}).state != BookedLecture::State::kRemoved)
        booked.emplace(origin.stream, origin.from);
    }
    NewDates dates;
    for (const auto& [line, uid, booking] : calendar_.lectures) {
      if (!losses.empty() && !uid.empty() && !booked.contains({booking.stream, booking.from}))
        dates[key_of(uid)][booking.from] = booking.stream;
    }
    return dates;
  }

  // One that has moved takes its orders along. Another stays, but leaves its room.
  void move_or_keep(const std::map<std::string, Losses>& losses, NewDates dates, ordered_json& answer) {
    std::vector<BookedLecture> kept;
    for (const auto& [event, lost] : losses) {
      std::set<sys_seconds> come;
      for (const auto& [date, stream] : dates[event]) come.insert(date);
      const std::map<sys_seconds, sys_seconds> moves = pair_dates(lost.dates, come);
      for (const BookedLecture& booking : lost.ordered) {
        if (const auto move = moves.find(booking.from); move != moves.end()) {
          withdraw(booking);
          moved_[{dates[event][move->second], move->second}] = booking;
          continue;
        }
        if (!has_orders(booking)) {
          withdraw(booking);
          continue;
        }
        if (!booking.room.empty()) kept.push_back(booking);
        answer["kept"].push_back({{"lecture", format_lecture_id(booking.id)},
                                  {"stream", booking.stream},
                                  {"from", format_time(booking.from)}});
      }
    }
    leave_rooms(catalogue_, view_, kept);
  }

  // If its new time is refused, the old is booked again, so that its orders wait there for the next reading.
  std::optional<BookedLecture> finish_move(const BookedLecture& wanted, const BookingOutcome& outcome) {
    const auto old = moved_.find({wanted.stream, wanted.from});
    if (old == moved_.end()) return std::nullopt;
    if (!outcome.refusal.empty()) return book_again_with_no_room(catalogue_, view_, old->second);
    carry_orders(catalogue_, view_, old->second, outcome.booking);
    return std::nullopt;
  }

  Catalogue& catalogue_;
  const CampusView& view_;
  const std::string feed_;
  std::vector<std::string> stated_{"stream", "from", "until", "title", "room"};
  Calendar calendar_;
  std::map<Start, CalendarLecture> firsts_;
  std::map<Start, BookedLecture> moved_;  // with orders, by where they have gone
  std::size_t removed_ = 0;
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
