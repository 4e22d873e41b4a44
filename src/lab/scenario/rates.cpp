#include <algorithm>

#include "core/base/load.h"
#include "core/base/tight_booking.h"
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

}  // namespace

void choose_rates(Scenario& scenario) {
  const double cap = default_cap_mbps([&](double mbps) {
    return std::ranges::all_of(scenario.sites, [&](const SiteSpec& site) {
      return link_seats(site.egress_mbps, mbps, site.max_viewers);
    });
  });
  for (LectureSpec& lecture : scenario.lectures) {
    if (!lecture.states_cap) lecture.max_mbps = cap;
  }
  if (scenario.states_cap) return;
  scenario.max_mbps = cap;
  if (scenario.lectures.empty() && !scenario.playout_ms && is_tightly_booked(scenario))
    scenario.playout_ms = kTightPlayout / 1ms;
}

}  // namespace holdfast::inline lab
