#pragma once

#include <optional>

#include "service/settings/server_settings.h"

namespace holdfast::inline service {

inline constexpr std::uint32_t kMaxPoolHostId = 1'000'000;

struct AgentSettings {
  ServerSettings server;
  std::optional<std::uint32_t> id;
  std::string site;
  std::string address = "127.0.0.1:7500";  // with the first of its encoders' ports
  std::uint32_t ports = 256;
  std::optional<std::uint32_t> max_leaders;  // by default it follows from the cores
  std::uint32_t threads = 4;                 // of each encoder
  std::optional<std::uint32_t> playout_ms;
  double least_mbps = 0;  // as an encoder's
};

struct IngestSettings {
  ServerSettings server;
  std::optional<std::uint32_t> id;
  std::string listen = "127.0.0.1:9000";
  std::string advertise;    // HOST or HOST:PORT that presenters call
  std::string page_listen;  // on TCP; by default as `listen`
  // These let in halls that cannot send SRT. They are off since each is one more open port, and RTMP sends
  // its key in the clear. Set only those that a hall needs. See journal/ingest.md.
  std::string rtmp_listen;
  std::string rtmps_listen;
  std::string whip_listen;  // on TCP and UDP
  std::string certificate;
  std::string private_key;
};

}  // namespace holdfast::inline service
