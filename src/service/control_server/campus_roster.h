#pragma once

#include "service/campus/roster.h"
#include "service/control_server/board.h"
#include "service/settings/control_settings.h"

namespace holdfast::inline service {

// The campus for the operator's pages.
Roster roster_of(sys_seconds now, const ControlSettings& settings, const CampusView& view);

}  // namespace holdfast::inline service
