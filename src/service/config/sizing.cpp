#include "service/config/sizing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "transport/net/link_speed.h"

namespace holdfast::inline service {
namespace {

std::vector<RelayLimits> limits_of(const std::vector<RelaySettings>& relays) {
  std::vector<RelayLimits> limits;
  for (const RelaySettings& relay : relays) {
    const bool is_stated = relay.egress_mbps > 0;
    limits.push_back({relay.max_viewers.value_or(UINT32_MAX),
                      is_stated ? relay.egress_mbps : kDefaultEgressMbps, relay.threads.value_or(1),
                      is_stated});
  }
  return limits;
}

FleetSeats count_seats(const std::vector<RelaySettings>& relays, double max_mbps) {
  return control::count_seats(limits_of(relays), {max_mbps});
}

// The largest relay stands for any that is added, and for the limit in force.
std::string advise(std::uint32_t class_size, double max_mbps, const std::vector<RelaySettings>& relays) {
  const FleetSeats seats = count_seats(relays, max_mbps);
  std::vector<std::string> cures;
  for (int tenths = static_cast<int>(max_mbps * 10); tenths / 10.0 >= kLeastDefaultMbps && cures.empty();
       --tenths) {
    if (count_seats(relays, tenths / 10.0).with_a_relay_lost() >= class_size)
      cures.push_back(fmt::format("set encoder.max_mbps = {:g}", tenths / 10.0));
  }
  if (seats.largest.seats > 0) {
    // A lone relay feeds no other yet.
    const double each =
        relays.size() > 1 ? seats.largest.seats : count_seats({relays[0], relays[0]}, max_mbps).largest.seats;
    const double kept = relays.size() > 1 ? static_cast<double>(seats.with_a_relay_lost()) : 0;
    const double more = std::ceil((class_size - kept) / std::max(each, 1.0));
    cures.push_back(fmt::format("add {} relay{}", more, more == 1 ? "" : "s"));
  }
  if (relays.size() > 1 || seats.total < class_size) {
    cures.emplace_back(
        seats.largest.limit == RefusalReason::kEgress ? "raise relay.egress_mbps if the links carry more"
        : seats.largest.limit == RefusalReason::kCpu  ? "raise relay.threads if there are idle cores"
                                                      : "raise relay.max_viewers");
  }
  return fmt::to_string(fmt::join(cures, ", or "));
}

}  // namespace

Terms default_terms(std::uint32_t class_size, const std::vector<RelaySettings>& relays) {
  return choose_terms({.class_size = class_size}, limits_of(relays));
}

Sizing size_fleet(std::uint32_t class_size, double max_mbps, const std::vector<RelaySettings>& relays) {
  using enum Sizing::Fit;
  const FleetSeats seats = count_seats(relays, max_mbps);
  const std::string count =
      fmt::format("the fleet seats {} at {:g} Mbit/s, and {} with its largest relay lost", seats.total,
                  max_mbps, seats.with_a_relay_lost());
  if (class_size == 0 && seats.total == 0) {
    return {kNot,
            fmt::format("{}; check relay.egress_mbps, which is in Mbit/s, and relay.max_viewers", count)};
  }
  if (class_size == 0) return {kWithARelayLost, count + "; set fleet.class_size to have that judged"};
  if (seats.with_a_relay_lost() >= class_size)
    return {kWithARelayLost, fmt::format("{}, which is enough for a class of {}", count, class_size)};
  return {seats.total >= class_size ? kOnlyWithEveryRelay : kNot,
          fmt::format("{}; for a class of {}, {}", count, class_size, advise(class_size, max_mbps, relays))};
}

Sizing size_fleet(const Sources& sources) {
  const Settings settings = load_settings(sources);
  std::vector<RelaySettings> relays = load_listed_relays(sources);
  if (relays.empty()) relays = {settings.relay};
  // Either encoder may lead.
  double max_mbps = 0;
  for (const EncoderSettings& encoder : load_listed_encoders(sources))
    max_mbps = std::max(max_mbps, encoder.max_mbps);
  return size_fleet(settings.class_size, max_mbps, relays);
}

}  // namespace holdfast::inline service
