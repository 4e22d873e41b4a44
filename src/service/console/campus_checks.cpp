#include "service/console/campus_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "control/bulletin/control_key.h"
#include "control/placement/placement.h"
#include "core/base/terms.h"
#include "service/access/secrets.h"
#include "service/config/fitness.h"
#include "service/console/control_client.h"
#include "service/console/status_text.h"
#include "service/fetch/key_set.h"
#include "transport/net/clock.h"
#include "transport/net/places.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

void check_keys(Checkup& checkup, const ControlSettings& control, const AdminPort& port,
                const std::string& public_key) {
  if (std::ranges::count(control.server.control_keys, public_key) == 0) {
    checkup.fail("keys",
                 "it signs with a key that control.public_keys lacks, so no host with this file follows it");
  } else if (!control.signing_keys.empty() &&
             ControlKey(control.signing_keys.front()).public_key() != public_key) {
    checkup.warn("keys", "it does not sign with the first of control.signing_keys; restart it");
  } else {
    checkup.ok("keys", "it signs with one of control.public_keys");
  }
  if (control.token.empty()) return;
  // With no fields it is refused as malformed, but only once the token has passed.
  const auto reply = fetch(port.call("/tickets", control.token));
  if (reply && reply->status == 403)
    checkup.fail("keys", "it has another control.token; restart it with this file");
}

void check_sign_in(Checkup& checkup, const ControlSettings& control, const AdminPort& port) try {
  const auto reply =
      fetch(port.call("/launches?step=login", host_proof(control.server.fleet_secret),
                      fmt::format("\nlogin_hint=1&iss={}&client_id={}", percent_encoded(control.lti.issuer),
                                  percent_encoded(control.lti.client_id))));
  if (!reply || reply->status != 200 || json::parse(reply->body).at("status") != 303)
    return checkup.fail("sign-in", "it does not run with this [lti] section; restart it with this file");
  checkup.ok("sign-in", fmt::format("the platform's keys can be fetched from here: it has {}",
                                    fetch_key_set(control.lti.keys_url).size()));
} catch (const std::exception& error) {
  checkup.fail("sign-in", std::string("lti.keys_url: ") + error.what());
}

void check_hosts(Checkup& checkup, const json& hosts, std::vector<std::string> listed) {
  std::map<std::string, std::size_t> sound;
  for (const json& host : hosts) {
    std::erase(listed, host.at("name").get<std::string>());
    const std::string line = fill("{name} is {state}. {text}", host);
    if (host.at("role") == "control" || host.at("state") == "retired") continue;
    if (host.at("present") != true || host.at("level") == "bad") {
      checkup.fail("hosts", line);
      continue;
    }
    if (host["state"] != "good") checkup.warn("hosts", line);
    ++sound[host["role"]];
  }
  for (const std::string& name : listed) {
    checkup.fail("hosts",
                 name + " is in this file, and has not reported; start it and read its log, or take it out");
  }
  for (const auto& [role, count] : sound)
    checkup.ok("hosts", fmt::format("{} {}{} in service", count, role, count == 1 ? "" : "s"));
}

void check_spares(Checkup& checkup, const json& hosts) {
  const auto count = [&](std::string_view role) {
    return static_cast<std::size_t>(std::ranges::count_if(
        hosts, [&](const json& host) { return host.at("role") == role && host.at("state") != "retired"; }));
  };
  if (count("relay") == 0 || count("agent") == 0)
    return checkup.fail("hosts", "a lecture needs a relay and an agent");
  if (count("relay") < kFewestRelaysOfALecture)
    checkup.warn("hosts", "with under three relays, nobody can join while one is down");
  if (count("agent") < 2) checkup.warn("hosts", "with one agent, no lecture has a standby");
  if (count("ingest") == 0) checkup.warn("hosts", "with no ingest host, no presenter can call");
}

// With no lecture on, nothing listens there. But a host says so at once, and a firewall says nothing.
void check_pool_ports(Checkup& checkup, const json& hosts) {
  HttpCalls calls(1);
  std::size_t awaited = 0;
  for (const json& host : hosts) {
    if (host.at("role") != "agent" || host.at("present") != true) continue;
    ++awaited;
    const Call call{.url = "http://" + text(host.at("address")) + "/healthz", .timeout = 3s};
    calls.start(call, [&, late_at = monotonic_now() + call.timeout * 9 / 10](const auto& reply) {
      --awaited;
      if (!reply && monotonic_now() > late_at) {
        checkup.fail("pool ports",
                     fill("{name} does not answer at TCP {address}; open its range of ports", host));
      }
    });
  }
  while (awaited > 0) calls.run(100ms);
}

// Gives what is wrong with the ports at which presenters or relays call a host.
std::vector<std::string> try_doors(const json& host, const std::string& fleet_secret,
                                   const std::string& ca_file) {
  std::vector<std::string> faults;
  const ProbeResult answer = parse_host_port(text(host.at("address"))).and_then([&](const HostPort& place) {
    return host.at("role") == "agent" ? probe_fleet_port(place, fleet_secret) : probe_srt(place);
  });
  if (!answer) faults.push_back(fill("{name} at UDP {address}: ", host) + answer.error());
  if (const std::string page = host.value("page", ""); !page.empty()) {
    if (const auto reply = fetch({.url = page, .ca_file = ca_file}); !reply)
      faults.push_back(fill("{name} at {page}: ", host) + reply.error());
  }
  return faults;
}

void check_doors(Checkup& checkup, const json& hosts, const std::string& fleet_secret,
                 const std::string& ca_file) {
  std::vector<std::future<std::vector<std::string>>> tries;
  for (const json& host : hosts) {
    if (host.at("present") != true || (host.at("role") != "agent" && host.at("role") != "ingest")) continue;
    if (host.at("version") == HOLDFAST_VERSION) {
      tries.push_back(std::async(std::launch::async, try_doors, host, fleet_secret, ca_file));
    } else {
      checkup.skip("ports", fill("{name} runs another version; use its own `holdfast doctor`", host));
    }
  }
  const int failures = checkup.failures();
  for (auto& each : tries) {
    for (const std::string& fault : each.get()) checkup.fail("ports", fault);
  }
  if (!tries.empty() && checkup.failures() == failures)
    checkup.ok("ports", fmt::format("those of {} agents and ingest hosts answer this machine", tries.size()));
}

void check_fleet_ports(Checkup& checkup, const json& hosts, const std::string& fleet_secret) {
  std::vector<std::pair<const json*, std::future<ProbeResult>>> tries;
  for (const json& host : hosts) {
    const auto place = parse_host_port(host.value("fleet_address", ""));
    if (place && host.at("present") == true)
      tries.emplace_back(&host, std::async(std::launch::async, probe_fleet_port, *place, fleet_secret));
  }
  for (auto& [host, each] : tries) {
    const ProbeResult answer = each.get();
    if (answer) continue;
    const std::string line = fill("{name} at UDP {fleet_address}: ", *host) + answer.error();
    host->at("role") == "relay" ? checkup.fail("ports", line)
                                : checkup.warn("ports", line + "; only the relays must reach it");
  }
}

void check_tcp_ports(Checkup& checkup, const json& hosts) {
  std::vector<std::pair<std::string, std::future<ProbeResult>>> tries;
  for (const json& host : hosts) {
    if (host.at("present") != true) continue;
    for (const json& port : host.value("tcp_ports", json::array())) {
      if (const auto place = parse_host_port(text(port))) {
        tries.emplace_back(fill("{name} at TCP ", host) + text(port),
                           std::async(std::launch::async, probe_tcp, *place));
      }
    }
  }
  for (auto& [door, each] : tries) {
    if (const ProbeResult answer = each.get(); !answer) checkup.fail("ports", door + ": " + answer.error());
  }
}

void check_lectures(Checkup& checkup, const json& status) {
  for (const json& finding : status.at("findings")) {
    const std::string area = finding.at("area");
    if (area == "lectures") checkup.ok(area, text(finding.at("text")));
    if (area != "capacity") continue;
    finding.at("level") == "good" ? checkup.ok(area, text(finding.at("text")))
                                  : checkup.warn(area, text(finding.at("text")));
  }
  for (const json& lecture : status.at("lectures")) {
    for (const json& trouble : lecture.at("troubles")) {
      // The others are no fault of the setup.
      constexpr std::array kAreas{"encoder", "relays", "capacity", "recording"};
      if (std::ranges::count(kAreas, text(trouble.at("area"))) == 0) continue;
      const std::string line = text(lecture.at("stream")) + ": " + text(trouble.at("text"));
      trouble.at("level") == "bad" ? checkup.fail("lectures", line) : checkup.warn("lectures", line);
    }
  }
}

}  // namespace

Checkup check_control_host(const Settings& settings, std::size_t place) {
  const ControlSettings& control = settings.control;
  Checkup checkup(fmt::format("control {}", place + 1));
  const auto require = [&] {
    if (!control.signing_keys.empty()) require_fit(control);
  };
  const std::string& address = control.server.control.at(place);
  if (!check_settings(checkup, require) || !check_name(checkup, parse_host_port(address).value()))
    return checkup;
  const AdminPort port(address, control.server.admin_token);
  const auto reply = fetch(port.call("/status"));
  if (!reply || reply->status != 200) {
    const bool is_of_token = reply ? reply->status == 401 : reply.error() == kOtherKey;
    checkup.fail("API", address + ": " +
                            (is_of_token ? "it has another fleet.admin_token"
                             : reply     ? first_line_of(*reply)
                                         : reply.error()));
    return checkup;
  }
  try {
    const json status = json::parse(reply->body);
    const std::string fault = status.at("database_fault");
    checkup.judge(status.at("protocol") == kFleetProtocolVersion, "version",
                  fmt::format("{} there, {} here", text(status.at("version")), HOLDFAST_VERSION));
    checkup.judge(fault.empty(), "database", fault.empty() ? "it answers" : fault);
    check_keys(checkup, control, port, status.at("public_key"));
    if (!control.lti.issuer.empty()) check_sign_in(checkup, control, port);
  } catch (const json::exception&) {
    checkup.fail("API", address + " is not a Holdfast control service");
  }
  return checkup;
}

Checkup check_campus(const Sources& sources, const Settings& settings, const std::string& ca_file) {
  Checkup checkup("campus");
  try {
    json status = ControlClient(settings).get("/status");
    if (settings.relay.id) {
      const std::string name = fmt::format("relay-{}", *settings.relay.id);
      std::erase_if(status.at("hosts").get_ref<json::array_t&>(),
                    [&](const json& host) { return host.at("name") != name; });
      check_hosts(checkup, status["hosts"], {name});
      return checkup;
    }
    check_hosts(checkup, status.at("hosts"), listed_hosts(sources));
    check_spares(checkup, status["hosts"]);
    check_pool_ports(checkup, status["hosts"]);
    check_fleet_ports(checkup, status["hosts"], settings.control.server.fleet_secret);
    check_doors(checkup, status["hosts"], settings.control.server.fleet_secret, ca_file);
    check_tcp_ports(checkup, status["hosts"]);
    check_lectures(checkup, status);
  } catch (const ServerError&) {
    checkup.skip("hosts", "no control host answers");
  } catch (const json::exception&) {
    checkup.fail("hosts", "control's status cannot be read by this version; use its own `holdfast doctor`");
  }
  return checkup;
}

}  // namespace holdfast::inline service
