#pragma once

#include <optional>
#include <set>

#include "control/calendar/calendar.h"
#include "control/calendar/zones.h"

namespace holdfast::inline control {

// The starts that an EXDATE or a RECURRENCE-ID takes out of a repeat.
class Exceptions {
 public:
  void add(const Moment& moment);
  [[nodiscard]] bool has(const Moment& start) const;

 private:
  std::set<sys_seconds> instants_;
  std::set<std::chrono::local_days> days_;
};

// Works out when events are on. Each method throws std::invalid_argument with the cause.
class EventTimes {
 public:
  // `usual_zone` is for times that name none.
  EventTimes(sys_seconds now, Zones& zones, std::string usual_zone)
      : now_(now), zones_(zones), usual_zone_(std::move(usual_zone)) {}

  // By its clock alone, so that no flaw of an old event matters.
  [[nodiscard]] bool is_long_past(const Component& event) const;
  Moment start_of(const Component& event);
  // Of an event that takes the place of one of a repeat. A time that names no zone has that of `like`.
  Moment replaced_by(const Component& event, const Moment& like);
  // The ends, by their starts, of those that are not over.
  std::map<sys_seconds, sys_seconds> spans_of(const Component& event, Exceptions exceptions);

  [[nodiscard]] bool has_passed_horizon() const { return has_passed_horizon_; }
  // The repeats so far have had more starts than it takes, past ones too.
  [[nodiscard]] bool is_spent() const;

 private:
  Moment read(icalproperty* property, const icaltimetype& time, const std::optional<Moment>& like = {});
  std::chrono::seconds length_of(const Component& event, const Moment& start);
  std::vector<Moment> repeats(icalrecurrencetype rule, const Moment& start);

  sys_seconds now_;
  Zones& zones_;
  std::string usual_zone_;
  bool has_passed_horizon_ = false;
  std::size_t steps_ = 0;
};

}  // namespace holdfast::inline control
