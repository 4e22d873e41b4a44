#pragma once

#include <optional>

#include "service/settings/access_settings.h"
#include "service/settings/recorder_settings.h"
#include "service/settings/server_settings.h"

namespace holdfast::inline service {

// An encoder's input, as far as a relay that copies the source to it needs it.
struct ListedInput {
  std::string input;
  std::string passphrase;
};

struct RelaySettings {
  ServerSettings server;
  AccessSettings access;
  std::optional<std::uint32_t> id;  // drawn at random if not set
  bool is_listed = false;           // the file has a section for it
  std::string site;
  std::vector<std::string> encoders{"127.0.0.1:7400"};  // one or two
  std::string listen = "127.0.0.1:4433";                // UDP and TCP, for viewers
  std::string advertise;                                // HOST or HOST:PORT; by default, where it listens
  std::string page_url;                                 // fleet.url
  std::string fleet_listen;                             // UDP, for other servers; by default a free port
  std::string certificate;  // PEM files; without them it pins certificates of its own
  std::string private_key;
  std::uint32_t certificate_term_s = 5 * 86400;  // how long each pinned certificate serves
  std::optional<std::uint32_t> max_viewers;      // without it, egress and CPU are the only limits
  double egress_mbps = 0;                        // zero for default_egress_mbps()
  std::optional<std::uint32_t> threads;
  double drain_timeout_s = 20;
  std::string input;                        // an SRT listener, whose caller is copied to each encoder
  std::vector<ListedInput> encoder_inputs;  // in the order of `encoders`
  std::vector<ListedRelay> reachable;       // those that a student can dial with no more than the file says
  std::vector<std::string> neighbours;      // the fleet ports of a few other relays, as HOST:PORT
  std::uint32_t class_size = 0;
  std::vector<ListedRecorder> recorders;
  double recorders_mbps = 0;  // what those of them that share its host may take of its link
};

}  // namespace holdfast::inline service
