#pragma once

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

// Gives each lecture that is to be recorded the two fittest recorders, by their free space among others. One
// that fails or is nearly full keeps the lecture beside its relief, so that it completes its copy when it is
// well again. Notes the lectures that none keeps.
void steer_recorders(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures);

}  // namespace holdfast::inline control
