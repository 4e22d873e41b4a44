#include "control/timetable/campus_room.h"

#include <unicase.h>
#include <unictype.h>
#include <uninorm.h>
#include <unistr.h>

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <utility>

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

const std::uint8_t* bytes_at(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

bool is_space(ucs4_t letter) {
  return uc_is_property_white_space(letter);
}

// Without what cannot be seen, and with one space wherever `parts_words` holds between two words.
std::string spaced(std::string_view text, bool (*parts_words)(ucs4_t)) {
  std::string words;
  bool is_parted = false;
  while (!text.empty()) {
    ucs4_t letter = 0;
    const auto size = static_cast<std::size_t>(u8_mbtouc(&letter, bytes_at(text), text.size()));
    if (parts_words(letter)) {
      is_parted = !words.empty();
    } else if (!uc_is_property_default_ignorable_code_point(letter)) {
      words.append(std::exchange(is_parted, false) ? " " : "").append(text.substr(0, size));
    }
    text.remove_prefix(size);
  }
  return words;
}

}  // namespace

// FNV-1a. Rooms' encoders keep it for years, so it can never change.
RoomId room_id(std::string_view name) {
  std::size_t size = 0;
  const std::unique_ptr<std::uint8_t, decltype(&free)> folded(
      u8_casefold(bytes_at(name), name.size(), nullptr, UNINORM_NFKC, nullptr, &size), &free);
  const auto parts_words = [](ucs4_t letter) {
    return is_space(letter) || uc_is_property_dash(letter) || letter == '_';
  };
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : spaced({reinterpret_cast<const char*>(folded.get()), size}, parts_words))
    hash = (hash ^ static_cast<std::uint8_t>(byte)) * 0x100000001b3;
  return RoomId{hash};
}

std::string format_room_id(RoomId id) {
  return std::string(kRoomPrefix) + format_lecture_id(LectureId{raw(id)});
}

std::string read_room_name(std::string_view text) {
  if (u8_check(bytes_at(text), text.size()) != nullptr)
    throw std::invalid_argument("room: is not UTF-8 text; save a file as CSV in UTF-8");
  const std::string name = spaced(text, is_space);
  if (name.size() > kMaxRoomBytes) throw std::invalid_argument("room: must be at most 100 bytes");
  if (std::ranges::any_of(name, [](unsigned char c) { return c < ' ' || c == 0x7f; }))
    throw std::invalid_argument("room: has a control character");
  // A sheet may have a dash for none.
  return room_id(name) == room_id("") ? "" : name;
}

bool has_place_for(const CampusRooms& rooms, RoomId id) {
  const auto is_in_service = [](const auto& each) { return !each.second.is_removed; };
  const auto own = rooms.find(id);
  return (own != rooms.end() && is_in_service(*own)) ||
         std::cmp_less(std::ranges::count_if(rooms, is_in_service), kMaxRooms);
}

CampusRoom reconciled(const CampusRoom& own, const CampusRoom& other) {
  const auto rank = [](const CampusRoom& room) {
    return std::tie(room.changed_at, room.is_removed, room.delay_s, room.name);
  };
  CampusRoom both = rank(other) > rank(own) ? other : own;
  both.keyed_at = std::max(own.keyed_at, other.keyed_at);
  return both;
}

bool take_rooms(CampusRooms& own, const CampusRooms& others) {
  bool is_news = false;
  for (const auto& [id, other] : others) {
    const auto [place, is_new] = own.try_emplace(id, other);
    const CampusRoom both = reconciled(place->second, other);
    if (std::exchange(place->second, both) != both || is_new) is_news = true;
  }
  return is_news;
}

}  // namespace holdfast::inline control
