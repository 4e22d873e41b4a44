#include "core/forum/forum_terms.h"

#include <bit>

#include "core/wire/lecture_id.h"

namespace holdfast::inline core {
namespace {

// Zero if the text does not begin with well-formed UTF-8. The browser's build has no library for this.
char32_t take_character(std::string_view& text) {
  constexpr std::array<char32_t, 5> kLeast{0, 0, 0x80, 0x800, 0x10000};
  const auto first = static_cast<std::uint8_t>(text.front());
  const auto ones = static_cast<std::size_t>(std::countl_one(first));
  if (ones == 1 || ones >= kLeast.size() || ones > text.size()) return 0;
  char32_t letter = first & (0x7fU >> ones);
  for (std::size_t at = 1; at < ones; ++at) {
    const auto next = static_cast<std::uint8_t>(text[at]);
    if (std::countl_one(next) != 1) return 0;
    letter = letter << 6 | (next & 0x3fU);
  }
  text.remove_prefix(std::max<std::size_t>(ones, 1));
  const bool is_surrogate = letter >= 0xd800 && letter < 0xe000;
  return letter < kLeast[ones] || letter > 0x10ffff || is_surrogate ? 0 : letter;
}

}  // namespace

std::vector<wire::TextKey> texts_named_by(const wire::ForumSheet& head) {
  std::vector<wire::TextKey> keys;
  for (std::uint32_t part = 0; head.poll.topic != TopicId{} && part <= head.poll.choices; ++part)
    keys.push_back({head.poll.topic, static_cast<std::uint8_t>(part)});
  for (const wire::ShownQuestion& question : head.questions) keys.push_back({question.topic});
  return keys;
}

std::string student_at(std::uint64_t browser) {
  return ' ' + format_lecture_id(LectureId{browser});
}

PostOutcome fault_of_text(std::string_view text, std::size_t most_characters) {
  if (text.find_first_not_of(' ') == std::string_view::npos) return PostOutcome::kBadText;
  for (std::size_t count = 0; !text.empty(); ++count) {
    if (count == most_characters) return PostOutcome::kTooLong;
    const char32_t letter = take_character(text);
    if (letter < ' ' || (letter >= 0x7f && letter < 0xa0)) return PostOutcome::kBadText;
  }
  return PostOutcome::kPending;
}

}  // namespace holdfast::inline core
