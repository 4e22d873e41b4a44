#pragma once

#include "control/bulletin/bulletin.h"
#include "service/settings/server_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Answers a POST under /recordings/, whose credentials have been checked. A thread of its own waits for the
// recorders, and the database has no part in it.
HttpResponse route_recordings(const ServerSettings& settings, const Bulletin& bulletin,
                              const HttpRequest& request);

}  // namespace holdfast::inline service
