#include "service/console/rooms.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "control/timetable/campus_room.h"
#include "service/console/bookings.h"
#include "service/console/control_client.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

std::string room_path(const std::string& name) {
  return "/rooms/" + format_room_id(room_id(read_room_name(name)));
}

std::string describe(const json& call) {
  const int late_s = call.value("late_s", 0);
  return fmt::format("{} at {}: {}, {}{}", call.value("backup", false) ? "backup" : "call",
                     call.value("host", ""), call.value("picture", false) ? "picture" : "NO PICTURE",
                     call.value("sound", false) ? "sound" : "NO SOUND",
                     late_s > 1 ? fmt::format(", {} s late", late_s) : "");
}

}  // namespace

void list_rooms(const Sources& sources, std::ostream& out) {
  const json rooms = ControlClient(load_settings(sources)).get("/rooms").at("rooms");
  for (const json& room : rooms) {
    std::vector<std::string> facts;
    for (const json& call : room.at("calls")) facts.push_back(describe(call));
    if (facts.empty()) facts.emplace_back("no call");
    if (const int delay_s = room.value("delay_s", 0); delay_s > 0)
      facts.push_back(fmt::format("a delay of {} s", delay_s));
    out << fmt::format("{}  {:24}  {}\n", room.value("id", ""), room.value("room", ""),
                       fmt::join(facts, "; "));
  }
  if (rooms.empty()) out << "The campus has no room.\n";
}

void add_room(const Sources& sources, const std::string& name, const std::string& delay_s,
              std::ostream& out) {
  const json body{{"room", read_room_name(name)}, {"delay_s", delay_s}};
  ControlClient(load_settings(sources))
      .post("/rooms", body.dump(-1, ' ', false, json::error_handler_t::replace));
  show_room_keys(sources, name, out);
}

void show_room_keys(const Sources& sources, const std::string& name, std::ostream& out) {
  print_ways_in(ControlClient(load_settings(sources)).post(room_path(name) + "/keys"), out);
}

void change_room_key(const Sources& sources, const std::string& name, std::ostream& out) {
  ControlClient(load_settings(sources)).post(room_path(name) + "/rekey");
  show_room_keys(sources, name, out);
}

void remove_room(const Sources& sources, const std::string& name, std::ostream& out) {
  const json room = ControlClient(load_settings(sources)).post(room_path(name) + "/remove");
  out << room.value("room", "") << " is removed, and its key opens nothing any more.\n";
}

}  // namespace holdfast::inline service
