#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// An encoder outlives its agent, and then learns of no change. So the answer to a booking waits until no
// encoder is left with an input that the booking has replaced, and until the relays can no longer end
// the lecture at an earlier time than its own. Other answers pass unchanged.
HttpResponse confirm_changes(const Board& board, Catalogue& catalogue, const HttpRequest& request,
                             HttpResponse stored, Instant deadline);

}  // namespace holdfast::inline service
