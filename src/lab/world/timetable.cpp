#include "lab/world/timetable.h"

#include <algorithm>

#include "lab/world/campus.h"

namespace holdfast::inline lab {

std::vector<PlacedLecture> place_timetable(const World& world) {
  if (!world.names_lectures()) {
    std::vector<RelayOffer> relays;
    for (const RelayPlan& relay : world.relays())
      relays.push_back({relay.id, world.scenario().sites[relay.site].name});
    return {{place_everywhere(relays)}};
  }
  const Bulletin bulletin = first_bulletin(world, {});
  std::vector<PlacedLecture> placed;
  for (const Lecture& lecture : world.lectures()) {
    const LecturePlan& plan = bulletin.lectures.at(lecture.id).plan;
    Placement& placement = placed.emplace_back().placement;
    for (const PlannedRelay& relay : plan.relays) placement.relays.push_back(relay.id);
    placement.voters.assign(plan.voters.begin(), plan.voters.end());
  }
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
