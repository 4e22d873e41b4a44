#pragma once

#include <ostream>

#include "service/config/load.h"

// The commands for a campus's rooms. Each throws ServerError if control does not answer, or refuses.
namespace holdfast::inline service {

void list_rooms(const Sources& sources, std::ostream& out);
// An empty `delay_s` leaves it as it is.
void add_room(const Sources& sources, const std::string& name, const std::string& delay_s, std::ostream& out);
void show_room_keys(const Sources& sources, const std::string& name, std::ostream& out);
void change_room_key(const Sources& sources, const std::string& name, std::ostream& out);
void remove_room(const Sources& sources, const std::string& name, std::ostream& out);

}  // namespace holdfast::inline service
