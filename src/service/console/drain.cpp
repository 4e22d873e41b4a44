#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "service/console/admin_client.h"
#include "service/console/console.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

// The most by which a relay's last answer may come before its end: a poll, and the age of its status.
constexpr Duration kLastMoment = 700ms;
constexpr Duration kLongestExit = 10s;
constexpr Duration kLongestRefusal = 4s;

// Nothing once it has exited, even if it has started again.
std::optional<json> status_in_same_life(const AdminClient& relay, const json& before) {
  const Instant asked_at = monotonic_now();
  try {
    json status = relay.status();
    if (status.at("life") != before.at("life")) return std::nullopt;
    return std::optional<json>(std::in_place, std::move(status));
  } catch (const ServerError&) {
    // A process that has exited refuses a call at once.
    if (monotonic_now() - asked_at < kLongestRefusal) return std::nullopt;
    throw ServerError(relay.address() +
                      " hangs or is out of reach, so it may not have stopped. See its log.");
  }
}

int viewers(const json& status) {
  return status.at("load").value("members", 0) + status.at("load").value("guests", 0) +
         status.value("only_counted", 0);
}

}  // namespace

bool drain_relay(const Sources& sources, const std::string& admin, std::ostream& out) {
  const Settings settings = load_settings(sources);
  if (!settings.relay.id && admin.empty()) throw std::invalid_argument("name the relay with --id or --admin");
  const AdminClient relay(sources, settings, admin);
  const json before = relay.status();
  if (before.at("role") != "relay") throw ServerError(relay.address() + " is the encoder, and not a relay");
  relay.start_drain();
  out << fmt::format("Relay {} is handing over {} viewers.\n", before.at("id").dump(), viewers(before))
      << std::flush;

  // A relay exits a moment after it is empty, or when its time is up, or it dies. Its last answer tells
  // which.
  const auto time_left = [&](const json& status) {
    return from_seconds(status.value("drain_left_s", settings.relay.drain_timeout_s));
  };
  const Instant overdue = monotonic_now() + time_left(before) + kLongestExit;
  json last = before;
  while (const auto status = status_in_same_life(relay, before)) {
    if (monotonic_now() > overdue)
      throw ServerError(relay.address() + " has not stopped, though its time is up");
    last = *status;
    std::this_thread::sleep_for(AdminClient::kPollPeriod);
  }
  const int children = last.value("children", 0);
  if (viewers(last) + children == 0) {
    out << "It has stopped.\n";
    return true;
  }
  if (last.value("drained", false)) {
    out << fmt::format("It has stopped. No stream reached it, so its {} viewers lost nothing.\n",
                       viewers(last));
    return true;
  }
  const std::string left = fmt::format("{} viewers{} left, who must fail over", viewers(last),
                                       children == 0 ? "" : fmt::format(" and {} child relays", children));
  if (time_left(last) > kLastMoment) {
    out << fmt::format("It ended or hung in mid-drain with {}. See its log.\n", left);
  } else {
    out << fmt::format(
        "Time ran out with {}. {}\n", left,
        children == 0 ? "Do other relays have room?" : "Can those relays reach an encoder or another relay?");
  }
  return false;
}

}  // namespace holdfast::inline service
