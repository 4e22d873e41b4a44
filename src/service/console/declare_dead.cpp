#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "service/console/admin_client.h"
#include "service/console/console.h"

namespace holdfast::inline service {

void declare_dead(const Sources& sources, std::uint32_t dead, const std::string& admin, std::ostream& out) {
  const std::uint32_t living = 3 - dead;
  Settings settings = load_settings(sources);
  const std::vector<EncoderSettings> encoders = load_listed_encoders(sources);
  if (encoders.size() < 2)
    throw std::invalid_argument("fleet.encoder names one encoder, which needs no votes");
  settings.relay.id.reset();
  settings.encoder = encoders.at(living - 1);
  const AdminClient encoder(sources, settings, admin);
  const nlohmann::json status = encoder.status();
  // Both hosts have the same loopback address.
  if (status.value("/encoder/id"_json_pointer, 0U) != living) {
    throw ServerError(fmt::format("{0} is not encoder {1}; run this on the host of encoder {1}",
                                  encoder.address(), living));
  }
  encoder.declare_peer_dead(status.value("challenge", ""));
  out << fmt::format(
      "Encoder {} now makes key frames with no votes, until it hears encoder {} or restarts.\n", living,
      dead);
}

}  // namespace holdfast::inline service
