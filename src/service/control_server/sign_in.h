#pragma once

#include "service/control_server/board.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline service {

// Answers the LTI requests that relays pass on to /launches. It has a connection to the database and a thread
// of its own, so that a class and the operator never wait for each other.
HttpHandler sign_in_handler(EventLoop& loop, const ControlSettings& settings, const std::string& database,
                            const std::shared_ptr<const Board>& board);

}  // namespace holdfast::inline service
