#include "service/console/admin_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "service/access/secrets.h"
#include "service/fetch/http_client.h"
#include "transport/http/derived_certificate.h"
#include "transport/net/places.h"

namespace holdfast::inline service {

std::string admin_certificate(const Sources& sources) {
  const std::string token = load_settings(sources).encoder.server.admin_token;
  if (token.empty()) throw std::invalid_argument("fleet.admin_token is not set; give --config");
  return derive_certificate(token, kAdminCertificateName).certificate.chain_pem;
}

AdminClient::AdminClient(const Sources& sources, const Settings& settings, const std::string& address)
    : relay_(settings.relay.id),
      server_(settings.relay.id ? settings.relay.server : settings.encoder.server),
      knows_stream_(!sources.file.empty() || sources.flags.contains("fleet.stream") ||
                    sources.variables.contains("HOLDFAST_FLEET_STREAM")) {
  if (address.empty() && server_.admin_listen.empty()) {
    throw std::invalid_argument(fmt::format("{}.admin_listen is not set; give --config, or --admin HOST:PORT",
                                            settings.relay.id ? "relay" : "encoder"));
  }
  auto place = parse_host_port(address.empty() ? server_.admin_listen : address);
  if (!place) throw std::invalid_argument("--admin: " + place.error());
  if (is_wildcard(*place)) place->host = "localhost";
  address_ = format_host_port(*place);
  if (is_loopback(*place)) return;
  if (server_.admin_token.empty())
    throw OtherToken(address_ + " is beyond loopback, which needs fleet.admin_token; give --config");
  key_pin_ = derive_certificate(server_.admin_token, kAdminCertificateName).key_pin;
}

std::string AdminClient::call(const std::string& path, const std::string& command,
                              const std::string& body) const {
  Call call{.url = (key_pin_.empty() ? "http://" : "https://") + address_ + path,
            .post = !command.empty(),
            .body = body,
            .key_pin = key_pin_};
  if (!server_.admin_token.empty()) call.headers.push_back("Authorization: Bearer " + server_.admin_token);
  if (call.post) call.headers.push_back("X-Holdfast-Command: " + command);
  const auto reply = fetch(call);
  if (!reply && reply.error() == kOtherKey)
    throw OtherToken(address_ + " has another fleet.admin_token, or is no Holdfast admin port");
  if (!reply) throw ServerError(fmt::format("{} does not answer: {}", address_, reply.error()));
  if (reply->status == 200) return reply->body;
  const std::string refusal = fmt::format("{} says {}: {:.200}", address_, reply->status,
                                          reply->body.substr(0, reply->body.find_first_of("\r\n\x1b")));
  if (reply->status == 401) throw OtherToken(refusal);
  throw ServerError(refusal);
}

nlohmann::json AdminClient::status() const {
  auto status = nlohmann::json::parse(call("/status", ""), nullptr, /*allow_exceptions=*/false);
  if (!status.contains("role")) throw ServerError(address_ + " is not a Holdfast admin listener");
  // Every host has the same loopback address, so on the wrong host another server answers.
  if (knows_stream_ && status["stream"] != server_.stream) {
    throw OtherStream(
        fmt::format("{} carries the stream {}, and not \"{}\"; check the host and --config, or give --stream",
                    address_, status["stream"].dump(), server_.stream));
  }
  if (relay_ && status["id"] != *relay_) {
    throw ServerError(fmt::format("{} is {}; run this on the host of relay {}", address_,
                                  status["id"].is_null() ? "the encoder" : "relay " + status["id"].dump(),
                                  *relay_));
  }
  return status;
}

void AdminClient::start_drain() const {
  std::ignore = call("/drain", drain_proof(server_.fleet_secret, status().value("life", "")));
}

void AdminClient::declare_peer_dead(const std::string& challenge) const {
  std::ignore = call("/declare-dead", death_proof(server_.fleet_secret, challenge));
}

}  // namespace holdfast::inline service
