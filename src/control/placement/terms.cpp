#include "control/placement/terms.h"

#include <fmt/format.h>

#include <ranges>

namespace holdfast::inline control {
namespace {

// The picture pays for a dense lecture's spare seats, so there are only enough for an audience that is
// lossier than usual.
constexpr double kSeatsPerDenseStudent = 1.05;

bool leaves_spare(std::uint32_t class_size, std::span<const RelayLimits> relays, double mbps) {
  if (class_size > 0) {
    return static_cast<double>(count_seats(relays, {mbps}).with_a_relay_lost()) >=
           kSeatsPerStudent * class_size;
  }
  return std::ranges::all_of(relays, [&](const RelayLimits& relay) {
    return link_seats(relay.egress_mbps, mbps, relay.max_viewers);
  });
}

Terms usual_terms(std::uint32_t class_size, std::span<const RelayLimits> relays) {
  const auto fits = [&](double mbps) { return leaves_spare(class_size, relays, mbps); };
  const bool is_tight = !fits(kLeastDefaultMbps) && count_seats(relays, {kDefaultMaxMbps}).total < class_size;
  return {{default_cap_mbps(fits)}, is_tight ? std::optional(kTightPlayout) : std::nullopt};
}

int hundredths_from(double mbps) {
  return static_cast<int>(std::ceil(std::max(mbps, kLowestAllowedMbps) * 100 - 1e-6));
}

}  // namespace

std::string in_words(Rate rate) {
  return rate.is_dense() ? fmt::format("a guaranteed {:g} Mbit/s", rate.guaranteed_mbps)
                         : fmt::format("{:g} Mbit/s", rate.max_mbps);
}

std::optional<double> least_mbps_allowed(std::optional<double> of_source, double by_operator,
                                         std::optional<std::uint32_t> playout_ms) {
  if (!of_source) return std::nullopt;
  const double shortened = to_seconds(window_of(kMaxPlayoutMs * 1ms)) /
                           to_seconds(window_of(playout_ms.value_or(kMaxPlayoutMs) * 1ms));
  const double usual = by_operator > 0 ? std::min(by_operator, kLeastGuaranteedMbps) : kLeastGuaranteedMbps;
  return hundredths_from(std::max(std::max(*of_source, usual) * shortened, by_operator)) / 100.0;
}

Terms terms_that_fit(const Terms& usual, std::optional<double> least_mbps, const Fill& fill) {
  if (!least_mbps || fill(usual.rate) <= 1) return usual;
  const auto at = [&](int hundredths) { return Rate{usual.rate.max_mbps, hundredths / 100.0}; };
  const int least = hundredths_from(*least_mbps);
  // No lower rate helps where max_viewers is the limit.
  if (at(least).guaranteed_mbps >= usual.rate.max_mbps || fill(at(least)) >= fill(usual.rate)) return usual;
  const double fullest = std::max(1 / kSeatsPerDenseStudent, fill(at(least)));
  const auto higher = std::views::iota(least + 1, std::max(hundredths_from(usual.rate.max_mbps), least + 1));
  const auto fits = [&](int hundredths) { return fill(at(hundredths)) <= fullest; };
  const Rate chosen =
      at(least + static_cast<int>(std::ranges::partition_point(higher, fits) - higher.begin()));
  return {chosen, dense_playout(chosen.guaranteed_mbps)};
}

Terms choose_terms(const LoneLecture& lecture, std::span<const RelayLimits> relays) {
  const Terms usual = lecture.max_mbps ? Terms{{*lecture.max_mbps}} : usual_terms(lecture.class_size, relays);
  // A link that is only assumed may well carry the class as it is.
  if (!std::ranges::all_of(relays, &RelayLimits::is_link_stated)) return usual;
  return terms_that_fit(usual, lecture.least_mbps, [&](Rate rate) {
    return lecture.class_size / std::max(static_cast<double>(sure_seats(relays, rate)), 1.0);
  });
}

}  // namespace holdfast::inline control
