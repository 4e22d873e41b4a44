#pragma once

#include "control/store/catalogue.h"
#include "service/settings/server_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Answers a POST under /recordings/, whose credentials have been checked. A thread of its own waits for the
// recorders. What they have been given is then passed to `store`, as a POST to /orders.
HttpResponse route_recordings(const ServerSettings& settings, const Bulletin& bulletin,
                              const HttpRequest& request, const HttpHandler& store);

// These answer a POST to /orders, with a body and with none, and wait for the database.
HttpResponse store_orders(Catalogue& catalogue, const std::string& body);
// A line with their edition, and one for each. Nothing if that edition is `known`.
HttpResponse list_orders(Catalogue& catalogue, const std::string& known);

}  // namespace holdfast::inline service
