#pragma once

#include <map>
#include <string>
#include <vector>

#include "service/settings/server_settings.h"

namespace holdfast::inline service {

struct ControlSettings {
  ServerSettings
      server;         // its `admin_listen` is control.address, and is empty if the fleet has no such service
  std::string token;  // lets its holder change the timetable
  std::string database;                                      // by default in the state folder
  std::map<std::string, std::vector<std::string>> encoders;  // of each stream, as HOST:PORT
};

}  // namespace holdfast::inline service
