#include "lab/world/timetable.h"

#include <algorithm>

namespace holdfast::inline lab {

std::vector<PlacedLecture> place_timetable(const World& world) {
  const Scenario& scenario = world.scenario();
  std::vector<RelayOffer> relays;
  for (const RelayPlan& relay : world.relays())
    relays.push_back({relay.id, scenario.sites[relay.site].name, relay.max_viewers, relay.egress_mbps});
  if (!world.names_lectures()) return {{.placement = place_everywhere(relays)}};

  std::vector<Booking> bookings;
  for (const Lecture& lecture : world.lectures())
    bookings.push_back({.from = lecture.from, .until = lecture.until, .max_mbps = lecture.max_mbps});
  for (const CohortSpec& cohort : scenario.cohorts) {
    bookings[cohort.lecture].seats += cohort.count;
    for (std::uint32_t id = cohort.relays.first; id <= cohort.relays.last; ++id)
      bookings[cohort.lecture].sites.insert(relays[world.position(RelayId{id})].site);
  }
  std::vector<PlacedLecture> placed;
  for (Placement& placement : place_lectures(relays, bookings))
    placed.push_back({bookings[placed.size()].seats, std::move(placement)});
  return placed;
}

std::vector<RelayId> first_contacts(const ViewerPlan& viewer, const Placement& placement) {
  const std::vector<RelayId>& carriers = placement.relays;
  std::vector<RelayId> contacts{viewer.contacts.front()};
  const auto add = [&](RelayId relay) {
    if (contacts.size() < viewer.contacts.size() && std::ranges::binary_search(carriers, relay) &&
        std::ranges::count(contacts, relay) == 0)
      contacts.push_back(relay);
  };
  std::ranges::for_each(viewer.contacts, add);
  for (std::size_t turn = 0; turn < carriers.size() && contacts.size() < viewer.contacts.size(); ++turn)
    add(carriers[(viewer.index + turn) % carriers.size()]);
  return contacts;
}

}  // namespace holdfast::inline lab
