#pragma once

#include "control/placement/placement.h"
#include "lab/world/world.h"

namespace holdfast::inline lab {

// Where the system puts a lecture, from all that it may be told: times, class sizes and sites.
struct PlacedLecture {
  std::uint32_t class_size = 0;
  Placement placement;
};

// In the order of World::lectures(). Every relay carries the lecture of a scenario that names none.
std::vector<PlacedLecture> place_timetable(const World& world);

// What its home relay's join endpoint lists: that relay, and then a few that carry the lecture.
std::vector<RelayId> first_contacts(const ViewerPlan& viewer, const Placement& placement);

}  // namespace holdfast::inline lab
