#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/base/ids.h"

namespace holdfast::inline service {

struct ServerSettings {
  [[nodiscard]] bool is_of_campus() const { return !control.empty(); }
  // What presenters' keys follow from.
  [[nodiscard]] std::string presenters_secret() const { return fleet_secret + input_secret; }

  std::string stream = "lecture";
  std::string fleet_secret;  // needed beyond loopback
  std::string input_secret;  // a campus's relays and recorders lack it
  std::string admin_listen;  // HOST:PORT
  std::string admin_token;   // needed beyond loopback
  std::string records;       // a folder
  std::string state_dir;     // a folder for what must outlast a restart
  std::string log_level = "info";
  std::vector<std::string> control;       // each control host, as HOST:PORT
  std::vector<std::string> control_keys;  // the public halves of those that it signs with
  LectureId lecture{};                    // if set, the server is of this one lecture for good
};

// One [relays.ID] section, as far as other servers need it.
struct ListedRelay {
  std::uint32_t id = 0;
  std::string site;
  std::string advertise;
  bool copies_source = false;  // it has an input
};

}  // namespace holdfast::inline service
