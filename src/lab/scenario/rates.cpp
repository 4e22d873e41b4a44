#include "lab/scenario/rates.h"

#include <algorithm>

#include "control/placement/terms.h"
#include "lab/scenario/sections.h"

namespace holdfast::inline lab {
namespace {

// Its viewers are the class, and would fill the links if the largest relay were lost.
bool is_tightly_booked(const Scenario& scenario) {
  double egress_mbps = 0;
  for (const SiteSpec& site : scenario.sites) egress_mbps += site.egress_mbps * site.relays.size();
  egress_mbps -= std::ranges::max_element(scenario.sites, {}, &SiteSpec::egress_mbps)->egress_mbps;
  std::uint32_t viewers = 0;
  for (const CohortSpec& cohort : scenario.cohorts) viewers += cohort.count;
  return scenario.max_mbps == kLeastDefaultMbps && !link_seats(egress_mbps, kLeastDefaultMbps, viewers);
}

std::vector<RelayLimits> relays_of(const Scenario& scenario) {
  std::vector<RelayLimits> relays;
  for (const SiteSpec& site : scenario.sites) {
    relays.insert(relays.end(), site.relays.size(),
                  {site.max_viewers, site.egress_mbps, site.threads.value_or(1)});
  }
  return relays;
}

}  // namespace

std::optional<double> least_mbps_of(const LectureSpec& lecture, double by_operator) {
  const auto of_source = least_mbps_of(lecture.stream, lecture.playout_ms.value_or(kMaxPlayoutMs) * 1ms);
  return of_source ? std::optional(std::max(*of_source, by_operator)) : std::nullopt;
}

// Control chooses again for lectures that have names.
void choose_rates(Scenario& scenario) {
  const auto [rate, playout] =
      choose_terms({.class_size = scenario.class_size,
                    .max_mbps = scenario.states_cap ? std::optional(scenario.max_mbps) : std::nullopt,
                    .least_mbps = scenario.lectures.empty()
                                      ? least_mbps_of(lectures_of(scenario).front(), scenario.least_mbps)
                                      : std::nullopt},
                   relays_of(scenario));
  for (LectureSpec& lecture : scenario.lectures) {
    if (!lecture.states_cap) lecture.max_mbps = choose_terms({}, relays_of(scenario)).rate.max_mbps;
  }
  scenario.max_mbps = rate.max_mbps;
  scenario.guaranteed_mbps = rate.guaranteed_mbps;
  if (scenario.playout_ms || !scenario.lectures.empty()) return;
  if (playout) scenario.playout_ms = *playout / 1ms;
  if (scenario.class_size == 0 && !scenario.states_cap && is_tightly_booked(scenario))
    scenario.playout_ms = kTightPlayout / 1ms;
}

}  // namespace holdfast::inline lab
