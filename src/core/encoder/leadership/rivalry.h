// What an encoder makes of relays that follow the other one. The rule is in core/fleet/leadership.h.
#pragma once

#include "core/fleet/children.h"

namespace holdfast::inline core {

// The viewers and relays that follow this encoder.
wire::Standing audience_of(Instant now, const Children& children, const Run& own);
// Whether it hears relays, and the other encoder serves them all, or has left them a later picture to fetch.
bool is_needless(Instant now, const Children& children, const Run& own, const wire::Merit& merit);
// A relay that has a better stream than this encoder gives, or none. Through it, relays that cannot reach the
// other encoder follow that one too.
Address pick_bridge(Instant now, const Children& children, const wire::StreamStatus& own, Random& random);

}  // namespace holdfast::inline core
