#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

inline HttpResponse plain(int status, const std::string& line) {
  return {.status = status, .body = line + '\n'};
}

// Answers a request whose credentials have been checked. It waits for the database.
HttpResponse route(const ControlSettings& settings, Catalogue& catalogue, const CampusView& view,
                   const HttpRequest& request);

}  // namespace holdfast::inline service
