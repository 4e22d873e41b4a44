#pragma once

#include "service/control_server/board.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline service {

// Answers the LTI requests that relays pass on to /launches. A relay posts one, or with `step=batch` a
// JSON list of [step, errand, call]. Each of a batch gets the browser's response, or else "again" if the
// database has failed, or "alone" if it would hold the others up.
HttpHandler sign_in_handler(EventLoop& loop, const ControlSettings& settings, const std::string& database,
                            const std::shared_ptr<Board>& board);

}  // namespace holdfast::inline service
