#pragma once

#include "control/bulletin/bulletin.h"

// After a restore, control and a host may each have a bulletin that knows what the other's does not,
// whichever has the higher revision.
namespace holdfast::inline control {

// Whether `next` lacks an end or a change that `last` has, or drops a lecture without ending it.
bool forgets_lectures(const Bulletin& next, const Bulletin& last);

// Every end of either holds, an open lecture goes only by an end, it keeps the later change of its booking,
// and its generations and its voters' round never fall. It is `own` itself if that needs no change, and else
// of a revision that no holder of either refuses.
Bulletin merged(const Bulletin& own, const Bulletin& theirs);

}  // namespace holdfast::inline control
