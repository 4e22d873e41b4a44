#include "service/config/sizing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/base/least_rate.h"
#include "transport/net/link_speed.h"

namespace holdfast::inline service {
namespace {

// A relay takes the threads that its link needs, if it has the cores.
constexpr std::uint32_t kAmpleThreads = 64;

// A guarantee costs picture and leaves little slack. So for one it counts neither on a lack of cores, nor on
// the part of a link that a recorder may take.
std::vector<RelayLimits> limits_of(const std::vector<RelaySettings>& relays, bool for_guarantee) {
  std::vector<RelayLimits> limits;
  for (const RelaySettings& relay : relays) {
    const bool is_stated = relay.egress_mbps > 0;
    const double link = is_stated ? relay.egress_mbps : kDefaultEgressMbps;
    limits.push_back({relay.max_viewers.value_or(UINT32_MAX),
                      link - (for_guarantee ? relay.recorders_mbps : 0),
                      relay.threads.value_or(for_guarantee ? kAmpleThreads : 1), is_stated});
  }
  return limits;
}

FleetSeats count_seats(const std::vector<RelaySettings>& relays, Rate rate) {
  return control::count_seats(limits_of(relays, rate.is_dense()), rate);
}

// What the class would get, if that is a guarantee at which it fits, were the links that are assumed stated.
std::optional<Rate> rate_if_stated(const LoneLecture& lecture, std::vector<RelaySettings> relays) {
  for (RelaySettings& relay : relays) {
    if (relay.egress_mbps == 0) relay.egress_mbps = kDefaultEgressMbps;
  }
  const Rate rate = default_terms(lecture, relays).rate;
  const bool fits = rate.is_dense() && sure_seats(limits_of(relays, true), rate) >= lecture.class_size;
  return fits ? std::optional(rate) : std::nullopt;
}

// The largest relay stands for any that is added, and for the limit in force.
std::string advise(std::uint32_t class_size, Rate rate, const std::vector<RelaySettings>& relays) {
  const FleetSeats seats = count_seats(relays, rate);
  std::vector<std::string> cures;
  for (int tenths = static_cast<int>(rate.counted_mbps() * 10);
       tenths / 10.0 >= kLeastDefaultMbps && cures.empty(); --tenths) {
    if (count_seats(relays, {tenths / 10.0}).with_a_relay_lost() >= class_size)
      cures.push_back(fmt::format("set encoder.max_mbps = {:g}", tenths / 10.0));
  }
  if (seats.largest.seats > 0) {
    // A lone relay feeds no other yet.
    const double each =
        relays.size() > 1 ? seats.largest.seats : count_seats({relays[0], relays[0]}, rate).largest.seats;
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

Terms default_terms(const LoneLecture& lecture, const std::vector<RelaySettings>& relays) {
  if (const Terms terms = choose_terms(lecture, limits_of(relays, true)); terms.rate.is_dense()) return terms;
  return choose_terms({lecture.class_size, lecture.max_mbps}, limits_of(relays, false));
}

Sizing size_fleet(std::uint32_t class_size, Rate rate, const std::vector<RelaySettings>& relays,
                  std::optional<double> least_mbps) {
  using enum Sizing::Fit;
  const FleetSeats seats = count_seats(relays, rate);
  const std::string count = fmt::format("the fleet seats {} at {}, and {} with its largest relay lost",
                                        seats.total, in_words(rate), seats.with_a_relay_lost());
  if (class_size == 0 && seats.total == 0) {
    return {kNot,
            fmt::format("{}; check relay.egress_mbps, which is in Mbit/s, and relay.max_viewers", count)};
  }
  if (class_size == 0) return {kWithARelayLost, count + "; set fleet.class_size to have that judged"};
  const std::string price = rate.is_dense() ? fmt::format("; {}", kPriceOfAGuarantee) : "";
  if (seats.with_a_relay_lost() >= class_size) {
    return {kWithARelayLost,
            fmt::format("{}, which is enough for a class of {}{}", count, class_size, price)};
  }
  std::string advice = advise(class_size, rate, relays);
  if (const auto better = rate_if_stated({class_size, rate.max_mbps, least_mbps}, relays);
      better && !rate.is_dense()) {
    advice += fmt::format(", or state relay.egress_mbps = {:g} if that is sure, which seats it at {}",
                          kDefaultEgressMbps, in_words(*better));
  }
  return {seats.total >= class_size ? kOnlyWithEveryRelay : kNot,
          fmt::format("{}; for a class of {}, {}{}", count, class_size, advice, price)};
}

Sizing size_fleet(const Sources& sources) {
  const Settings settings = load_settings(sources);
  std::vector<RelaySettings> relays = load_listed_relays(sources);
  if (relays.empty()) relays = {settings.relay};
  // Either encoder may lead.
  std::vector<Rate> rates;
  for (const EncoderSettings& encoder : load_listed_encoders(sources))
    rates.push_back({encoder.max_mbps, encoder.guaranteed_mbps});
  const EncoderSettings& encoder = settings.encoder;
  return size_fleet(settings.class_size, std::ranges::max(rates, {}, &Rate::counted_mbps), relays,
                    least_mbps_allowed(kAv1LeastMbps, encoder.least_mbps, std::nullopt));
}

}  // namespace holdfast::inline service
