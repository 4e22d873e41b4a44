#include "control/calendar/event_times.h"

#include <utility>

namespace holdfast::inline control {
namespace {

using namespace std::chrono;

constexpr std::size_t kMostSteps = 2'000'000;
// No zone is a day from UTC.
constexpr days kPastInAnyZone{2};
constexpr local_days kFirstRepeat{1990y / 1 / 1};

local_seconds as_clock(sys_seconds time) {
  return local_seconds(time.time_since_epoch());
}

// libical leaves out a property that it cannot read, and notes that in one of its own.
void require_readable(const Component& event) {
  for (icalproperty* error : event.all(ICAL_XLICERROR_PROPERTY)) {
    const std::string text = icalproperty_get_xlicerror(error);
    for (const std::string name :
         {"DTSTART", "DTEND", "DURATION", "RRULE", "RDATE", "EXDATE", "RECURRENCE-ID"}) {
      require_of_calendar(text.starts_with("No value for") || text.find(name) == std::string::npos,
                          name + ": cannot be read");
    }
  }
  require_of_calendar(event.first(ICAL_DTSTART_PROPERTY) != nullptr, "has no DTSTART");
  require_of_calendar(event.first(ICAL_EXRULE_PROPERTY) == nullptr,
                      "EXRULE: is not read; give EXDATE instead");
}

}  // namespace

// Some releases of Outlook name a day by its midnight.
void Exceptions::add(const Moment& moment) {
  if (!moment.is_date) instants_.insert(moment.utc());
  const local_days day = floor<days>(moment.clock);
  if (moment.is_date || (day == moment.clock && moment.zone != icaltimezone_get_utc_timezone()))
    days_.insert(day);
}

bool Exceptions::has(const Moment& start) const {
  return days_.contains(floor<days>(start.clock)) || instants_.contains(start.utc());
}

bool EventTimes::is_spent() const {
  return steps_ > kMostSteps;
}

bool EventTimes::is_long_past(const Component& event) const {
  for (const auto kind :
       {ICAL_RRULE_PROPERTY, ICAL_RDATE_PROPERTY, ICAL_RECURRENCEID_PROPERTY, ICAL_XLICERROR_PROPERTY}) {
    if (event.first(kind) != nullptr) return false;
  }
  const icalproperty* start = event.first(ICAL_DTSTART_PROPERTY);
  return start != nullptr && clock_of(icalproperty_get_dtstart(start)) < as_clock(now_) - kPastInAnyZone;
}

Moment EventTimes::read(icalproperty* property, const icaltimetype& time, const std::optional<Moment>& like) {
  const local_seconds clock = clock_of(time);
  if (time.is_date != 0) return {clock, like ? like->zone : nullptr, true};
  if (icaltime_is_utc(time) != 0) return {clock, icaltimezone_get_utc_timezone()};
  const icalparameter* zone = icalproperty_get_first_parameter(property, ICAL_TZID_PARAMETER);
  if (const char* name = zone == nullptr ? nullptr : icalparameter_get_tzid(zone))
    return {clock, zones_.named(name)};
  if (like) return {clock, like->zone};
  require_of_calendar(!usual_zone_.empty(), "its time names no zone; give one, as in --zone Europe/Paris");
  return {clock, zones_.named(usual_zone_)};
}

Moment EventTimes::start_of(const Component& event) {
  require_readable(event);
  icalproperty* start = event.first(ICAL_DTSTART_PROPERTY);
  return read(start, icalproperty_get_dtstart(start));
}

Moment EventTimes::replaced_by(const Component& event, const Moment& like) {
  icalproperty* id = event.first(ICAL_RECURRENCEID_PROPERTY);
  require_of_calendar(icalproperty_get_first_parameter(id, ICAL_RANGE_PARAMETER) == nullptr,
                      "RECURRENCE-ID: a RANGE is not read; end the repeat there, and begin another");
  return read(id, icalproperty_get_recurrenceid(id), like);
}

seconds EventTimes::length_of(const Component& event, const Moment& start) {
  if (icalproperty* end = event.first(ICAL_DTEND_PROPERTY))
    return read(end, icalproperty_get_dtend(end), start).utc() - start.utc();
  const icalproperty* length = event.first(ICAL_DURATION_PROPERTY);
  return seconds(length == nullptr ? 0 : icaldurationtype_as_int(icalproperty_get_duration(length)));
}

// The rule runs on the wall clock, so that a lecture keeps its hour in summer. `start` counts as its first.
std::vector<Moment> EventTimes::repeats(icalrecurrencetype rule, const Moment& start) {
  require_slow_rule(rule);
  require_of_calendar(start.clock >= kFirstRepeat, "RRULE: must not begin before 1990");
  sys_seconds last = sys_seconds::max();
  if (icaltime_is_null_time(rule.until) == 0) {
    icaltimezone* zone = icaltime_is_utc(rule.until) != 0 ? icaltimezone_get_utc_timezone() : start.zone;
    last = Moment{clock_of(rule.until) + (rule.until.is_date != 0 ? 24h - 1s : 0s), zone}.utc();
  }
  const sys_seconds horizon = now_ + kCalendarHorizon;
  int left = rule.count > 0 ? std::exchange(rule.count, 0) - 1 : INT32_MAX;
  rule.until = ical_time(as_clock(std::min(last, horizon + kCalendarHorizon)) + kPastInAnyZone);
  const std::unique_ptr<icalrecur_iterator, void (*)(icalrecur_iterator*)> dates(
      icalrecur_iterator_new(rule, ical_time(start.clock)), icalrecur_iterator_free);
  require_of_calendar(dates != nullptr, "RRULE: cannot be read, or fits no day");
  std::vector<Moment> starts;
  for (icaltimetype time = icalrecur_iterator_next(dates.get());
       left > 0 && icaltime_is_null_time(time) == 0 && ++steps_ <= kMostSteps;
       time = icalrecur_iterator_next(dates.get())) {
    const Moment next{clock_of(time), start.zone};
    if (next.clock <= start.clock) continue;
    --left;
    if (next.clock < as_clock(now_) - kPastInAnyZone) continue;
    if (next.utc() > std::min(last, horizon)) {
      has_passed_horizon_ = has_passed_horizon_ || next.utc() <= last;
      break;
    }
    starts.push_back(next);
  }
  return starts;
}

std::map<sys_seconds, sys_seconds> EventTimes::spans_of(const Component& event, Exceptions exceptions) {
  const Moment first = start_of(event);
  const seconds length = length_of(event, first);
  std::map<sys_seconds, sys_seconds> spans;
  const auto add = [&](const Moment& start, seconds own_length) {
    if (start.utc() + own_length <= now_ || exceptions.has(start)) return;
    require_of_calendar(own_length >= 1min && own_length <= kLongestLecture,
                        "must last 1 minute to 24 hours, by its DTEND or DURATION");
    spans[start.utc()] = start.utc() + own_length;
  };
  // Some programs give a changed date the rule of its whole repeat too.
  if (event.first(ICAL_RECURRENCEID_PROPERTY) != nullptr) {
    add(first, length);
    return spans;
  }
  for (icalproperty* each : event.all(ICAL_EXDATE_PROPERTY))
    exceptions.add(read(each, icalproperty_get_exdate(each), first));
  add(first, length);
  for (icalproperty* each : event.all(ICAL_RRULE_PROPERTY)) {
    for (const Moment& start : repeats(icalproperty_get_rrule(each), first)) add(start, length);
  }
  for (icalproperty* each : event.all(ICAL_RDATE_PROPERTY)) {
    const auto [time, period] = icalproperty_get_rdate(each);
    const bool is_period = icaltime_is_null_time(time) != 0;
    Moment start = read(each, is_period ? period.start : time, first);
    if (start.is_date) start.clock += first.clock - floor<days>(first.clock);
    if (!is_period) {
      add(start, length);
    } else if (icaltime_is_null_time(period.end) != 0) {
      add(start, seconds(icaldurationtype_as_int(period.duration)));
    } else {
      add(start, read(each, period.end, start).utc() - start.utc());
    }
  }
  return spans;
}

}  // namespace holdfast::inline control
