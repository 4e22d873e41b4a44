#pragma once

#include "service/admin/fleet_watch.h"

namespace holdfast::inline service {

// Of the leader's source, whichever encoder is asked.
Finding judge_source(const FleetWatch& watch);

bool lacks_sound(SoundState sound);

}  // namespace holdfast::inline service
