#include "control/placement/terms.h"

namespace holdfast::inline control {
namespace {

// The picture pays for each spare seat, so there are only enough for an audience that is lossier than usual.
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

}  // namespace

Terms terms_that_fit(const Terms& usual, std::optional<double> least_mbps, const Fill& fill) {
  if (!least_mbps || fill(usual.rate) <= 1) return usual;
  const auto at = [&](int hundredths) { return Rate{usual.rate.max_mbps, hundredths / 100.0}; };
  const auto least = static_cast<int>(std::ceil(std::max(*least_mbps, kLeastGuaranteedMbps) * 100 - 1e-6));
  // No lower rate helps where max_viewers is the limit.
  if (at(least).guaranteed_mbps >= usual.rate.max_mbps || fill(at(least)) >= fill(usual.rate)) return usual;
  const double fullest = std::max(1 / kSeatsPerDenseStudent, fill(at(least)));
  int chosen = least;
  while (at(chosen + 1).guaranteed_mbps < usual.rate.max_mbps && fill(at(chosen + 1)) <= fullest) ++chosen;
  return {at(chosen), dense_playout(at(chosen).guaranteed_mbps)};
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
