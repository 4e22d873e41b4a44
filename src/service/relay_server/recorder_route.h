#pragma once

#include "control/bulletin/bulletin.h"
#include "service/settings/recorder_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// GET /recorders: whether a page's lecture is recorded, and whom to ask for recordings. They judge its
// ticket. With no bulletin the recorders are those that are `listed`.
HttpResponse name_recorders(const HttpRequest& request, const Bulletin* bulletin,
                            const std::vector<ListedRecorder>& listed);

}  // namespace holdfast::inline service
