#pragma once

#include <cstdint>
#include <string>

namespace holdfast::inline service {

struct ServerSettings {
  std::string stream = "lecture";
  std::string fleet_secret;  // needed beyond loopback
  std::string admin_listen;  // HOST:PORT
  std::string admin_token;   // needed beyond loopback
  std::string records;       // a folder
  std::string state_dir;     // a folder for what must outlast a restart
  std::string log_level = "info";
};

// One [relays.ID] section, as far as other servers need it.
struct ListedRelay {
  std::uint32_t id = 0;
  std::string site;
  std::string advertise;
  bool copies_source = false;  // it has an input
};

}  // namespace holdfast::inline service
