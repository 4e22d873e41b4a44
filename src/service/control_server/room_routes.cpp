#include "service/control_server/room_routes.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "control/timetable/times.h"
#include "service/access/secrets.h"
#include "service/control_server/descriptions.h"
#include "service/control_server/lent_secret.h"
#include "service/control_server/requests.h"
#include "service/control_server/routes.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

using nlohmann::ordered_json;

using Calls = std::multimap<RoomId, std::pair<std::uint32_t, RoomCall>>;

ordered_json describe(RoomId id, const CampusRoom& room, const Calls& calls) {
  ordered_json json{{"id", format_room_id(id)},
                    {"room", room.name},
                    {"delay_s", room.delay_s},
                    {"calls", ordered_json::array()}};
  if (room.is_removed) json["removed"] = true;
  for (auto [each, end] = calls.equal_range(id); each != end; ++each) {
    const auto& [ingest, call] = each->second;
    json["calls"].push_back({{"host", format_host_id({HostKind::kIngest, ingest})},
                             {"backup", call.is_backup},
                             {"picture", call.has_picture},
                             {"sound", call.has_sound},
                             {"late_s", call.late_s}});
  }
  return json;
}

// The first two by a hash of each with the room. So rooms spread evenly, and a new host moves few.
std::vector<const HostOffer*> hosts_for(RoomId room, const CampusView& view) {
  std::vector<const HostOffer*> offers;
  for (const auto& [id, host] : view.hosts) {
    if (id.kind == HostKind::kIngest && !host.is_retired) offers.push_back(&host.report.offer);
  }
  if (offers.empty()) return {};
  std::ranges::sort(offers, {}, [&](const HostOffer* each) {
    return fingerprint(format_room_id(room), format_host_id(each->id));
  });
  const auto is_apart = [&](const HostOffer* each) { return each->machine != offers.front()->machine; };
  const auto apart = std::ranges::find_if(offers, is_apart);
  return {offers.front(), apart != offers.end() ? *apart : offers[1 % offers.size()]};
}

class RoomExchange {
 public:
  RoomExchange(const ControlSettings& settings, Catalogue& catalogue, const CampusView& view)
      : settings_(settings), catalogue_(catalogue), view_(view) {}

  ordered_json answer(const HttpRequest& request) {
    const std::string route = request.method + ' ' + std::string(request.path());
    if (route == "GET /rooms") return list();
    if (route == "POST /rooms") return add(request.body);
    for (auto [id, room] : rooms_) {
      const std::string own = "POST /rooms/" + format_room_id(id);
      if (room.is_removed || !route.starts_with(own)) continue;
      if (route == own + "/keys") return keys(id, room);
      room.is_removed = route == own + "/remove";
      if (!room.is_removed && route != own + "/rekey") break;
      if (room.is_removed) require_unbooked(id);
      room.keyed_at = std::max(view_.now, room.keyed_at + 1s);
      return store(id, room);
    }
    throw ApiRefusal(404, "the campus has no such room");
  }

 private:
  [[nodiscard]] ordered_json list() const {
    std::multimap<std::string_view, RoomId> by_name;
    for (const auto& [id, room] : rooms_) {
      if (!room.is_removed) by_name.emplace(room.name, id);
    }
    ordered_json rooms = ordered_json::array();
    for (const auto& [name, id] : by_name) rooms.push_back(describe(id, rooms_.at(id), calls_));
    return {{"rooms", rooms}};
  }

  ordered_json add(const std::string& body) {
    constexpr std::array<std::string_view, 2> kFields{"room", "delay_s"};
    const Cell cell = read_object(body, kFields);
    const std::string name = read_room_name(cell("room"));
    if (name.empty()) throw std::invalid_argument("room: must be given");
    const RoomId id = room_id(name);
    if (!has_place_for(rooms_, id)) throw ApiRefusal(409, kTooManyRooms);
    CampusRoom room = rooms_.contains(id) ? rooms_.at(id) : CampusRoom{};
    room.name = name;
    room.is_removed = false;
    if (const std::string delay = cell("delay_s"); !delay.empty()) {
      const auto [end, error] = std::from_chars(delay.data(), delay.data() + delay.size(), room.delay_s);
      if (error != std::errc{} || *end != '\0' || room.delay_s * 1s > kLongestRoomDelay)
        throw std::invalid_argument("delay_s: must be a whole number from 0 to 300");
    }
    return store(id, room);
  }

  void require_unbooked(RoomId id) {
    for (const BookedLecture& booking : catalogue_.list({.ends_after = view_.now})) {
      if (!booking.is_over(view_.now) && booking.is_in(id))
        throw ApiRefusal(409, booking.stream + " is booked there from " + format_time(booking.from));
    }
  }

  ordered_json store(RoomId id, CampusRoom room) {
    room.changed_at = std::max(view_.now, room.changed_at + 1s);
    catalogue_.take_rooms({{id, room}});
    return describe(id, room, calls_);
  }

  [[nodiscard]] ordered_json keys(RoomId id, const CampusRoom& room) const {
    const std::string name = format_room_id(id);
    const std::string key =
        room_key(settings_.server.fleet_secret + input_secret_of(settings_), id, room.keyed_at);
    const std::vector<const HostOffer*> hosts = hosts_for(id, view_);
    using Urls = std::vector<std::string>;
    return {{"id", name},
            {"room", room.name},
            {"presenter_key", key},
            {"presenter_urls", hosts.empty() ? Urls() : ways_in(*hosts[0], name, key)},
            {"backup_urls", hosts.empty() ? Urls() : ways_in(*hosts[1], name + "-backup", key)}};
  }

  const ControlSettings& settings_;
  Catalogue& catalogue_;
  const CampusView& view_;
  const CampusRooms rooms_ = catalogue_.rooms();
  const Calls calls_ = calls_of_rooms(view_);
};

// `revision` is of a bulletin that has the change, or 0.
HttpResponse await_ingests(const Board& board, const CampusRooms& changed, const HttpResponse& stored,
                           Instant deadline, std::uint64_t revision) {
  const CampusView view = board.view();
  const auto is_listed = [&](const auto& each) {
    const auto listed = view.bulletin->rooms.find(each.first);
    return listed != view.bulletin->rooms.end() && reconciled(listed->second, each.second) == listed->second;
  };
  if (revision == 0 && std::ranges::all_of(changed, is_listed)) revision = view.bulletin->revision;
  const auto lagging = std::ranges::find_if(view.hosts, [&](const auto& each) {
    const auto& [id, host] = each;
    return id.kind == HostKind::kIngest && !(host.is_retired && host.is_lost()) &&
           (revision == 0 || host.report.kept < revision);
  });
  if (lagging == view.hosts.end()) return stored;
  if (monotonic_now() < deadline && !(lagging->second.is_lost() && revision != 0))
    return {.later = [=, &board] { return await_ingests(board, changed, stored, deadline, revision); }};
  return plain(
      504, "that is stored, but " + format_host_id(lagging->first) +
               " has not heard of it, and goes on as before; bring that host back, or stop and retire it");
}

}  // namespace

Calls calls_of_rooms(const CampusView& view) {
  Calls calls;
  for (const auto& [id, host] : view.hosts) {
    if (id.kind != HostKind::kIngest || host.is_lost()) continue;
    for (const RoomCall& call : host.report.room_calls) calls.insert({call.room, {id.number, call}});
  }
  return calls;
}

HttpResponse route_rooms(const ControlSettings& settings, Catalogue& catalogue, const CampusView& view,
                         const HttpRequest& request) {
  return api_response(RoomExchange(settings, catalogue, view).answer(request));
}

HttpResponse confirm_room(const Board& board, Catalogue& catalogue, const HttpResponse& stored,
                          Instant deadline) {
  const RoomId id = room_id(nlohmann::json::parse(stored.body).value("room", ""));
  CampusRooms changed = catalogue.rooms();
  std::erase_if(changed, [id](const auto& each) { return each.first != id; });
  return await_ingests(board, changed, stored, deadline, 0);
}

}  // namespace holdfast::inline service
