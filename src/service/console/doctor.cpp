#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/terms.h"
#include "service/access/ticket.h"
#include "service/config/fitness.h"
#include "service/config/sizing.h"
#include "service/console/admin_client.h"
#include "service/console/console.h"
#include "service/console/http_client.h"
#include "service/console/layout.h"
#include "service/console/local_network.h"
#include "service/console/probes.h"
#include "transport/net/certificate.h"
#include "transport/net/file_limit.h"
#include "transport/net/places.h"
#include "transport/net/quoting.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;
using std::chrono::days;
using std::chrono::system_clock;

constexpr days kRenewWithin{14};
constexpr std::size_t kMaxChecksAtOnce = 1024;
constexpr std::size_t kFilesForACheck = 8;
// About the CPU time of one check. Started all at once, they would time one another out.
constexpr Duration kCheckSpacing = 5ms;

// The findings about one subject, such as a relay.
class Checkup {
 public:
  explicit Checkup(std::string subject) : subject_(std::move(subject)) {}

  void ok(std::string_view topic, std::string_view text) { add("ok", topic, text); }
  void skip(std::string_view topic, std::string_view text) { add("skip", topic, text); }
  void warn(std::string_view topic, std::string_view text) { add("warn", topic, text); }
  void fail(std::string_view topic, std::string_view text) {
    add("FAIL", topic, text);
    ++failures_;
  }
  void judge(bool is_well, std::string_view topic, std::string_view text) {
    is_well ? ok(topic, text) : fail(topic, text);
  }

  void saw(const Address& address) { address_ = address; }

  [[nodiscard]] const std::optional<Address>& address() const { return address_; }
  [[nodiscard]] const std::string& lines() const { return lines_; }
  [[nodiscard]] int failures() const { return failures_; }

 private:
  void add(std::string_view verdict, std::string_view topic, std::string_view text) {
    std::string line = fmt::format("{:<4}  {:<9} {:<12} {:.300}", verdict, subject_, topic, text);
    std::ranges::replace_if(line, [](unsigned char c) { return c < ' '; }, '?');
    lines_ += line + '\n';
  }

  std::string subject_;
  std::string lines_;
  int failures_ = 0;
  std::optional<Address> address_;  // where students find it
};

bool check_name(Checkup& checkup, const HostPort& place) {
  const auto address = resolve_address(place);
  checkup.judge(address.has_value(), "DNS",
                address ? place.host + " is " + format_ip(*address) : address.error());
  return address.has_value();
}

// Of a name that students' browsers use.
bool check_public_name(Checkup& checkup, const HostPort& place) {
  if (!check_name(checkup, place)) return false;
  if (const auto address = resolve_address(place)) checkup.saw(*address);
  return true;
}

void check_udp(Checkup& checkup, std::string_view topic, const HostPort& place, const ProbeResult& result) {
  checkup.judge(result.has_value(), topic,
                fmt::format("UDP {}: {}", format_host_port(place),
                            result ? fmt::format("answers in {} ms", *result / 1ms) : result.error()));
}

template <typename Server>
bool check_fit(Checkup& checkup, const Server& settings) try {
  require_fit(settings);
  return true;
} catch (const std::invalid_argument& error) {
  checkup.fail("settings", error.what());
  return false;
}

// A pass, since it may cross plain HTTP, and any other ticket can be swapped for a whole visit.
std::string short_ticket(const RelaySettings& relay) {
  if (relay.access.signing_keys.empty()) return "";
  const auto expires = std::chrono::floor<std::chrono::seconds>(system_clock::now() + 1min);
  return sign_ticket({.stream = relay.server.stream, .expires = expires, .is_pass = true},
                     relay.access.signing_keys.front());
}

// Gives the relay's own contact.
std::optional<Contact> check_join(Checkup& checkup, const std::string& origin, const RelaySettings& relay,
                                  const std::string& ca_file) {
  const auto reply = fetch({.url = origin + "/join?ticket=" + short_ticket(relay), .ca_file = ca_file});
  if (!reply) {
    checkup.fail("page", origin + ": " + reply.error());
    return std::nullopt;
  }
  const json body = json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
  if (body.contains("code")) {
    checkup.fail(
        "tickets",
        fmt::format("a fresh ticket is refused as {}; compare its config and its clock with this machine's",
                    body["code"].dump()));
    return std::nullopt;
  }
  const bool is_holdfast = body.contains("version") && body.contains("/contacts/0"_json_pointer) &&
                           body["contacts"][0].is_string();
  checkup.judge(is_holdfast, "page", origin + (is_holdfast ? " answers" : " is not a Holdfast relay"));
  if (!is_holdfast) return std::nullopt;
  const auto protocol = body.value("fleet_protocol", body["version"]);
  checkup.judge(protocol == kFleetProtocolVersion, "version",
                fmt::format("protocol {} there, {} here", protocol.dump(), kFleetProtocolVersion));
  if (!relay.access.signing_keys.empty()) {
    const auto bare = fetch({.url = origin + "/join", .ca_file = ca_file});
    const bool refuses = bare && bare->status == http_status(TicketFault::kMissing);
    checkup.judge(refuses, "tickets",
                  refuses ? "it takes a fresh ticket, and refuses a join with none"
                          : "it does not refuse a join with no ticket");
  }
  const auto contact = parse_contact(body["contacts"][0].get<std::string>());
  if (!contact) checkup.fail("page", contact.error());
  return contact ? std::optional(*contact) : std::nullopt;
}

void check_certificate_file(Checkup& checkup, const RelaySettings& relay) {
  if (relay.certificate.empty())
    return checkup.ok("certificate", "self-signed and pinned; it rotates by itself");
  if (std::error_code error; !std::filesystem::exists(relay.private_key, error)) {
    return checkup.skip("certificate", fmt::format("{}: {}", name_unopened_file(relay.private_key),
                                                   error ? error.message() : "not on this machine"));
  }
  const auto certificate = load_certificate(relay.certificate, relay.private_key);
  if (!certificate) return checkup.fail("certificate", certificate.error());
  const days left = std::chrono::floor<days>(certificate->expires - system_clock::now());
  const std::string text = fmt::format("{} has {} days left", relay.certificate, left.count());
  left < kRenewWithin ? checkup.warn("certificate", text) : checkup.ok("certificate", text);
  if (certificate->is_rsa) {
    checkup.warn("certificate",
                 "its key is RSA, so a crowd joins several times more slowly; use ECDSA P-256");
  }
}

void check_attachment(Checkup& checkup, const RelaySettings& relay) try {
  const json status = AdminClient({.relay = relay}, "").status();
  const std::string cause = status.value("why_unready", "it runs an older version; upgrade and restart it");
  checkup.judge(cause.empty(), "fleet",
                cause.empty() ? "attached, on version " + status.value("version", "") : cause);
} catch (const std::exception& error) {
  checkup.skip("fleet", fmt::format("needs its admin listener: {}", error.what()));
}

// Chromium dials one address of a name and tries no other, so each must answer.
void check_webtransport(Checkup& checkup, const RelaySettings& relay, const WebTransportTarget& target) {
  const HostPort& place = target.contact.place;
  const auto addresses = resolve_addresses(place);
  if (!addresses || addresses->size() == 1 || is_loopback(place)) {
    return check_udp(checkup, "WebTransport", place, probe_webtransport(target));
  }
  const auto listen = parse_address(relay.listen);
  for (const Address& address : *addresses) {
    if (has_route_to(address)) {
      check_udp(checkup, "WebTransport", {format_ip(address), address.port},
                probe_webtransport(target, address));
    } else if (!is_ipv4(address) && listen && is_ipv4(*listen)) {
      checkup.fail("WebTransport",
                   fmt::format("{} is also {}, where it does not listen; set listen = \"[::]:{}\"",
                               place.host, format_ip(address), listen->port));
    } else {
      checkup.skip("WebTransport", "this machine has no route to " + format_ip(address));
    }
  }
}

Checkup check_relay(const RelaySettings& relay, bool is_selected, const std::string& ca_file) {
  Checkup checkup(relay.id ? fmt::format("relay {}", *relay.id) : "relay");
  if (!check_fit(checkup, relay)) return checkup;
  check_certificate_file(checkup, relay);
  if (is_selected) check_attachment(checkup, relay);
  if (relay.max_viewers == 0) {
    checkup.skip("page", "it takes no viewers");
    return checkup;
  }
  const HostPort listen = parse_host_port(relay.listen).value();
  const HostPort place =
      relay.advertise.empty() ? listen : parse_advertised(relay.advertise, listen.port).value();
  if (!check_public_name(checkup, place)) return checkup;
  if (relay.certificate.empty() && !is_loopback(place)) {
    checkup.warn("certificate", "with no certificate file it cannot serve students the page or WebSocket");
  }
  const std::string origin = (relay.certificate.empty() ? "http://" : "https://") + format_host_port(place);
  if (const auto contact = check_join(checkup, origin, relay, ca_file)) {
    check_webtransport(checkup, relay, {*contact, "/watch?ticket=" + short_ticket(relay), ca_file});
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
  if (check_public_name(checkup, place)) check_join(checkup, origin, settings.relay, ca_file);
  return checkup;
}

void check_pair(Checkup& checkup, const json& status) {
  const json& own = status.at("encoder");
  const bool hears_other = own.at("other").is_object() && own["other"]["present"] == true;
  checkup.judge(
      hears_other, "standby",
      hears_other
          ? "it hears the other encoder"
          : "it does not hear the other encoder; check that it runs, and that UDP passes between the two");
  if (own.at("leads") == true) return checkup.ok("standby", "it leads");
  if (status["source"] != "live")
    return checkup.warn("standby", "it stands by, and cannot take over until a source reaches it");
  checkup.judge(own["ready"] == true, "standby",
                own["ready"] == true ? "it stands by, and is ready to take over"
                                     : "it stands by, but does not have the newest picture");
}

void check_voters(Checkup& checkup, const json& own, const std::vector<std::uint32_t>& in_file) {
  const std::string voters = own.at("voters").dump();
  if (own.at("voters_differ") == true) {
    checkup.fail("voters",
                 fmt::format("it has {}, and the other encoder has others; give both the same fleet.voters, "
                             "and restart the one that was wrong",
                             voters));
  } else if (own["voters"] != json(in_file)) {
    checkup.fail("voters",
                 fmt::format("it has {}, and this file gives {}, so a restart of one encoder would make the "
                             "two differ; set fleet.voters = {}, or restart both",
                             voters, json(in_file).dump(), voters));
  } else {
    checkup.ok("voters", voters);
  }
  if (own.at("keys_blocked") == true)
    checkup.fail("voters", "too few answer, so nobody can join; see `holdfast declare-dead --help`");
}

void check_roster(Checkup& checkup, const Settings& settings, const std::vector<RelaySettings>& relays) {
  const json status = AdminClient(settings, "").status();
  const bool is_same_protocol = status.value("protocol", 0) == kFleetProtocolVersion;
  checkup.judge(is_same_protocol, "version",
                fmt::format("{} there, {} here{}", status.value("version", ""), HOLDFAST_VERSION,
                            is_same_protocol ? "" : "; their protocols differ, so upgrade and restart it"));
  // Its figures have other names.
  if (!is_same_protocol) return;
  if (status.at("role") != "encoder") return checkup.fail("fleet", "a relay answers at encoder.admin_listen");
  // Both hosts have the same loopback address, so the other encoder may answer.
  if (status.at("encoder").at("id") != settings.encoder.index() + 1) {
    return checkup.skip("fleet", "needs its admin listener; run `holdfast doctor` on its host too");
  }
  if (settings.encoder.encoders.size() == 2) {
    check_pair(checkup, status);
    check_voters(checkup, status["encoder"], settings.encoder.voters);
  }
  for (const RelaySettings& relay : relays) {
    if (!relay.id) continue;
    const json& all = status.at("relays");
    const auto seen = std::ranges::find_if(all, [&](const json& each) { return each["id"] == *relay.id; });
    if (seen != all.end() && seen->at("state") == "rejected") {
      checkup.fail("fleet",
                   fmt::format("relay {} is rejected. {}", *relay.id, seen->at("finding").value("text", "")));
    } else if (seen == all.end() || seen->at("present") != true) {
      checkup.fail(
          "fleet",
          fmt::format("relay {0} is not attached; run `holdfast doctor --id {0}` on its host", *relay.id));
    }
  }
  if (const std::string sound = status.at("sound").at("state"); sound == "silent" || sound == "absent")
    checkup.warn("source", "its sound is " + sound);
  checkup.ok("fleet", fmt::format("{} relays attached; the source is {}", status["fleet"]["relays"].dump(),
                                  status.value("source", "")));
}

Checkup check_encoder(Settings settings, const EncoderSettings& encoder,
                      const std::vector<RelaySettings>& relays) {
  Checkup checkup(encoder.encoders.size() == 1 ? "encoder" : fmt::format("encoder {}", encoder.index() + 1));
  settings.encoder = encoder;
  const HostPort place = parse_host_port(encoder.encoders.at(encoder.index())).value();
  if (!check_fit(checkup, settings.encoder) || !check_name(checkup, place)) return checkup;
  check_udp(checkup, "fleet port", place, probe_fleet_port(place, settings.relay.server.fleet_secret));
  settings.relay.id.reset();
  try {
    check_roster(checkup, settings, relays);
  } catch (const json::exception&) {
    checkup.fail("fleet", "its status cannot be read by this version; use its own `holdfast doctor`");
  } catch (const std::exception& error) {
    checkup.skip("fleet", fmt::format("needs the encoder's admin listener: {}", error.what()));
  }
  return checkup;
}

Checkup check_file(const Sources& sources, const Settings& settings) {
  using std::filesystem::perms;
  Checkup checkup("config");
  if (sources.file.empty()) {
    checkup.skip("file", "there is none, so this checks the defaults");
  } else if (!settings.relay.server.fleet_secret.empty() &&
             (std::filesystem::status(sources.file).permissions() & perms::others_read) != perms::none) {
    checkup.warn("file", "every user of this machine can read the secrets in " + sources.file.string());
  } else {
    checkup.ok("file", sources.file.string());
  }
  if (const auto warning = layout_warning(load_listed_encoders(sources))) checkup.warn("layout", *warning);
  const Sizing sizing = size_fleet(sources);
  sizing.fit == Sizing::Fit::kOnlyWithEveryRelay
      ? checkup.warn("seats", sizing.text)
      : checkup.judge(sizing.fit != Sizing::Fit::kNot, "seats", sizing.text);
  try {
    const Keyring keys(settings.relay.access);
  } catch (const std::runtime_error& error) {
    checkup.fail("tickets", error.what());
  }
  return checkup;
}

}  // namespace

bool run_doctor(const Sources& sources, const std::string& ca_file, std::ostream& out) {
  const Settings settings = load_settings(sources);
  std::vector<RelaySettings> relays = load_listed_relays(sources);
  if (settings.relay.id || relays.empty()) relays = {settings.relay};

  // A server that does not answer takes seconds, so they are checked side by side.
  const std::size_t at_once = std::min(kMaxChecksAtOnce, raise_file_limit() / kFilesForACheck);
  std::deque<std::future<Checkup>> running;
  int failures = 0;
  std::vector<Address> addresses;
  const auto print_down_to = [&](std::size_t count) {
    for (; running.size() > count; running.pop_front()) {
      const Checkup checkup = running.front().get();
      failures += checkup.failures();
      if (checkup.address()) addresses.push_back(*checkup.address());
      out << checkup.lines() << std::flush;
    }
  };
  running.push_back(std::async(std::launch::async, check_file, sources, settings));
  for (const EncoderSettings& encoder : load_listed_encoders(sources)) {
    running.push_back(std::async(std::launch::async, check_encoder, settings, encoder, relays));
  }
  running.push_back(std::async(std::launch::async, check_students_address, settings, ca_file));
  for (const RelaySettings& relay : relays) {
    running.push_back(
        std::async(std::launch::async, check_relay, relay, settings.relay.id.has_value(), ca_file));
    print_down_to(at_once);
    std::this_thread::sleep_for(kCheckSpacing);
  }
  print_down_to(0);
  Checkup students("students");
  if (const auto warning = local_network_warning(addresses)) students.warn("addresses", *warning);
  out << students.lines();
  out << (failures == 0 ? "\nNo check failed.\n" : fmt::format("\nChecks that failed: {}.\n", failures));
  return failures == 0;
}

}  // namespace holdfast::inline service
