#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "service/config/keys.h"

namespace holdfast::inline service {

inline constexpr const char* kInstalledConfig = "/etc/holdfast/holdfast.toml";

// Where settings come from. Each source overrides the one before it.
struct Sources {
  std::filesystem::path file;                    // may be empty
  std::map<std::string, std::string> variables;  // the environment
  std::map<std::string, std::string> flags;      // by dotted key, such as "relay.listen"
};

std::map<std::string, std::string> read_environment();

// All throw std::invalid_argument with one line that names the key, where it was set, and the cause.
// The whole file is checked, whichever relay reads it.
Settings load_settings(const Sources& sources);
// The settings of each relay that the file lists, by rising id.
std::vector<RelaySettings> load_listed_relays(const Sources& sources);
// Each host of a campus that has a section in the file, as "relay-3".
std::vector<std::string> listed_hosts(const Sources& sources);
// The settings of each encoder that `fleet.encoder` names.
std::vector<EncoderSettings> load_listed_encoders(const Sources& sources);

}  // namespace holdfast::inline service
