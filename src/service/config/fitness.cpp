#include "service/config/fitness.h"

#include <fmt/format.h>

#include <algorithm>

#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

void require_credential(std::string_view key, const std::string& address, std::string_view credential,
                        bool is_set) {
  if (is_set || address.empty() || is_loopback(parse_advertised(address, 1).value())) return;
  throw std::invalid_argument(fmt::format(
      "{} = {} is beyond loopback, which needs {}; `holdfast init` writes a file that has it, for --config",
      key, address, credential));
}

void require_together(bool is_set, std::string_view key, bool other_is_set, std::string_view other) {
  if (is_set && !other_is_set) throw std::invalid_argument(fmt::format("{} needs {} too", key, other));
}

}  // namespace

std::vector<std::uint32_t> unlisted_voters(const EncoderSettings& settings) {
  std::vector<std::uint32_t> voters = settings.voters;
  std::erase_if(voters, [&](std::uint32_t voter) {
    return std::ranges::count(settings.relays, voter, &ListedRelay::id) > 0;
  });
  return voters;
}

void require_listed_voters(const EncoderSettings& settings) {
  const std::vector<std::uint32_t> unlisted = unlisted_voters(settings);
  if (unlisted.empty()) return;
  throw std::invalid_argument(fmt::format(
      "fleet.voters names relay {0}, which has no [relays.{0}] section; name another relay in its "
      "place or take it out, then restart the standby and the leader",
      unlisted.front()));
}

void require_fit(const EncoderSettings& settings) {
  const ServerSettings& server = settings.server;
  require_credential("encoder.listen", settings.listen, "fleet.secret", !server.fleet_secret.empty());
  for (const std::string& encoder : settings.encoders) {
    require_credential("fleet.encoder", encoder, "fleet.secret", !server.fleet_secret.empty());
  }
  if (settings.index() >= settings.encoders.size()) {
    throw std::invalid_argument("--id 2 needs a second address in fleet.encoder");
  }
  if (settings.encoders.size() == 2 && !settings.id) {
    throw std::invalid_argument("fleet.encoder names two encoders, so give this one --id 1 or --id 2");
  }
  if (settings.encoders.size() == 2 && settings.relays.empty()) {
    throw std::invalid_argument(
        "two encoders need the relays listed as [relays.N], since some of them vote on key frames");
  }
  if ((settings.generation == 0) != settings.replaces.empty()) {
    throw std::invalid_argument(
        "to move an encoder, give both encoder.generation, which is higher than the old host's, and "
        "encoder.replaces, which is that host's address");
  }
  if (!settings.needs_most_voters() && settings.key_consent != "either")
    throw std::invalid_argument(R"(fleet.key_consent must be "either" or "voters")");
  if (settings.needs_most_voters() && settings.relays.empty())
    throw std::invalid_argument(R"(fleet.key_consent = "voters" needs the relays listed as [relays.N])");
  // A retired voter is one that never answers, which is no reason to stay down while the rest can decide.
  if (2 * unlisted_voters(settings).size() >= settings.voters.size()) require_listed_voters(settings);
  require_credential("encoder.admin_listen", server.admin_listen, "fleet.admin_token",
                     !server.admin_token.empty());
}

void require_fit(const ControlSettings& settings) {
  const ServerSettings& server = settings.server;
  if (server.admin_listen.empty()) throw std::invalid_argument("control.address is not set");
  require_credential("control.address", server.admin_listen, "fleet.admin_token",
                     !server.admin_token.empty());
  // The admin token only reads, since every scrape carries it.
  require_together(!server.admin_token.empty(), "with fleet.admin_token, control.address",
                   !settings.token.empty(), "control.token");
  for (const auto& [stream, encoders] : settings.encoders) {
    for (const std::string& encoder : encoders)
      require_credential("fleet.encoder", encoder, "fleet.secret", !server.fleet_secret.empty());
  }
}

void require_fit(const RelaySettings& settings) {
  const ServerSettings& server = settings.server;
  const AccessSettings& access = settings.access;
  const bool has_secret = !server.fleet_secret.empty();
  const bool has_keys = !access.signing_keys.empty();
  require_credential("relay.listen", settings.listen, "access.signing_keys", has_keys);
  require_credential("relay.advertise", settings.advertise, "access.signing_keys", has_keys);
  require_credential("relay.listen", settings.listen, "fleet.secret", has_secret);
  require_credential("relay.fleet_listen", settings.fleet_listen, "fleet.secret", has_secret);
  for (const std::string& encoder : settings.encoders) {
    require_credential("fleet.encoder", encoder, "fleet.secret", has_secret);
  }
  for (const StreamSettings& stream : settings.other_streams) {
    for (const std::string& encoder : stream.encoders)
      require_credential("streams." + stream.name + ".encoder", encoder, "fleet.secret", has_secret);
  }
  require_credential("relay.admin_listen", server.admin_listen, "fleet.admin_token",
                     !server.admin_token.empty());

  require_together(is_wildcard(parse_host_port(settings.listen).value()), "relay.listen on every address",
                   !settings.advertise.empty(), "relay.advertise");
  // The fleet would count its seats, and send students to their own machines.
  if (settings.max_viewers != 0 && settings.advertise.empty() &&
      is_loopback(parse_host_port(settings.listen).value()) &&
      !is_loopback(parse_host_port(settings.encoders.front()).value())) {
    throw std::invalid_argument(
        fmt::format("students cannot reach relay.listen = {}; give --id N for a [relays.N] section that has "
                    "listen and advertise",
                    settings.listen));
  }
  require_together(!settings.certificate.empty(), "relay.certificate", !settings.private_key.empty(),
                   "relay.private_key");
  require_together(!settings.private_key.empty(), "relay.private_key", !settings.certificate.empty(),
                   "relay.certificate");
  const bool has_platform = !access.platform_secrets.empty() || !access.platform_public_keys.empty();
  require_together(has_platform, "a platform's key", !access.platform_audience.empty(),
                   "access.platform_audience");
  require_together(has_platform, "a platform's key", has_keys, "access.signing_keys");
}

}  // namespace holdfast::inline service
