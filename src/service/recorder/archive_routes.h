#pragma once

#include "service/recorder/librarian.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// The routes under /archives, for other recorders and `holdfast recording`.
HttpResponse answer_for_archives(Library& library, const std::string& fleet_secret, const RecorderNews& news,
                                 const HttpRequest& request);

}  // namespace holdfast::inline service
