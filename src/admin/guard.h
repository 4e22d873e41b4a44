#pragma once

#include <string>

#include "http/message.h"

namespace holdfast {

// Lets only administrators reach `handler`; /healthz and /readyz are open to load balancers.
HttpHandler guarded(std::string admin_token, HttpHandler handler);

}  // namespace holdfast
