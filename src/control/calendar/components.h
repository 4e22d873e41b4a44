#pragma once

#include <libical/ical.h>

#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

namespace holdfast::inline control {

inline void require_of_calendar(bool holds, const std::string& cause) {
  if (!holds) throw std::invalid_argument(cause);
}

// One VEVENT or VTIMEZONE, or the calendar's own properties.
class Component {
 public:
  Component(std::size_t line, const std::string& text);

  [[nodiscard]] std::size_t line() const { return line_; }
  [[nodiscard]] icalcomponent* get() const { return parsed_.get(); }
  [[nodiscard]] icalproperty* first(icalproperty_kind kind) const;
  [[nodiscard]] std::vector<icalproperty*> all(icalproperty_kind kind) const;
  // These two are empty if it has none.
  [[nodiscard]] std::string text(icalproperty_kind kind) const;
  [[nodiscard]] std::string extension(std::string_view name) const;

 private:
  std::size_t line_;
  std::unique_ptr<icalcomponent, void (*)(icalcomponent*)> parsed_;
};

struct Components {
  std::string method;
  std::string zone;  // X-WR-TIMEZONE
  std::vector<Component> zones;
  std::vector<Component> events;
};

// libical gives no line numbers, takes a text that is cut short, and nests without a bound. So it gets one
// component at a time. Throws std::invalid_argument with the cause.
Components split_calendar(std::string_view text);

}  // namespace holdfast::inline control
