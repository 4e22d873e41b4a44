#include "lab/trial/fleet_config.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "transport/net/addresses.h"

namespace holdfast::inline lab {

// A JSON string, or a list of them, is good TOML too.
FleetConfig::FleetConfig(const std::vector<Address>& encoders, const std::vector<ListedRelay>& relays)
    : file_(check_system(memfd_create("holdfast.toml", MFD_CLOEXEC), "cannot make the fleet's config")) {
  using nlohmann::json;
  json addresses;
  for (const Address& encoder : encoders) addresses.push_back(format_address(encoder));
  std::string text = fmt::format("[fleet]\nencoder = {}\n", addresses.dump());
  for (const ListedRelay& relay : relays) {
    text += fmt::format("[relays.{}]\nsite = {}\n", relay.id, json(relay.site).dump());
    if (!relay.advertise.empty()) text += fmt::format("advertise = {}\n", json(relay.advertise).dump());
  }
  const bool is_written = write(file_.get(), text.data(), text.size()) == std::ssize(text);
  check_system(is_written ? 0 : -1, "cannot write the fleet's config");
}

std::string FleetConfig::flag() const {
  return fmt::format("--config=/proc/{}/fd/{}", getpid(), file_.get());
}

}  // namespace holdfast::inline lab
