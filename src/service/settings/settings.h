#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/base/terms.h"

// What a server process is told when it starts. An empty text is "not set", and port 0 is "any free port".
namespace holdfast::inline service {

struct ServerSettings {
  std::string stream = "lecture";
  std::string fleet_secret;  // needed beyond loopback
  std::string admin_listen;  // HOST:PORT
  std::string admin_token;   // needed beyond loopback
  std::string records;       // a folder
  std::string log_level = "info";
};

// Who may watch. With no signing keys, everyone may.
struct AccessSettings {
  std::vector<std::string> signing_keys;          // the first signs, and all verify
  std::vector<std::string> platform_secrets;      // a learning platform's HS256 secrets
  std::vector<std::string> platform_public_keys;  // its RS256 or ES256 keys, as PEM or JWKS files
  std::string platform_issuer;
  std::string platform_audience;
  std::uint32_t max_devices = 2;  // for each personal ticket
  std::uint32_t visit_hours = 4;  // how long a viewer who came in on a good ticket may stay
  std::string caption_token;      // lets its holder post captions, and nothing else
};

// One [relays.ID] section, as far as other servers need it.
struct ListedRelay {
  std::uint32_t id = 0;
  std::string site;
  std::string advertise;
};

struct EncoderSettings {
  // Where it stands in `encoders`.
  [[nodiscard]] std::uint32_t index() const { return id.value_or(1) - 1; }

  ServerSettings server;
  std::optional<std::uint32_t> id;                      // 1 or 2
  std::vector<std::string> encoders{"127.0.0.1:7400"};  // where others reach it, and the other one if any
  std::string listen = "127.0.0.1:7400";                // UDP, for relays
  std::string input;                              // what FFmpeg opens; without it the stream is synthetic
  std::string audio_input;                        // if set, sound comes from here instead
  std::string input_passphrase;                   // for SRT
  std::string save_stream;                        // an IVF file to write the AV1 stream to
  std::optional<std::int64_t> screen_started_us;  // on the wall clock; by default, when the encoder starts
  double max_mbps = kDefaultMaxMbps;
  std::optional<std::uint32_t> playout_ms;
  std::string site;
  std::vector<std::uint32_t> voters;  // sorted; among `relays`
  std::vector<ListedRelay> relays;    // those that the fleet should have
};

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
  std::uint32_t threads = 1;
  double drain_timeout_s = 20;
  std::string input;                        // an SRT listener, whose caller is copied to each encoder
  std::vector<ListedInput> encoder_inputs;  // in the order of `encoders`
  std::vector<ListedRelay> reachable;       // those that a student can dial with no more than the file says
  std::vector<std::string> neighbours;      // the fleet ports of a few other relays, as HOST:PORT
};

}  // namespace holdfast::inline service
