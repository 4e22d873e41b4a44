#include "control/calendar/calendar.h"

#include <unistr.h>

#include <algorithm>
#include <regex>

#include "control/calendar/event_times.h"
#include "control/timetable/times.h"

namespace holdfast::inline control {
namespace {

// The events of one UID: a repeat, and the dates of it that were changed.
using Series = std::vector<const Component*>;

// Outlook marks a cancelled meeting so, and does not always give it the status.
const std::regex kCancelled("^Cancell?ed: *", std::regex::icase);
// Any other beginning, such as "Lecture:", might be shared by two courses, whose classes would then get each
// other's lectures. So may a term, a room or a course with sections.
const std::regex kCourseCode("^([A-Z]{2,8}[ -]?[0-9]{3,5}[A-Z]{0,2})($|[ :,])");
// A course with such a number must set its topic off.
const std::regex kYear("^[A-Z]+[ -]?20[2-4][0-9][ ,](?!- |– )");
const std::regex kTermOrPlace(
    "^(FALL|AUTUMN|WINTER|SPRING|SUMMER|TERM|SEMESTER|SEM|YEAR|AY|FA|SP|SU|WS|SS|WISE|SOSE|HS|FS|HT|VT|"
    "ROOM|RM|RAUM|SALLE|AULA|HALL|LAB|BUILDING|BLDG|FAL|AUT|WIN|WI|SPR|SUM)[ -]?[0-9]");
const std::regex kSection(R"(\b(section|sec\.|group|gruppe|groupe|cohort) +\w{1,3}\b|\d [A-Z]?\d{0,3}$)",
                          std::regex::icase);
const std::regex kNoRoom("^(https?://.*|(microsoft )?teams( meeting)?|zoom( meeting)?|online|tb[acd]|n/a)$",
                         std::regex::icase);

// One line, cut between characters.
std::string line_of(const Component& event, icalproperty_kind kind, std::size_t most_bytes) {
  std::string text = event.text(kind);
  require_of_calendar(u8_check(reinterpret_cast<const std::uint8_t*>(text.data()), text.size()) == nullptr,
                      "is not UTF-8 text; export the calendar in UTF-8");
  std::ranges::replace_if(text, [](unsigned char c) { return c < ' ' || c == 0x7f; }, ' ');
  text.erase(0, text.find_first_not_of(' '));
  std::size_t size = std::min(text.size(), most_bytes);
  while (size > 0 && (static_cast<unsigned char>(text[size]) & 0xc0U) == 0x80) --size;
  text.resize(size);
  return text.erase(text.find_last_not_of(' ') + 1);
}

std::string summary_of(const Component& event) {
  return line_of(event, ICAL_SUMMARY_PROPERTY, kMaxTitleBytes);
}

std::string room_of(const Component& event) {
  const std::string location = line_of(event, ICAL_LOCATION_PROPERTY, 4 * kMaxRoomBytes);
  // Outlook lists a meeting's places with semicolons.
  std::string room;
  for (std::size_t at = 0, end = 0; at < location.size(); at = end + 2) {
    end = std::min(location.find("; ", at), location.size());
    const std::string place = location.substr(at, end - at);
    if (!std::regex_match(place, kNoRoom)) room += (room.empty() ? "" : "; ") + place;
  }
  return room;
}

std::string course_of(const Component& event) {
  if (std::string told = event.extension("X-HOLDFAST-STREAM"); !told.empty()) return told;
  const std::string summary = std::regex_replace(summary_of(event), kCancelled, "");
  require_of_calendar(!summary.empty(), "has no SUMMARY to name its course");
  std::smatch code;
  const bool has_code = std::regex_search(summary, code, kCourseCode);
  const bool may_be_shared = std::regex_search(summary, kYear) || std::regex_search(summary, kTermOrPlace) ||
                             std::regex_search(summary, kSection);
  return has_code && !may_be_shared ? code.str(1) : summary;
}

bool is_change(const Component* event) {
  return event->first(ICAL_RECURRENCEID_PROPERTY) != nullptr;
}

bool is_all_day(const Component& event) {
  const icalproperty* start = event.first(ICAL_DTSTART_PROPERTY);
  return (start != nullptr && icalproperty_get_dtstart(start).is_date != 0) ||
         event.extension("X-MICROSOFT-CDO-ALLDAYEVENT") == "TRUE";
}

// Of the versions of a repeat, or of one of its dates, only the last count. Some programs give one UID to
// several events, which then all do.
Series last_versions(Series series) {
  const auto number = [](const Component* event) { return icalcomponent_get_sequence(event->get()); };
  std::map<std::string, int> highest;
  for (const Component* event : series) {
    int& known = highest.try_emplace(event->text(ICAL_RECURRENCEID_PROPERTY), number(event)).first->second;
    known = std::max(known, number(event));
  }
  std::erase_if(series, [&](const Component* event) {
    return number(event) < highest[event->text(ICAL_RECURRENCEID_PROPERTY)];
  });
  return series;
}

class Reader {
 public:
  Reader(const Components& parts, sys_seconds now, const std::string& zone, const Cell& shared)
      : is_cancellation_(parts.method == "CANCEL"),
        shared_(shared),
        zones_(parts.zones),
        times_(now, zones_, zone.empty() ? parts.zone : zone) {
    if (!zone.empty()) zones_.named(zone);
  }

  void read(const std::string& uid, const Series& series) {
    Calendar part;
    try {
      read(uid, last_versions(series), part);
    } catch (const std::invalid_argument& error) {
      calendar_.faults[at_->line()] = error.what();
      calendar_.unread_events.insert(uid);
      part = {};
    }
    std::ranges::move(part.lectures, std::back_inserter(calendar_.lectures));
    calendar_.whole_events.merge(part.whole_events);
    calendar_.called_off.merge(part.called_off);
    calendar_.all_day_events += part.all_day_events;
    require_within_limits(calendar_);
  }

  Calendar finish() {
    calendar_.passes_horizon = times_.has_passed_horizon();
    return std::move(calendar_);
  }

 private:
  [[nodiscard]] bool is_cancelled(const Component& event) const {
    return is_cancellation_ || icalcomponent_get_status(event.get()) == ICAL_STATUS_CANCELLED ||
           std::regex_search(summary_of(event), kCancelled);
  }

  void require_within_limits(const Calendar& calendar) const {
    require_of_calendar(calendar.lectures.size() <= kMostCalendarLectures && !times_.is_spent(),
                        "has over 100,000 lectures ahead, or 2 million in all; split it");
  }

  void read(const std::string& uid, const Series& series, Calendar& part) {
    const auto found = std::ranges::find_if_not(series, is_change);
    const Component* repeat = found == series.end() ? nullptr : *found;
    // A changed date stays with its course, whatever its summary.
    Exceptions replaced;
    for (const Component* event : series) {
      if (!is_change(event)) continue;
      at_ = repeat != nullptr ? repeat : event;
      const Component& whole = *at_;
      const Moment like = times_.start_of(whole);
      at_ = event;
      const Moment date = times_.replaced_by(*event, like);
      replaced.add(date);
      if (repeat == nullptr && !date.is_date)
        part.called_off.emplace(uid, stream_named(course_of(whole)), date.utc());
      if (!is_cancelled(whole)) add(uid, *event, whole, {}, part);
    }
    for (const Component* event : series) {
      at_ = event;
      if (is_change(event)) continue;
      const bool is_named = !event->text(ICAL_SUMMARY_PROPERTY).empty();
      if (!times_.is_long_past(*event)) add(uid, *event, *event, replaced, part);
      if (!uid.empty() && is_named) note_whole(uid, *event, part);
    }
  }

  static void note_whole(const std::string& uid, const Component& event, Calendar& part) try {
    part.whole_events.emplace(uid, stream_named(course_of(event)));
  } catch (const std::invalid_argument&) {  // NOLINT(bugprone-empty-catch): it cannot have been booked
  }

  void add(const std::string& uid, const Component& event, const Component& whole, const Exceptions& replaced,
           Calendar& part) {
    if (is_cancelled(event)) return;
    if (is_all_day(event)) {
      ++part.all_day_events;
      return;
    }
    const std::map<sys_seconds, sys_seconds> spans = times_.spans_of(event, replaced);
    if (spans.empty()) return;
    const auto own_or_whole = [&](icalproperty_kind kind) -> const Component& {
      return event.first(kind) != nullptr || event.first(ICAL_SUMMARY_PROPERTY) != nullptr ? event : whole;
    };
    const bool is_told = !event.extension("X-HOLDFAST-STREAM").empty();
    std::map<std::string_view, std::string> cells{{"stream", course_of(is_told ? event : whole)},
                                                  {"title", summary_of(own_or_whole(ICAL_SUMMARY_PROPERTY))},
                                                  {"room", room_of(own_or_whole(ICAL_LOCATION_PROPERTY))},
                                                  {"from", format_time(spans.rbegin()->first)},
                                                  {"until", format_time(spans.rbegin()->second)}};
    BookedLecture booking = read_booking(
        [&](std::string_view name) { return cells.contains(name) ? cells[name] : shared_(name); });
    for (const auto& [from, until] : spans) {
      std::tie(booking.from, booking.until) = std::pair(from, until);
      part.lectures.push_back({event.line(), uid, booking});
    }
    require_within_limits(part);
  }

  const bool is_cancellation_;
  const Cell& shared_;
  Zones zones_;
  EventTimes times_;
  const Component* at_ = nullptr;  // the event that is being read
  Calendar calendar_;
};

}  // namespace

Calendar read_calendar(std::string_view text, sys_seconds now, const std::string& zone, const Cell& shared) {
  const Components parts = split_calendar(text);
  require_of_calendar(!parts.events.empty(), "has no events");
  Reader reader(parts, now, zone, shared);
  std::map<std::string, Series> by_uid;
  for (const Component& event : parts.events) {
    const std::string uid = event.text(ICAL_UID_PROPERTY);
    uid.empty() ? reader.read(uid, {&event}) : by_uid[uid].push_back(&event);
  }
  for (const auto& [uid, series] : by_uid) reader.read(uid, series);
  Calendar calendar = reader.finish();
  std::ranges::stable_sort(calendar.lectures, {}, &CalendarLecture::line);
  return calendar;
}

}  // namespace holdfast::inline control
