#pragma once

#include <string>

namespace holdfast::inline service {

// An item of control.calendars: a feed's address, and after a `#` what holds for all its lectures.
struct CalendarFeed {
  explicit CalendarFeed(const std::string& item) : url(item.substr(0, item.find('#'))) {
    if (url.size() < item.size()) query = item.substr(url.size() + 1);
    if (url.starts_with("webcal://") || url.starts_with("webcals://")) url.replace(0, url.find(':'), "https");
  }

  [[nodiscard]] bool is_on_the_web() const {
    return url.starts_with("https://") || url.starts_with("http://");
  }

  std::string url;    // often its password
  std::string query;  // as for POST /timetable
};

}  // namespace holdfast::inline service
