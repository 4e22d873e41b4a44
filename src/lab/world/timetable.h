#pragma once

#include "control/placement/placement.h"
#include "lab/world/world.h"

namespace holdfast::inline lab {

// Where the system puts a lecture, from all that it may be told: times, class sizes and sites.
struct PlacedLecture {
  Placement placement;
};

// At the start, in the order of World::lectures(). Every relay carries the lecture of a scenario that names
// none.
std::vector<PlacedLecture> place_timetable(const World& world);

// Its home relay, and then a few that carry the lecture.
std::vector<RelayId> first_contacts(const ViewerPlan& viewer, const Placement& placement);

}  // namespace holdfast::inline lab
