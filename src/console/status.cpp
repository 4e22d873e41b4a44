#include <fmt/args.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "console/admin_client.h"
#include "console/console.h"
#include "net/clock.h"

namespace holdfast {
namespace {

using nlohmann::json;

// A control character in a server's text must not reach the terminal.
std::string text(const json& value) {
  std::string shown = value.is_string() ? value.get<std::string>() : value.dump();
  std::ranges::replace_if(shown, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  return shown;
}

// Fills each {name} with that field of `object`. Nested fields are joined by underscores.
std::string fill(std::string_view pattern, const json& object) {
  fmt::dynamic_format_arg_store<fmt::format_context> fields;
  const json flat = object.flatten();
  for (const auto& [pointer, value] : flat.items()) {
    std::string name = pointer.substr(1);
    std::ranges::replace(name, '/', '_');
    if (!name.starts_with("history") && !name.starts_with("relays"))
      fields.push_back(fmt::arg(name.c_str(), text(value)));
  }
  return fmt::vformat(pattern, fields);
}

bool is_well(const json& status) {
  if (status.at("role") == "relay") return status.value("why_unready", "").empty();
  return std::ranges::none_of(status.at("findings"),
                              [](const json& finding) { return finding.at("level") == "bad"; });
}

void print_fleet(const json& status, std::ostream& out) {
  out << fill(
      "Stream {stream}, version {version}\n"
      "{fleet_members} members and {fleet_guests} guests. The common frame is {common_age_ms} ms old.\n"
      "Since the encoder started: {anchors} anchors, {keys} keys, {freezes} freezes, {refusals} "
      "refusals.\n\n",
      status);
  for (const json& finding : status.at("findings")) out << fill("{area:<9} {level:<8} {text}\n", finding);
  if (status.at("relays").empty()) return;
  out << "\n     relay  site          members  guests  lossy    free  rtt ms  loss %  address\n";
  for (const json& relay : status.at("relays")) {
    out << fill(
        "{id:>10}  {site:<12}  {load_members:>7}  {load_guests:>6}  {load_lossy:>5}  {load_free_seats:>6}  "
        "{round_trip_ms:>6}  {loss_pct:>6}  {address}  {finding_text}\n",
        relay);
  }
}

void print_relay(json status, std::ostream& out) {
  status["state"] = is_well(status) ? json("ready") : status.at("why_unready");
  out << fill(
      "Relay {id} of stream {stream}, version {version}: {state}\n"
      "{load_members} members, {load_guests} guests, {load_lossy} on lossy links, {load_free_seats} free "
      "seats.\n"
      "Since it started: {freezes} freezes, {refusals} refusals. It feeds {children} relays.\n",
      status);
}

json await_status(const AdminClient& server, Instant deadline) {
  for (; monotonic_now() < deadline; std::this_thread::sleep_for(AdminClient::kPollPeriod)) {
    try {
      if (json status = server.status(); is_well(status)) return status;
    } catch (const ServerError&) {
      continue;
    }
  }
  return server.status();
}

}  // namespace

bool show_status(const Settings& settings, const StatusOptions& options, std::ostream& out) {
  const json status =
      await_status(AdminClient(settings, options.admin), monotonic_now() + from_seconds(options.wait_s));
  if (options.as_json) {
    out << status << '\n';
  } else if (status.at("role") == "relay") {
    print_relay(status, out);
  } else {
    print_fleet(status, out);
  }
  return is_well(status);
}

}  // namespace holdfast
