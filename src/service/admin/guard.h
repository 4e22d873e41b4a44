#pragma once

#include <string>

#include "transport/http/message.h"

namespace holdfast::inline service {

// Lets only administrators reach `handler`; /healthz and /readyz are open to load balancers.
HttpHandler guarded(std::string admin_token, HttpHandler handler);

}  // namespace holdfast::inline service
