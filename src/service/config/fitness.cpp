#include "service/config/fitness.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "control/bulletin/control_key.h"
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

void require_campus(std::string_view role, const ServerSettings& server) {
  require_together(true, role, server.is_of_campus(), "control.address");
  require_together(true, role, !server.control_keys.empty(), "control.public_keys");
  for (const std::string& address : server.control) {
    require_credential("control.address", address, "fleet.secret", !server.fleet_secret.empty());
    require_credential("control.address", address, "fleet.admin_token", !server.admin_token.empty());
  }
}

void require_pool_host(std::string_view role, const ServerSettings& server) {
  require_campus(role, server);
  require_together(true, role, !server.state_dir.empty(), "fleet.state_dir");
}

void require_fit_for_campus(const RelaySettings& relay) {
  require_campus("a relay of a campus", relay.server);
  // Passes and the keys of presenters and captioners follow from it.
  require_credential("relay.advertise", relay.advertise, "fleet.secret", !relay.server.fleet_secret.empty());
  if (!relay.id) throw std::invalid_argument("a relay of a campus needs --id, with a number of its own");
  if (!relay.input.empty())
    throw std::invalid_argument("relay.input is for a fleet of one lecture; a campus has `holdfast ingest`");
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
  // The default follows the list of relays, so a replacement could have a majority of its own.
  if (settings.needs_most_voters() && settings.has_default_voters) {
    throw std::invalid_argument(
        fmt::format(R"(fleet.key_consent = "voters" needs them named; set fleet.voters = [{}])",
                    fmt::join(settings.voters, ", ")));
  }
  // A retired voter is one that never answers, which is no reason to stay down while the rest can decide.
  if (2 * unlisted_voters(settings).size() >= settings.voters.size()) require_listed_voters(settings);
  require_credential("encoder.admin_listen", server.admin_listen, "fleet.admin_token",
                     !server.admin_token.empty());
}

void require_fit(const ControlSettings& settings) {
  const ServerSettings& server = settings.server;
  require_campus("the control service", server);
  require_credential("control.listen", server.admin_listen, "fleet.secret", !server.fleet_secret.empty());
  require_credential("control.listen", server.admin_listen, "fleet.admin_token", !server.admin_token.empty());
  if (const auto site = parse_page_url(settings.page_url))
    require_credential("fleet.url", format_host_port(*site), "fleet.secret", !server.fleet_secret.empty());
  // The admin token only reads, since every scrape carries it.
  require_together(!server.admin_token.empty(), "with fleet.admin_token, control.address",
                   !settings.token.empty(), "control.token");
  if (settings.signing_keys.empty())
    throw std::invalid_argument("control.signing_keys is not set; only a control host's file has it");
  const std::string public_key = ControlKey(settings.signing_keys.front()).public_key();
  if (std::ranges::count(server.control_keys, public_key) == 0) {
    throw std::invalid_argument("control.public_keys lacks that of the first signing key, which is " +
                                public_key);
  }
  if (server.control.size() > 1 && settings.database.find("://") == std::string::npos)
    throw std::invalid_argument("several control hosts need a postgresql:// URL in control.database");
  const LtiSettings& lti = settings.lti;
  for (const auto& [is_missing, key] : {std::pair{lti.issuer.empty(), "lti.issuer"},
                                        {lti.client_id.empty(), "lti.client_id"},
                                        {lti.deployments.empty(), "lti.deployments"},
                                        {lti.auth_url.empty(), "lti.auth_url"},
                                        {lti.keys_url.empty(), "lti.keys_url"},
                                        {settings.page_url.empty(), "fleet.url"}})
    require_together(lti != LtiSettings{}, "[lti]", !is_missing, key);
}

void require_fit(const AgentSettings& settings) {
  const ServerSettings& server = settings.server;
  require_pool_host("an agent", server);
  require_together(true, "an agent", settings.id.has_value(), "--id");
  require_credential("agent.address", settings.address, "fleet.secret", !server.fleet_secret.empty());
  require_credential("agent.address", settings.address, "fleet.admin_token", !server.admin_token.empty());
  if (parse_host_port(settings.address).value().port + settings.ports > UINT16_MAX + 1U)
    throw std::invalid_argument("agent.ports go past 65535 from the port of agent.address");
  // Control would place lectures where no relay can reach them.
  if (is_loopback(parse_host_port(settings.address).value()) &&
      !is_loopback(parse_host_port(server.control.front()).value())) {
    throw std::invalid_argument("other hosts cannot reach agent.address = " + settings.address +
                                "; give this host's own");
  }
}

void require_fit(const IngestSettings& settings) {
  require_pool_host("an ingest host", settings.server);
  // The presenters' keys follow from it.
  require_credential("ingest.listen", settings.listen, "fleet.secret", !settings.server.fleet_secret.empty());
  require_credential("ingest.advertise", settings.advertise, "fleet.secret",
                     !settings.server.fleet_secret.empty());
  for (const std::string& other :
       {settings.page_listen, settings.rtmp_listen, settings.rtmps_listen, settings.whip_listen}) {
    require_credential("an address of [ingest]", other, "fleet.secret",
                       !settings.server.fleet_secret.empty());
  }
  const bool has_certificate = !settings.certificate.empty();
  require_together(has_certificate, "ingest.certificate", !settings.private_key.empty(),
                   "ingest.private_key");
  require_together(!settings.rtmps_listen.empty(), "ingest.rtmps_listen", has_certificate,
                   "ingest.certificate");
  const auto is_open = [](const std::string& listen) {
    return !listen.empty() && !is_loopback(parse_host_port(listen).value());
  };
  require_together(is_open(settings.whip_listen), "ingest.whip_listen beyond loopback", has_certificate,
                   "ingest.certificate");
  require_together(is_open(settings.page_listen), "ingest.page_listen beyond loopback", has_certificate,
                   "ingest.certificate");
  const HostPort listen = parse_host_port(settings.listen).value();
  if (listen.port == 0) throw std::invalid_argument("ingest.listen needs a fixed port");
  require_together(is_wildcard(listen), "ingest.listen on every address", !settings.advertise.empty(),
                   "ingest.advertise");
}

void require_fit(const RecorderSettings& settings) {
  const ServerSettings& server = settings.server;
  require_together(true, "a recorder", settings.id.has_value(), "--id");
  require_together(true, "a recorder", !settings.dir.empty(), "recorder.dir");
  if (server.is_of_campus()) {
    require_pool_host("a recorder", server);
    // A campus's passes follow from it.
    require_credential("recorder.listen", settings.listen, "fleet.secret", !server.fleet_secret.empty());
    require_credential("recorder.advertise", settings.advertise, "fleet.secret",
                       !server.fleet_secret.empty());
  } else if (std::ranges::count(settings.listed, settings.id.value(), &ListedRecorder::id) == 0) {
    throw std::invalid_argument(
        "the relays find a recorder by its [recorders.ID] section, and this one has none");
  }
  require_credential("recorder.address", settings.address, "fleet.secret", !server.fleet_secret.empty());
  require_credential("recorder.address", settings.address, "fleet.admin_token", !server.admin_token.empty());
  const bool has_keys = settings.access.asks_for_tickets();
  require_credential("recorder.listen", settings.listen, "access.signing_keys", has_keys);
  require_credential("recorder.advertise", settings.advertise, "access.signing_keys", has_keys);
  const HostPort listen = parse_host_port(settings.listen).value();
  if (listen.port == 0) throw std::invalid_argument("recorder.listen needs a fixed port");
  require_together(!is_loopback(listen), "recorder.listen beyond loopback", !settings.certificate.empty(),
                   "recorder.certificate");
  require_together(!settings.certificate.empty(), "recorder.certificate", !settings.private_key.empty(),
                   "recorder.private_key");
  require_together(is_wildcard(listen), "recorder.listen on every address", !settings.advertise.empty(),
                   "recorder.advertise");
  const bool is_local = is_loopback(parse_host_port(settings.address).value());
  if (is_local && server.is_of_campus() && !is_loopback(parse_host_port(server.control.front()).value())) {
    throw std::invalid_argument("other hosts cannot reach recorder.address = " + settings.address +
                                "; give this host's own");
  }
  if (!is_local && is_loopback(listen) && settings.advertise.empty())
    throw std::invalid_argument("students cannot reach recorder.listen = " + settings.listen);
}

void require_fit(const RelaySettings& settings) {
  const ServerSettings& server = settings.server;
  const AccessSettings& access = settings.access;
  const bool has_secret = !server.fleet_secret.empty();
  const bool has_keys = access.asks_for_tickets();
  if (server.is_of_campus()) require_fit_for_campus(settings);
  require_credential("relay.listen", settings.listen, "access.signing_keys", has_keys);
  require_credential("relay.advertise", settings.advertise, "access.signing_keys", has_keys);
  require_credential("relay.listen", settings.listen, "fleet.secret", has_secret);
  require_credential("relay.fleet_listen", settings.fleet_listen, "fleet.secret", has_secret);
  for (const std::string& encoder : settings.encoders) {
    require_credential("fleet.encoder", encoder, "fleet.secret", has_secret);
  }
  require_credential("relay.admin_listen", server.admin_listen, "fleet.admin_token",
                     !server.admin_token.empty());

  require_together(is_wildcard(parse_host_port(settings.listen).value()), "relay.listen on every address",
                   !settings.advertise.empty(), "relay.advertise");
  // The fleet would count its seats, and send students to their own machines.
  if (settings.max_viewers != 0 && settings.advertise.empty() &&
      is_loopback(parse_host_port(settings.listen).value()) &&
      !is_loopback(
          parse_host_port((server.is_of_campus() ? server.control : settings.encoders).front()).value())) {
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
