#include "service/console/relay_checks.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/terms.h"
#include "service/access/ticket.h"
#include "service/config/fitness.h"
#include "service/console/admin_client.h"
#include "service/fetch/admin_call.h"
#include "transport/http/identity.h"
#include "transport/net/link_speed.h"
#include "transport/net/places.h"
#include "transport/net/quoting.h"
#include "transport/net/renewal.h"
#include "transport/net/socket_buffers.h"
#include "transport/srt/srt_splitter.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;
using std::chrono::days;
using std::chrono::system_clock;

// Clients renew with a third or a half of a certificate's life left. packaging/alerts.yml has the same rule.
constexpr int kLifeOverRest = 4;
constexpr days kLongestRest{30};

// Where students ask to join, and what they should find there.
struct Door {
  std::string origin;
  HostPort place;
  std::string ca_file;
  std::string ticket;
  std::optional<std::uint32_t> relay;
  std::optional<CertificateHash> certificate;
};

// Of a name that students' browsers use.
bool check_public_name(Checkup& checkup, const HostPort& place) {
  if (!check_name(checkup, place)) return false;
  if (const auto address = resolve_address(place)) checkup.saw(*address);
  return true;
}

// A pass, since the pins of a relay may be false, and any other ticket can be swapped for a whole visit. On a
// campus it is for a stream that cannot be booked.
std::string short_ticket(const RelaySettings& relay, const ControlSettings& control) {
  const auto expires = std::chrono::floor<std::chrono::seconds>(system_clock::now() + 1min);
  if (!control.signing_keys.empty()) {
    return sign_ticket({.stream = "the doctor", .expires = expires},
                       ControlKey(control.signing_keys.front()));
  }
  if (relay.access.signing_keys.empty() || relay.server.is_of_campus()) return "";
  return sign_ticket({.stream = relay.server.stream, .expires = expires, .is_pass = true},
                     relay.access.signing_keys.front());
}

void check_expiry(Checkup& checkup, const std::string& name, WallTime starts, WallTime expires) {
  const auto left = expires - system_clock::now();
  const std::string text = left < days{3} ? fmt::format("{} has {} hours left", name, left / 1h)
                                          : fmt::format("{} has {} days left", name, left / days{1});
  const bool is_overdue = left < kLongestRest && left < (expires - starts) / kLifeOverRest;
  is_overdue ? checkup.warn("certificate", text + ", under a quarter of its life; renew it")
             : checkup.ok("certificate", text);
}

// Gives the contact of the relay that answers.
std::optional<Contact> check_join_at(Checkup& checkup, const Door& door,
                                     const std::optional<Address>& address, const RelaySettings& relay) {
  const std::string name = door.origin + (address ? " at " + format_ip(*address) : "");
  const auto ask = [&](const std::string& query) {
    return fetch({.url = door.origin + "/join" + query, .ca_file = door.ca_file, .address = address});
  };
  const bool is_in_the_clear = door.origin.starts_with("http:") && !is_loopback(door.place);
  const auto reply = ask(is_in_the_clear ? "" : "?ticket=" + door.ticket);
  if (!reply) {
    checkup.fail("page", name + ": " + reply.error());
    return std::nullopt;
  }
  const json body = json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
  const bool is_of_campus = relay.server.is_of_campus();
  const char* good_refusal = !is_of_campus ? "" : door.ticket.empty() ? "missing" : "not_yet_valid";
  if (!is_of_campus && body.contains("code") && body["code"] == "ended") {
    checkup.fail(
        "tickets",
        name + " refuses this check's ticket, as 0.6.0 does after a hall's first lecture; upgrade it");
    return std::nullopt;
  }
  if (body.contains("code") && body["code"] != good_refusal && !is_in_the_clear) {
    checkup.fail("tickets", fmt::format("a fresh ticket is refused as {} by {}; compare its config and its "
                                        "clock with this machine's",
                                        body["code"].dump(), name));
    return std::nullopt;
  }
  const bool is_holdfast = body.contains("version") && body.contains("/contacts/0"_json_pointer) &&
                           body["contacts"][0].is_string();
  const bool tells_nothing = is_of_campus && !is_holdfast && body.contains("code");
  if (!is_holdfast && !tells_nothing) {
    checkup.fail("page", name + " is not a Holdfast relay");
    return std::nullopt;
  }
  if (door.relay && body.contains("relay") && body["relay"] != *door.relay) {
    checkup.fail("page", fmt::format("{} is relay {}; check this one's advertise, and its DNS records", name,
                                     body["relay"].dump()));
    return std::nullopt;
  }
  checkup.ok("page", name + " answers");
  if (reply->certificate) {
    check_expiry(checkup, "the one served by " + name, reply->certificate->starts,
                 reply->certificate->expires);
    if (door.certificate && *door.certificate != reply->certificate->hash) {
      checkup.fail("certificate",
                   fmt::format("it does not serve {}; reload it, and if that does not help, see "
                               "\"certificate not reloaded\" in its log",
                               relay.certificate));
    }
  }
  if (tells_nothing) {
    checkup.skip("tickets", "only a control host's file can sign one");
    return reply->certificate ? std::optional(Contact{door.place}) : std::nullopt;
  }
  const auto protocol = body.value("fleet_protocol", body["version"]);
  checkup.judge(protocol == kFleetProtocolVersion, "version",
                fmt::format("protocol {} there, {} here", protocol.dump(), kFleetProtocolVersion));
  if (relay.access.asks_for_tickets()) {
    const auto bare = ask("");
    const bool refuses = bare && bare->status == http_status(TicketFault::kMissing);
    const char* well = is_in_the_clear ? "it refuses a join with no ticket"
                                       : "it takes a fresh ticket, and refuses a join with none";
    checkup.judge(refuses, "tickets", refuses ? well : "it does not refuse a join with no ticket");
  }
  const auto contact = parse_contact(body["contacts"][0].get<std::string>());
  if (!contact) checkup.fail("page", contact.error());
  return contact ? std::optional(*contact) : std::nullopt;
}

// A browser may pick any address of the name.
std::optional<Contact> check_join(Checkup& checkup, const Door& door, const RelaySettings& relay) {
  std::vector<Address> addresses = resolve_addresses(door.place).value_or(std::vector<Address>());
  if (addresses.size() < 2 || is_loopback(door.place) || std::ranges::none_of(addresses, has_route_to)) {
    return check_join_at(checkup, door, std::nullopt, relay);
  }
  std::optional<Contact> contact;
  for (const Address& address : addresses) {
    if (!has_route_to(address)) {
      checkup.skip("page", "this machine has no route to " + format_ip(address));
    } else if (const auto found = check_join_at(checkup, door, address, relay)) {
      contact = found;
    }
  }
  return contact;
}

// Gives the hash of the certificate in the files, if they are good.
std::optional<CertificateHash> check_certificate_files(Checkup& checkup, const RelaySettings& relay,
                                                       bool is_selected) try {
  if (relay.certificate.empty()) {
    checkup.ok("certificate", "self-signed and pinned; it rotates by itself");
    return std::nullopt;
  }
  if (std::error_code error; !std::filesystem::exists(relay.private_key, error) && (error || !is_selected)) {
    checkup.skip("certificate", fmt::format("{}: {}", name_unopened_file(relay.private_key),
                                            error ? error.message() : "not on this machine"));
    return std::nullopt;
  }
  const auto certificate = load_certificate(relay.certificate, relay.private_key);
  if (!certificate) {
    checkup.fail("certificate", certificate.error());
    return std::nullopt;
  }
  make_https_identity(*certificate);
  if (const auto fault = find_leaf_fault(*certificate)) checkup.fail("certificate", *fault);
  check_expiry(checkup, relay.certificate, certificate->starts, certificate->expires);
  if (certificate->is_rsa) {
    checkup.warn("certificate",
                 "its key is RSA, so a crowd joins several times more slowly; use ECDSA P-256");
  }
  return certificate->hash;
} catch (const std::runtime_error& error) {
  checkup.fail("certificate", fmt::format("HTTPS cannot use {}: {}", relay.certificate, error.what()));
  return std::nullopt;
}

// Nothing if the setting is empty, or leaves the port to chance.
std::optional<HostPort> fixed_place(const std::string& listen) {
  const auto place = parse_host_port(listen);
  return place && place->port != 0 ? std::optional(*place) : std::nullopt;
}

void check_attachment(Checkup& checkup, const Sources& sources, const RelaySettings& relay) try {
  if (fixed_place(relay.server.admin_listen)) {
    const json status = AdminClient(sources, {.relay = relay}, "").status();
    const std::string cause = status.value("why_unready", "it is not a relay");
    return checkup.judge(cause.empty(), "fleet",
                         cause.empty() ? "attached, on version " + status.value("version", "") : cause);
  }
  checkup.warn("fleet", "whether it is attached cannot be seen from here without relay.admin_listen");
  if (auto place = fixed_place(relay.fleet_listen)) {
    if (is_wildcard(*place)) place->host = "localhost";
    check_udp(checkup, "fleet port", *place, probe_fleet_port(*place, relay.server.fleet_secret));
  }
} catch (const std::exception& error) {
  checkup.fail("fleet", fmt::format("it should be running on this host, with this file: {}", error.what()));
}

void check_input(Checkup& checkup, const RelaySettings& relay) {
  if (relay.input.empty()) return;
  std::vector<CopyTarget> targets;
  targets.reserve(relay.encoder_inputs.size());
  for (const auto& [input, passphrase] : relay.encoder_inputs)
    targets.push_back({.input = input, .passphrase = passphrase});
  if (const auto fault = SrtSplitter::find_fault(relay.input, targets))
    checkup.fail("settings", "relay.input: " + *fault);
}

// Chromium dials one address of a name and tries no other, so each must answer.
void check_webtransport(Checkup& checkup, const RelaySettings& relay, const WebTransportTarget& target) {
  const HostPort& place = target.contact.place;
  const auto addresses = resolve_addresses(place);
  if (!addresses || addresses->size() == 1 || is_loopback(place)) {
    return check_udp(checkup, "WebTransport", place, probe_webtransport(target, relay.server.is_of_campus()));
  }
  const auto listen = parse_address(relay.listen);
  for (const Address& address : *addresses) {
    if (has_route_to(address)) {
      check_udp(checkup, "WebTransport", {format_ip(address), address.port},
                probe_webtransport(target, address, relay.server.is_of_campus()));
    } else if (!is_ipv4(address) && listen && is_ipv4(*listen)) {
      checkup.fail("WebTransport",
                   fmt::format("{} is also {}, where it does not listen; set listen = \"[::]:{}\"",
                               place.host, format_ip(address), listen->port));
    } else {
      checkup.skip("WebTransport", "this machine has no route to " + format_ip(address));
    }
  }
}

}  // namespace

void check_card(Checkup& checkup, const std::string& interface, std::optional<BatchOffload> offload) {
  if (!offload) return checkup.skip("card", "it cannot tell whether the network card splits UDP batches");
  if (offload == BatchOffload::kOn) return checkup.ok("card", interface + " splits UDP batches");
  checkup.warn("card", fmt::format("{} does not split UDP batches, so a viewer takes up to twice the CPU; {}",
                                   interface,
                                   offload == BatchOffload::kOff
                                       ? fmt::format("run ethtool -K {} {} on", interface, kBatchOffload)
                                       : fmt::format("a card with {} would seat more", kBatchOffload)));
}

Checkup check_relay(const Sources& sources, const RelaySettings& relay, const Settings& own,
                    const std::string& ca_file) {
  const bool is_selected = own.relay.id.has_value();
  Checkup checkup(relay.id ? fmt::format("relay {}", *relay.id) : "relay");
  if (!check_settings(checkup, [&] { require_fit(relay); })) return checkup;
  check_input(checkup, relay);
  const auto in_files = check_certificate_files(checkup, relay, is_selected);
  if (is_selected) check_attachment(checkup, sources, relay);
  if (relay.max_viewers == 0) {
    checkup.skip("page", "it takes no viewers");
    return checkup;
  }
  const HostPort listen = parse_host_port(relay.listen).value();
  if (is_selected && !is_loopback(listen)) {
    const std::string interface = interface_of_default_route();
    check_card(checkup, interface, batch_offload_of(interface));
    if (const int granted = granted_udp_buffer_bytes(); granted < kWantedUdpBufferBytes) {
      checkup.warn("buffers", fmt::format("UDP buffers of {} KiB overflow at a new slide; {}", granted >> 10,
                                          kCureForSmallBuffers));
    }
  }
  const HostPort place =
      relay.advertise.empty() ? listen : parse_advertised(relay.advertise, listen.port).value();
  if (!check_public_name(checkup, place)) return checkup;
  if (relay.certificate.empty() && !is_loopback(place)) {
    checkup.warn("certificate", "with no certificate file it cannot serve students the page or WebSocket");
  }
  // On another host, files of the same name may hold another relay's certificate.
  const Door door{.origin = (relay.certificate.empty() ? "http://" : "https://") + format_host_port(place),
                  .place = place,
                  .ca_file = ca_file,
                  .ticket = short_ticket(relay, own.control),
                  .relay = relay.id,
                  .certificate = is_selected ? in_files : std::nullopt};
  if (const auto contact = check_join(checkup, door, relay)) {
    check_webtransport(checkup, relay, {*contact, "/watch?ticket=" + door.ticket, ca_file});
  }
  return checkup;
}

Checkup check_recorder(const ListedRecorder& recorder, const Settings& settings, const std::string& ca_file) {
  Checkup checkup(fmt::format("recorder {}", recorder.id));
  const std::string ticket = short_ticket(settings.relay, settings.control);
  const auto reply = fetch({.url = recorder.url + "/recordings?ticket=" + ticket, .ca_file = ca_file});
  const bool is_well =
      reply && reply->status == (ticket.empty() && settings.relay.access.asks_for_tickets() ? 401 : 200);
  const std::string cause = reply ? first_line_of(*reply) : reply.error();
  checkup.judge(is_well, "replay", recorder.url + (is_well ? " answers" : ": " + cause));
  if (reply && reply->certificate) {
    check_expiry(checkup, "the one served by " + recorder.url, reply->certificate->starts,
                 reply->certificate->expires);
  }
  return checkup;
}

Checkup check_students_address(const Settings& settings, const std::string& ca_file) {
  Checkup checkup("students");
  if (settings.url.empty()) {
    checkup.skip("page", "fleet.url is not set");
    return checkup;
  }
  const HostPort place = parse_page_url(settings.url).value();
  if (!settings.url.starts_with("https") && !is_loopback(place)) {
    checkup.fail("page", "fleet.url must be https://, since browsers give other pages no video decoder");
  }
  const std::string origin = settings.url.substr(0, settings.url.find_last_not_of('/') + 1);
  if (check_public_name(checkup, place)) {
    check_join(checkup,
               {.origin = origin,
                .place = place,
                .ca_file = ca_file,
                .ticket = short_ticket(settings.relay, settings.control)},
               settings.relay);
  }
  return checkup;
}

}  // namespace holdfast::inline service
