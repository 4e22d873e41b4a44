#pragma once

#include <vector>

#include "lab/check/traces.h"

namespace holdfast::inline lab::check {

// Throws if the notes, or the logs that are there, speak of a node whose own log is not.
void require_every_log(const World& world, const std::vector<ScannedLog>& logs);

// Since when every server has kept records, and none has served an earlier swarm.
TrueTime whole_from(const std::vector<ScannedLog>& logs);

}  // namespace holdfast::inline lab::check
