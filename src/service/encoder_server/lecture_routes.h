#pragma once

#include "service/server/lecture_keeper.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

struct SourceSight {
  bool is_live = false;  // even if it is left over from the last lecture
  bool is_called = false;
  bool is_new_call = false;  // since that one's end
  std::chrono::sys_seconds last_live;
  std::chrono::seconds clock_ahead{};  // as PlanExchange's
};

// Adds GET /lecture, POST /lecture/start and POST /lecture/end to an encoder's admin listener.
// `has_source` is called on the listener's thread.
HttpHandler with_lecture_routes(const ServerSettings& settings, LectureKeeper& keeper,
                                std::function<SourceSight()> source, HttpHandler others);

}  // namespace holdfast::inline service
