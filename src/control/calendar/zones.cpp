#include "control/calendar/zones.h"

#include <unicode/ucal.h>

#include <algorithm>
#include <array>

namespace holdfast::inline control {
namespace {

using namespace std::chrono;

constexpr std::size_t kLongestName = 100;
constexpr std::size_t kMostOwnZones = 20;
constexpr int kMostRulesOfAZone = 40;

bool has_several(const short* values) {
  return values[0] != ICAL_RECURRENCE_ARRAY_MAX && values[1] != ICAL_RECURRENCE_ARRAY_MAX;
}

// Empty if Windows has no such zone.
std::string iana_name_of(const std::string& windows_name) {
  const std::u16string wide(windows_name.begin(), windows_name.end());
  std::array<char16_t, kLongestName> name{};
  UErrorCode error = U_ZERO_ERROR;
  const int size = ucal_getTimeZoneIDForWindowsID(wide.data(), static_cast<int>(wide.size()), nullptr,
                                                  name.data(), name.size(), &error);
  return U_SUCCESS(error) != 0 ? std::string(name.begin(), name.begin() + size) : "";
}

// A name such as EST stands for other rules in some files than in the system.
icaltimezone* system_zone(const std::string& name) {
  if (name == "UTC" || name == "Etc/UTC") return icaltimezone_get_utc_timezone();
  // libical makes a path of it.
  const auto is_of_name = [](unsigned char c) {
    return isalnum(c) != 0 || c == '/' || c == '_' || c == '-' || c == '+';
  };
  const std::string iana = iana_name_of(name);
  if (iana.empty() && (name.find('/') == std::string::npos || !std::ranges::all_of(name, is_of_name)))
    return nullptr;
  icaltimezone* zone = icaltimezone_get_builtin_timezone(iana.empty() ? name.c_str() : iana.c_str());
  return zone != nullptr && icaltimezone_get_component(zone) != nullptr ? zone : nullptr;
}

bool is_sound(icalcomponent* zone) {
  int rules = 0;
  icalcomponent* part = icalcomponent_get_first_component(zone, ICAL_ANY_COMPONENT);
  if (part == nullptr || icalcomponent_count_errors(zone) > 0) return false;
  for (; part != nullptr; part = icalcomponent_get_next_component(zone, ICAL_ANY_COMPONENT)) {
    for (const auto needed : {ICAL_DTSTART_PROPERTY, ICAL_TZOFFSETFROM_PROPERTY, ICAL_TZOFFSETTO_PROPERTY}) {
      if (icalcomponent_count_properties(part, needed) != 1) return false;
    }
    clock_of(icalproperty_get_dtstart(icalcomponent_get_first_property(part, ICAL_DTSTART_PROPERTY)));
    for (icalproperty* each = icalcomponent_get_first_property(part, ICAL_RRULE_PROPERTY); each != nullptr;
         each = icalcomponent_get_next_property(part, ICAL_RRULE_PROPERTY)) {
      const icalrecurrencetype rule = icalproperty_get_rrule(each);
      require_slow_rule(rule);
      if (++rules > kMostRulesOfAZone || rule.freq != ICAL_YEARLY_RECURRENCE || has_several(rule.by_month) ||
          has_several(rule.by_day) || has_several(rule.by_hour))
        return false;
    }
  }
  return true;
}

}  // namespace

local_seconds clock_of(const icaltimetype& time) {
  const year_month_day date = year(time.year) / time.month / time.day;
  const auto is_within = [](int value, int most) { return value >= 0 && value <= most; };
  require_of_calendar(date.ok() && time.year > 0 && is_within(time.hour, 24) && is_within(time.minute, 59) &&
                          is_within(time.second, 60),
                      "has a day or a time that does not exist");
  return local_days(date) + hours(time.hour) + minutes(time.minute) + seconds(time.second);
}

icaltimetype ical_time(local_seconds clock) {
  const year_month_day date(floor<days>(clock));
  const hh_mm_ss time(clock - floor<days>(clock));
  return {.year = static_cast<int>(date.year()),
          .month = static_cast<int>(static_cast<unsigned>(date.month())),
          .day = static_cast<int>(static_cast<unsigned>(date.day())),
          .hour = static_cast<int>(time.hours().count()),
          .minute = static_cast<int>(time.minutes().count()),
          .second = static_cast<int>(time.seconds().count())};
}

sys_seconds Moment::utc() const {
  // libical works a zone's rules out for every year up to the one that is asked for.
  icaltimetype time = ical_time(std::min<local_seconds>(clock, local_days(2100y / 1 / 1)));
  return sys_seconds(clock.time_since_epoch()) - seconds(icaltimezone_get_utc_offset(zone, &time, nullptr));
}

void require_slow_rule(const icalrecurrencetype& rule) {
  require_of_calendar(rule.freq >= ICAL_DAILY_RECURRENCE && rule.freq <= ICAL_YEARLY_RECURRENCE &&
                          !has_several(rule.by_minute) && !has_several(rule.by_second) &&
                          rule.rscale == nullptr,
                      "RRULE: must repeat by days, weeks, months or years of the Gregorian calendar");
}

Zones::Zones(const std::vector<Component>& described) {
  for (const Component& zone : described) described_[zone.text(ICAL_TZID_PROPERTY)] = &zone;
}

icaltimezone* Zones::from_description(const std::string& name) {
  const auto described = described_.find(name);
  if (described == described_.end()) return name == "GMT" ? icaltimezone_get_utc_timezone() : nullptr;
  require_of_calendar(
      own_.size() < kMostOwnZones && is_sound(described->second->get()),
      "the VTIMEZONE of line " + std::to_string(described->second->line()) + " cannot be read");
  icaltimezone* zone =
      own_.emplace_back(icaltimezone_new(), [](icaltimezone* own) { icaltimezone_free(own, 1); }).get();
  icaltimezone_set_component(zone, icalcomponent_new_clone(described->second->get()));
  return zone;
}

icaltimezone* Zones::named(const std::string& name) {
  icaltimezone*& zone = found_[name];
  if (zone == nullptr && name.size() <= kLongestName) zone = system_zone(name);
  if (zone == nullptr && !name.empty()) zone = from_description(name);
  require_of_calendar(zone != nullptr, "the time zone \"" + name.substr(0, kLongestName) +
                                           "\" is not known; name one such as Europe/Paris");
  return zone;
}

}  // namespace holdfast::inline control
