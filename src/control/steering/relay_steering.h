#pragma once

#include "control/steering/host_roll.h"

namespace holdfast::inline control {

// Gives each lecture its relays, its reserves and its voters, for the bulletin of that revision. A lecture
// keeps a relay until that is retired or long lost, and has another before it gives one up.
void steer_relays(std::uint64_t revision, const HeardHosts& hosts,
                  std::map<LectureId, OpenLecture>& lectures);

}  // namespace holdfast::inline control
