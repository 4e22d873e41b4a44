#pragma once

#include "service/settings/server_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Passes what instructors' pages post to /teach/ask, /teach/download and /teach/order on to control, which
// has no public address. Thread-safe.
HttpHandler instructor_door(const ServerSettings& settings);

}  // namespace holdfast::inline service
