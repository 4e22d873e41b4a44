#pragma once

#include <functional>

#include "service/campus/roster.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Serves a campus's fleet page, status and metrics, and each open lecture's own page. Any other request goes
// to `others`, unguarded. It asks for the roster and the encoders' news on a thread of its own, until the
// handler's end.
HttpHandler campus_admin(const std::string& admin_token, std::function<Roster()> roster, HttpHandler others);

}  // namespace holdfast::inline service
