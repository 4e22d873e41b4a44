#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "service/settings/control_settings.h"
#include "service/settings/pool_settings.h"
#include "service/settings/recorder_settings.h"
#include "service/settings/settings.h"

namespace holdfast::inline service {

struct Settings {
  std::string url;               // the one address that students open
  std::uint32_t class_size = 0;  // the most viewers that are expected; zero if it is not known
  EncoderSettings encoder;
  RelaySettings relay;
  ControlSettings control;
  AgentSettings agent;
  IngestSettings ingest;
  RecorderSettings recorder;
};

// What a value must look like, beyond its type.
enum class Form : std::uint8_t {
  kAny,
  kName,
  kLabel,
  kSecret,
  kPublicKey,
  kId,
  kPath,
  kInput,  // a path, a URL or a device
  kListen,
  kPeer,
  kAdvertised,
  kUrl,
  kSecureUrl,  // with any path
  kFeed,
  kLevel
};

// One setting: a key of the file, an environment variable, and perhaps a flag.
struct Key {
  std::string_view section;
  std::string_view name;
  std::variant<std::string*, std::vector<std::string>*, std::uint32_t*, std::optional<std::uint32_t>*,
               double*, std::vector<std::uint32_t>*>
      field;
  Form form{};
  std::string_view help;  // a key without it has no flag: secrets must stay out of process lists
  double least = 0;
  double most = 0;

  [[nodiscard]] std::string dotted() const;
  [[nodiscard]] std::string flag() const;
  [[nodiscard]] std::string variable() const;

  [[nodiscard]] bool is_list() const;
  [[nodiscard]] bool is_number() const;
  [[nodiscard]] bool is_id_list() const;
  // Each throws std::invalid_argument with the cause, which never quotes a secret.
  void set(std::string_view text) const;
  void set_number(double number) const;
  void set_ids(const std::vector<double>& numbers) const;
  void set_list(const std::vector<std::string>& texts) const;
};

// Every key, bound to its field of `settings`. Those of [fleet] that both servers read are bound to the
// relay's copy.
std::vector<Key> bind_keys(Settings& settings);
// Its parts: [fleet], [access] and [control], [encoder], [relay], [agent] and [ingest], and [recorder].
std::vector<Key> bind_fleet_keys(Settings& settings);
std::vector<Key> bind_encoder_keys(EncoderSettings& encoder);
std::vector<Key> bind_relay_keys(RelaySettings& relay);
std::vector<Key> bind_pool_keys(AgentSettings& agent, IngestSettings& ingest);
std::vector<Key> bind_recorder_keys(RecorderSettings& recorder);

}  // namespace holdfast::inline service
