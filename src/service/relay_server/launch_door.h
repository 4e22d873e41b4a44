#pragma once

#include "service/settings/server_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Answers what is under /lti/. It passes a browser's form and cookies to one path of the control service, and
// nothing else of the request, so control needs no public address or certificate.
HttpHandler launch_door(const ServerSettings& settings);

}  // namespace holdfast::inline service
