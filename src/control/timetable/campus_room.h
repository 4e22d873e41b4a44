#pragma once

#include <chrono>
#include <map>
#include <string>
#include <string_view>

namespace holdfast::inline control {

inline constexpr std::size_t kMaxRoomBytes = 100;
inline constexpr std::size_t kMaxRooms = 2000;
inline constexpr std::chrono::seconds kLongestRoomDelay{300};

// A hash of a room's name, whatever its case and whatever parts its words.
enum class RoomId : std::uint64_t {};
RoomId room_id(std::string_view name);
// As in its address: the prefix, and 16 hexadecimal digits.
inline constexpr std::string_view kRoomPrefix = "room-";
std::string format_room_id(RoomId id);

// With one space between its words. It may be empty. Throws std::invalid_argument with the cause.
std::string read_room_name(std::string_view text);

// A place whose encoder calls one lasting address. The timetable says whose lecture that is.
struct CampusRoom {
  std::string name;
  std::chrono::sys_seconds keyed_at;  // its key follows from this, which is zero for the first
  std::uint32_t delay_s = 0;          // for which its encoder holds back what it sends, as the operator says
  bool is_removed = false;
  std::chrono::sys_seconds changed_at;  // later with each change, and zero before the first

  friend bool operator==(const CampusRoom&, const CampusRoom&) = default;
};
using CampusRooms = std::map<RoomId, CampusRoom>;

// It is in service, or fewer than kMaxRooms are.
bool has_place_for(const CampusRooms& rooms, RoomId id);
inline constexpr const char* kTooManyRooms = "room: the campus has 2000 rooms already";

// Two copies of one room as one: the later, with the newer key.
CampusRoom reconciled(const CampusRoom& own, const CampusRoom& other);
// False if `own` had all of it.
bool take_rooms(CampusRooms& own, const CampusRooms& others);

}  // namespace holdfast::inline control
