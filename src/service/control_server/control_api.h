#pragma once

#include "control/store/catalogue.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// One stream, as its encoders last told of it.
struct StreamView {
  LecturePlan plan;
  bool is_fresh = false;  // one of them has answered in the last few seconds
};
using StreamViews = std::map<std::string, StreamView>;

// The HTTP API of docs/timetable.md. `views` is called on the listener's thread, and has every stream.
HttpHandler control_api(const ControlSettings& settings, Catalogue& catalogue,
                        std::function<StreamViews()> views);

}  // namespace holdfast::inline service
