#pragma once

#include "control/store/catalogue.h"
#include "service/control_server/board.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

inline bool is_about_rooms(const HttpRequest& request) {
  return request.path().starts_with("/rooms");
}

// Throws ApiRefusal, or as Catalogue and read_object() do.
HttpResponse route_rooms(const ControlSettings& settings, Catalogue& catalogue, const CampusView& view,
                         const HttpRequest& request);
// Holds the answer to a change of a room back until every ingest host keeps it, since each takes any room's
// call.
HttpResponse confirm_room(const Board& board, Catalogue& catalogue, const HttpResponse& stored,
                          Instant deadline);

// The calls of each room that has any, and the numbers of their ingest hosts.
std::multimap<RoomId, std::pair<std::uint32_t, RoomCall>> calls_of_rooms(const CampusView& view);

}  // namespace holdfast::inline service
