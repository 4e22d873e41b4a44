#pragma once

#include <string>
#include <vector>

#include "service/settings/server_settings.h"

namespace holdfast::inline service {

// The learning platform whose LTI 1.3 launches are taken.
struct LtiSettings {
  std::string issuer;  // empty if there is none
  std::string client_id;
  std::vector<std::string> deployments;
  std::string auth_url;
  std::string keys_url;

  friend bool operator==(const LtiSettings&, const LtiSettings&) = default;
};

struct ControlSettings {
  ServerSettings server;                  // its `admin_listen` is control.listen
  std::string token;                      // lets its holder change the timetable, and have links and keys
  std::vector<std::string> signing_keys;  // the first signs bulletins and links
  std::string database;  // a postgresql:// URL, or an SQLite file; by default one in the state folder
  // How long each student's minutes are kept. It is off at zero, since they are personal data: set it where
  // the institution needs them, and has told its students. See journal/sign-in.md.
  std::uint32_t attendance_days = 0;
  std::vector<std::string> calendars;  // each as for a CalendarFeed
  std::uint32_t calendar_period_s = 300;
  LtiSettings lti;
  std::string page_url;  // fleet.url
};

}  // namespace holdfast::inline service
