#pragma once

#include <optional>

#include "service/settings/access_settings.h"
#include "service/settings/server_settings.h"

namespace holdfast::inline service {

// Another recorder, as far as servers and commands need it.
struct ListedRecorder {
  std::uint32_t id = 0;
  std::string address;  // HOST:PORT
  std::string url;      // for students
};

struct RecorderSettings {
  ServerSettings server;
  AccessSettings access;
  std::optional<std::uint32_t> id;
  std::string site;
  std::string address = "127.0.0.1:7405";  // UDP for relays; TCP for other recorders and the operator
  std::string listen = "127.0.0.1:8443";   // TCP, for students
  std::string advertise;                   // HOST or HOST:PORT; by default, where it listens
  std::string certificate;
  std::string private_key;
  std::string dir;
  double keep_days = 0;    // zero for good
  double egress_mbps = 0;  // zero for most of default_egress_mbps(), or what a relay beside it leaves
  static constexpr double kMbpsBesideARelay = 100;
  std::string url;
  std::vector<ListedRecorder> listed;  // each that has a section in the file
};

}  // namespace holdfast::inline service
