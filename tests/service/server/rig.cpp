#include "rig.h"

#include <fstream>
#include <sstream>

#include "lab/trial/lossy_link.h"
#include "service/fetch/http_client.h"

namespace holdfast {
namespace {

Scenario clean_links(std::uint32_t count, std::uint32_t relays, double join_s) {
  Scenario scenario{.duration_s = 1000,
                    .seeds = {1},
                    .sites = {{.relays = {0, relays - 1}, .egress_mbps = 1000}},
                    .links = {plain_link(10, 0, 100, 1500), plain_link(10, 0, 100, 1500)}};
  scenario.links[1].udp_blocked = true;
  for (const std::uint32_t share : {count - count / 3, count / 3}) {
    scenario.cohorts.push_back({.link = static_cast<std::uint32_t>(scenario.cohorts.size()),
                                .count = share,
                                .joins = {{join_s, join_s + 1, share}}});
  }
  return scenario;
}

Texts under_unit(const std::filesystem::path& folder, Texts arguments) {
  const std::string unit = arguments.at(0) == "relay" ? "relay@" : arguments[0];
  arguments.insert(arguments.begin(), {HOLDFAST_SOURCE_DIR "/packaging/holdfast-" + unit + ".service",
                                       folder.parent_path(), HOLDFAST_PROGRAM});
  return arguments;
}

}  // namespace

bool eventually(const std::function<bool()>& condition) {
  for (const Instant deadline = monotonic_now() + kPatience; monotonic_now() < deadline;) {
    if (condition()) return true;
    std::this_thread::sleep_for(50ms);
  }
  return false;
}

std::string read_text(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

std::string get(const std::string& url, const std::string& ca_file) {
  return fetch({.url = url, .ca_file = ca_file}).value_or(Reply{.body = "null"}).body;
}

Server::Server(const Texts& arguments, const Texts& environment)
    : process_(
          {UNDER_UNIT_PROGRAM, under_unit(folder_.path(), arguments), environment, folder_.path() / "log"}) {
  const std::optional<std::string> line = process_.read_line(kPatience);
  if (!line) throw std::runtime_error(log());
  ready_ = json::parse(*line);
}

std::string Server::address(const std::string& port_name) const {
  return "127.0.0.1:" + ready_.at(port_name).dump();
}

json Server::status() const {
  return json::parse(get("http://" + address("admin_port") + "/status"));
}

int Server::viewers() const {
  const json load = status().at("load");
  return load.at("members").get<int>() + load.at("guests").get<int>();
}

std::vector<json> Server::logged(const std::string& event) const {
  std::vector<json> found;
  std::istringstream lines(log());
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    if (json entry = json::parse(line); entry.at("event") == event) found.push_back(std::move(entry));
  }
  return found;
}

Server start_encoder(const Texts& environment) {
  return {{"encoder", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"}, environment};
}

Server start_relay(const Server& encoder, Texts arguments, const Texts& environment) {
  if (std::ranges::none_of(arguments, [](const std::string& flag) { return flag.starts_with("--listen"); })) {
    arguments.emplace_back("--listen=127.0.0.1:0");
  }
  arguments.insert(arguments.begin(),
                   {"relay", "--encoder", encoder.address("fleet_port"), "--admin-listen=127.0.0.1:0"});
  return {arguments, environment};
}

Viewers::Viewers(std::uint32_t count, const FleetAccess& fleet, Duration joining_after)
    : world_(clean_links(count, fleet.relays.size(), to_seconds(joining_after)), 1),
      swarm_(world_, {.fleet = fleet}, nullptr) {}

}  // namespace holdfast
