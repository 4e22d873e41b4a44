#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Even to read these takes control.token, since every scraper has the admin token.
bool is_about_students(const HttpRequest& request);
// For route(), which answers what it throws.
HttpResponse route_students(Catalogue& catalogue, const CampusView& view, const HttpRequest& request);

}  // namespace holdfast::inline service
