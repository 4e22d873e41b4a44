#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

inline HttpResponse plain(int status, const std::string& line) {
  return {.status = status, .body = line + '\n'};
}

// Whether it changes what operators have stored.
bool is_change(const HttpRequest& request);

// The status of an end that is stored, and that hosts may have yet to hear of.
inline constexpr int kEndIsStored = 202;

// Answers a request whose credentials have been checked. It waits for the database.
HttpResponse route(const ControlSettings& settings, Catalogue& catalogue, const CampusView& view,
                   const HttpRequest& request);

}  // namespace holdfast::inline service
