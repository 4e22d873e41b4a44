#pragma once

#include "service/server/lecture_keeper.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Adds GET /lecture, POST /lecture/start and POST /lecture/end to an encoder's admin listener.
// `has_source` is called on the listener's thread.
HttpHandler with_lecture_routes(const ServerSettings& settings, LectureKeeper& keeper,
                                std::function<bool()> has_source, HttpHandler others);

}  // namespace holdfast::inline service
