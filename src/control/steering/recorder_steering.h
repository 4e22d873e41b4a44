#pragma once

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

// Gives each lecture that is to be recorded two recorders that are well, as far as there are. One that fails
// keeps the lecture beside its relief, so that it completes its copy when it is back. Notes
// the lectures that none keeps.
void steer_recorders(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures);

}  // namespace holdfast::inline control
