#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "console/admin_client.h"
#include "console/console.h"
#include "net/clock.h"

namespace holdfast {

bool drain_relay(const Settings& settings, const std::string& admin, std::ostream& out) {
  if (!settings.relay.id && admin.empty()) throw std::invalid_argument("name the relay with --id or --admin");
  const AdminClient relay(settings, admin);
  const nlohmann::json before = relay.status();
  // Every host has the same loopback address, so on the wrong host it would drain the wrong relay.
  if (before.at("role") != "relay" || (settings.relay.id && before.at("id") != *settings.relay.id)) {
    throw ServerError(fmt::format("{} is {}; run this on the host of the relay to drain", relay.address(),
                                  before.contains("id") ? "relay " + before.at("id").dump() : "the encoder"));
  }
  const auto viewers = [](const nlohmann::json& status) {
    return status.at("load").value("members", 0) + status.at("load").value("guests", 0);
  };
  relay.start_drain();
  out << fmt::format("Relay {} is handing over {} viewers.\n", before.at("id").dump(), viewers(before))
      << std::flush;

  // A relay exits once it is empty or its time is up, so its last answer comes a moment before either.
  const Instant deadline =
      monotonic_now() + from_seconds(settings.relay.drain_timeout_s) - AdminClient::kPollPeriod;
  int left = viewers(before);
  try {
    for (; monotonic_now() < deadline; std::this_thread::sleep_for(AdminClient::kPollPeriod))
      left = viewers(relay.status());
  } catch (const ServerError&) {
    if (monotonic_now() < deadline) {
      out << "It has stopped.\n";
      return true;
    }
  }
  out << fmt::format("Time ran out with {} viewers left, who must fail over. Do other relays have room?\n",
                     left);
  return false;
}

}  // namespace holdfast
