#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// All under /lectures/ID/forum.
bool is_about_forum(const HttpRequest& request);

// Throws ApiRefusal or std::invalid_argument. A POST needs a transaction around it.
HttpResponse route_forum(Catalogue& catalogue, const CampusView& view, const HttpRequest& request);

}  // namespace holdfast::inline service
