#pragma once

#include <chrono>
#include <map>

#include "control/calendar/components.h"

namespace holdfast::inline control {

using std::chrono::local_seconds;

// It throws std::invalid_argument if there is no such day or time.
local_seconds clock_of(const icaltimetype& time);
// With no zone.
icaltimetype ical_time(local_seconds clock);

// A time as an event gives it.
struct Moment {
  local_seconds clock;
  icaltimezone* zone = nullptr;
  bool is_date = false;

  [[nodiscard]] std::chrono::sys_seconds utc() const;
};

// Throws std::invalid_argument unless the rule has at most 24 times on a day, as libical would take hours
// over some others.
void require_slow_rule(const icalrecurrencetype& rule);

// A name of IANA's or of Windows' goes by the system's rules, which are newer than a file's copy of them. Any
// other goes by the file's VTIMEZONE.
class Zones {
 public:
  explicit Zones(const std::vector<Component>& described);

  // Throws std::invalid_argument with the cause.
  icaltimezone* named(const std::string& name);

 private:
  icaltimezone* from_description(const std::string& name);

  std::map<std::string, const Component*> described_;
  std::map<std::string, icaltimezone*> found_;
  std::vector<std::unique_ptr<icaltimezone, void (*)(icaltimezone*)>> own_;
};

}  // namespace holdfast::inline control
