#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "service/console/admin_client.h"
#include "service/console/console.h"
#include "service/console/control_client.h"
#include "service/console/status_text.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

bool is_well(const json& status) {
  if (status.at("role") == "relay") return status.value("why_unready", "").empty();
  return status.value("well", false);
}

void print_relay_table(const json& relays, std::ostream& out) {
  out << "\n     relay  site          state       viewers  guests  poor  websocket   seats  limit       "
         "    parent  loss %  address\n";
  std::map<std::string, std::string> remedies;
  for (json relay : relays) {
    if (relay.at("capacity").is_null()) {
      relay["capacity"] = {{"seats", nullptr}, {"limit", nullptr}};
    } else if (relay.at("takes_viewers") == true) {
      remedies.emplace(text(relay["capacity"]["limit"]), text(relay["capacity"]["how_to_raise"]));
    }
    out << fill(
        "{id:>10}  {site:<12}  {state:<10}  {load_viewers:>7}  {load_guests:>6}  {load_lossy:>4}  "
        "{load_on_websocket:>9}  {capacity_seats:>6}  {capacity_limit:<10}  {parent:>10}  {loss_pct:>6}  "
        "{address}  {finding_text}\n",
        relay);
  }
  for (const auto& [limit, remedy] : remedies)
    out << fmt::format("\nTo lift the limit \"{}\", {}.", limit, remedy);
  if (!remedies.empty()) out << '\n';
}

void print_fleet(const json& status, std::ostream& out) {
  out << fill("Stream {stream}, version {version}\n", status);
  if (status.at("knows_viewers") == true) {
    out << fill(
        "{fleet_members} members and {fleet_guests} guests. The common frame is {common_age_ms} ms old.\n",
        status);
  }
  out << fill(
      "Since this encoder started: {anchors} anchors, {keys} keys, {freezes} freezes, {refusals} "
      "refusals.\n\n",
      status);
  if (const json& other = status.at("encoder").at("other"); other.is_object()) {
    out << fill("This is what encoder {encoder_id} sees. ", status)
        << fill(!other.at("page").is_null() ? "Encoder {id} has its page at {page}\n\n"
                : !other.at("admin").is_null()
                    ? "Encoder {id} has its page on its own host, {host}, at {admin}.\n\n"
                    : "Encoder {id} is at {host}.\n\n",
                other);
  }
  print_verdicts(status, out);
  if (!status.at("relays").empty()) print_relay_table(status.at("relays"), out);
}

void print_relay(json status, std::ostream& out) {
  status["state"] = is_well(status) ? json("ready") : status.at("why_unready");
  if (status.value("of_campus", false)) {
    out << fill(
        "Relay {id}, version {version}: {state}\n{watching_viewers} viewers. Since it started: {freezes} "
        "freezes, {refusals} refusals.\n",
        status);
    return;
  }
  out << fill(
      "Relay {id} of stream {stream}, version {version}: {state}\n"
      "{watching_members} members, {watching_guests} guests, {watching_lossy} on poor links, "
      "{watching_on_websocket} on WebSocket.\n"
      "{load_free_seats} free seats of {capacity_seats}. To lift the limit \"{capacity_limit}\", "
      "{capacity_how_to_raise}.\n"
      "Since it started: {freezes} freezes, {refusals} refusals. It feeds {children} relays.\n",
      status);
}

std::vector<AdminClient> choose_servers(const Sources& sources, const std::string& admin) {
  Settings settings = load_settings(sources);
  if (settings.relay.id || !admin.empty()) return {AdminClient(sources, settings, admin)};
  std::vector<AdminClient> encoders;
  for (const EncoderSettings& encoder : load_listed_encoders(sources)) {
    settings.encoder = encoder;
    encoders.emplace_back(sources, settings, "");
  }
  return encoders;
}

// The leader's status, or else that of whichever server answers.
json ask_leader(const std::vector<AdminClient>& servers) {
  const auto rank = [](const json& status) {
    return std::pair(status.value("/encoder/leads"_json_pointer, false),
                     status.value("/encoder/term"_json_pointer, 0U));
  };
  std::vector<json> answers;
  std::string failures;
  for (const AdminClient& server : servers) {
    try {
      answers.push_back(server.status());
    } catch (const ServerError& error) {
      failures += (failures.empty() ? "" : "; ") + std::string(error.what());
    }
  }
  if (answers.empty()) throw ServerError(failures);
  return *std::ranges::max_element(answers, {}, rank);
}

void add_fault(json& status, const std::string& area, const std::string& sentence) {
  status["well"] = false;
  for (json& finding : status.at("findings")) {
    if (finding.at("area") != area) continue;
    if (finding.at("level") != "bad") finding["level"] = "warning";
    finding["text"] = text(finding.at("text")) + ' ' + sentence;
  }
}

// An encoder knows only the servers that its file listed when it started, and the relays that it has heard.
json miss_unknown_servers(json status, const std::vector<RelaySettings>& listed, bool lists_standby) {
  if (status.value("protocol", 0) != kFleetProtocolVersion || status.at("role") != "encoder") return status;
  if (lists_standby && status.at("encoder").at("other").is_null())
    add_fault(status, "encoder", "This file names two encoders, so restart this one with it and its --id.");
  std::vector<std::uint32_t> unknown;
  for (const RelaySettings& relay : listed) {
    const auto is_known = [&](const json& row) {
      return row.at("id") == relay.id.value_or(0) && (row.at("listed") == true || row.at("present") == true);
    };
    if (std::ranges::none_of(status.at("relays"), is_known)) unknown.push_back(relay.id.value_or(0));
  }
  if (unknown.empty()) return status;
  add_fault(status, "relays",
            fmt::format("In this file, but not in the fleet: relay{} {}.", unknown.size() == 1 ? "" : "s",
                        fmt::join(unknown, ", ")));
  return status;
}

// No encoder knows of a hall's recorders.
json ask_recorders(json status, const RecorderSettings& settings) {
  if (status.value("protocol", 0) != kFleetProtocolVersion || status.at("role") != "encoder") return status;
  const std::regex is_fed("\nholdfast_recorder_unfed_lectures\\S* 0\n");
  const std::regex is_failing("\nholdfast_recorder_failing\\S* 1\n");
  const std::regex is_strained("\nholdfast_strained\\S* 1\n");
  const std::regex expiry("\nholdfast_recorder_certificate_expiry\\S* ([1-9]\\S*)\n");
  for (const ListedRecorder& recorder : settings.listed) {
    const auto reply = fetch(AdminPort(recorder.address, settings.server.admin_token).call("/metrics"));
    if (!reply || reply->status != 200) {
      add_fault(status, "encoder",
                fmt::format("Recorder {} does not answer: {}.", recorder.id,
                            reply ? first_line_of(*reply) : reply.error()));
    } else if (status.at("source") == "live" && !std::regex_search(reply->body, is_fed)) {
      add_fault(status, "encoder", fmt::format("Recorder {} writes nothing of the lecture.", recorder.id));
    } else if (std::smatch time;
               std::regex_search(reply->body, time, expiry) &&
               std::strtod(time.str(1).c_str(), nullptr) < static_cast<double>(std::time(nullptr))) {
      add_fault(
          status, "encoder",
          fmt::format("Recorder {}'s certificate has expired, so no recording plays from it.", recorder.id));
    }
    if (reply && std::regex_search(reply->body, is_strained)) {
      add_fault(status, "encoder",
                fmt::format("Recorder {} is overloaded, and its log says how.", recorder.id));
    }
    if (reply && std::regex_search(reply->body, is_failing))
      add_fault(status, "encoder", fmt::format("Recorder {} is failing, and its log says why.", recorder.id));
  }
  return status;
}

// A campus is well without a host that control has never heard of, though that may only be starting.
bool lacks_one_of(const std::vector<std::string>& listed, const json& status) {
  if (status.at("role") != "control") return false;
  return std::ranges::any_of(listed, [&](const std::string& name) {
    return std::ranges::none_of(status.at("hosts"),
                                [&](const json& host) { return host.at("name") == name; });
  });
}

// A server that stopped just before the wait began is still well by its last heartbeat. So the wait goes on,
// past its time if need be, until that server is heard or missed.
json await_status(const std::function<json()>& ask, Duration patience,
                  const std::vector<std::string>& listed) {
  constexpr Duration kTimeToReport = 5s;
  if (patience == Duration{}) return ask();
  for (const Instant began_at = monotonic_now();; std::this_thread::sleep_for(AdminClient::kPollPeriod)) {
    const Instant now = monotonic_now();
    const bool is_late = now >= began_at + patience;
    try {
      json status = ask();
      if (!is_late && now < began_at + kTimeToReport && lacks_one_of(listed, status)) continue;
      const bool is_fresh = now - status.value("oldest_news_ms", std::int64_t{0}) * 1ms >= began_at;
      if (is_well(status) ? is_fresh : is_late) return status;
    } catch (const ServerError&) {
      if (is_late) throw;
    }
  }
}

std::function<json()> choose_question(const Sources& sources, const std::string& admin) {
  Settings settings = load_settings(sources);
  if (settings.control.server.is_of_campus() && !settings.relay.id) {
    if (!admin.empty()) settings.control.server.control = {AdminClient(sources, settings, admin).address()};
    const std::string stream = sources.flags.contains("fleet.stream") ? settings.control.server.stream : "";
    return [control = std::make_shared<ControlClient>(settings), stream] {
      return control->get("/status?stream=" + stream);
    };
  }
  return [servers = choose_servers(sources, admin), listed = load_listed_relays(sources),
          lists_standby = settings.encoder.encoders.size() == 2, recorders = settings.recorder] {
    return ask_recorders(miss_unknown_servers(ask_leader(servers), listed, lists_standby), recorders);
  };
}

}  // namespace

bool show_status(const Sources& sources, const StatusOptions& options, std::ostream& out) {
  const json status = await_status(choose_question(sources, options.admin), from_seconds(options.wait_s),
                                   listed_hosts(sources));
  if (options.as_json) {
    out << status << '\n';
  } else if (status.value("protocol", 0) != kFleetProtocolVersion) {
    // Its figures have other names.
    out << (status.value("/encoder/leads"_json_pointer, false) ? "The encoder that leads" : "That server")
        << fill(" runs version {version}; use its own `holdfast status`, or --json.\n", status);
  } else if (status.at("role") == "control") {
    print_campus(status, options.is_whole, out);
  } else if (status.at("role") == "relay") {
    print_relay(status, out);
  } else {
    print_fleet(status, out);
  }
  return is_well(status);
}

}  // namespace holdfast::inline service
