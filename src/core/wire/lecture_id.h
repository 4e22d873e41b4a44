#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/base/ids.h"

// A lecture's id is a hash of its stream's name in 32 bits, and then its number in that stream, from 1. So
// servers that end a lecture at the same time agree on the next, and the id alone shows which came first.
namespace holdfast::inline core {

inline constexpr unsigned kLectureNumberBits = 32;

LectureId first_lecture_of(std::string_view stream);

constexpr LectureId next_lecture(LectureId id) {
  return LectureId{raw(id) + 1};
}

constexpr std::uint32_t number_of(LectureId id) {
  return static_cast<std::uint32_t>(raw(id));
}

constexpr LectureId first_of_its_stream(LectureId id) {
  return LectureId{raw(id) - number_of(id) + 1};
}

constexpr bool are_of_one_stream(LectureId one, LectureId other) {
  return raw(one) >> kLectureNumberBits == raw(other) >> kLectureNumberBits;
}

// 16 hexadecimal digits, which is also how a tab's key is written.
std::string format_lecture_id(LectureId id);
std::optional<std::uint64_t> parse_hex_id(std::string_view text);

}  // namespace holdfast::inline core
