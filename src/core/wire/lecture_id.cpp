#include "core/wire/lecture_id.h"

#include <charconv>
#include <memory>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace holdfast::inline core {
namespace {

constexpr std::size_t kDigits = 16;

}  // namespace

LectureId first_lecture_of(std::string_view stream) {
  return LectureId{XXH3_64bits(stream.data(), stream.size()) << kLectureNumberBits | 1U};
}

std::string format_lecture_id(LectureId id) {
  std::string text(kDigits, '0');
  for (std::size_t place = 0; place < kDigits; ++place)
    text[kDigits - 1 - place] = std::string_view("0123456789abcdef")[raw(id) >> (4 * place) & 15U];
  return text;
}

std::optional<std::uint64_t> parse_hex_id(std::string_view text) {
  std::uint64_t id = 0;
  const char* const end = text.data() + text.size();
  const bool is_whole =
      text.size() == kDigits && std::from_chars(std::to_address(text.begin()), end, id, 16).ptr == end;
  return is_whole && id != 0 ? std::optional(id) : std::nullopt;
}

}  // namespace holdfast::inline core
