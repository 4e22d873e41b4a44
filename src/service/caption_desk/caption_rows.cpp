#include "service/caption_desk/caption_rows.h"

#include <unictype.h>
#include <unigbrk.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <cstdint>
#include <optional>

#include "core/wire/captions.h"

namespace holdfast::inline service {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

enum class Direction : std::uint8_t { kLeftToRight, kRightToLeft };

constexpr std::string_view kLeftToRightMark = "\xe2\x80\x8e";
constexpr std::string_view kRightToLeftMark = "\xe2\x80\x8f";

std::u32string letters_of(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char32_t>(text.data(), text.data() + text.size());
}

// That of the first letter that has one, which is what a browser goes by.
std::optional<Direction> first_direction(std::string_view text) {
  for (const char32_t letter : letters_of(text)) {
    const int kind = uc_bidi_class(letter);
    if (kind == UC_BIDI_L) return Direction::kLeftToRight;
    if (kind == UC_BIDI_R || kind == UC_BIDI_AL) return Direction::kRightToLeft;
  }
  return std::nullopt;
}

// Where a script has no spaces, a word is about two letters.
std::ptrdiff_t words_in(const std::u32string& letters) {
  const auto is_unspaced = [](char32_t letter) {
    constexpr std::array<std::string_view, 7> kScripts{"Han", "Hiragana", "Katakana", "Thai",
                                                       "Lao", "Khmer",    "Myanmar"};
    const uc_script_t* script = uc_script(letter);
    return script != nullptr && std::ranges::find(kScripts, script->name) != kScripts.end();
  };
  return std::max<std::ptrdiff_t>(1, std::ranges::count_if(letters, is_unspaced) / 2);
}

// A sentence of Arabic or Hebrew may start with a Latin term, so its words are counted. It wins a tie with
// words in capitals, which are likely to be such terms.
Direction direction_of(std::string_view text) {
  if (first_direction(text) == Direction::kRightToLeft) return Direction::kRightToLeft;
  if (text.starts_with(kLeftToRightMark)) return Direction::kLeftToRight;
  std::ptrdiff_t right_to_left = 0;
  std::ptrdiff_t left_to_right = 0;
  bool are_all_terms = true;
  while (!text.empty()) {
    const std::string_view word = text.substr(0, text.find(' '));
    text.remove_prefix(std::min(word.size() + 1, text.size()));
    const std::optional<Direction> direction = first_direction(word);
    if (direction == Direction::kRightToLeft) ++right_to_left;
    if (direction != Direction::kLeftToRight) continue;
    const std::u32string letters = letters_of(word);
    left_to_right += words_in(letters);
    are_all_terms = are_all_terms && std::ranges::any_of(letters, uc_is_upper) &&
                    std::ranges::none_of(letters, uc_is_lower);
  }
  const bool wins =
      right_to_left > left_to_right || (right_to_left == left_to_right && right_to_left > 0 && are_all_terms);
  return wins ? Direction::kRightToLeft : Direction::kLeftToRight;
}

// Unicode's clusters part a consonant from one that is stacked under it, and from a vowel written before it.
bool clings_to_next(char32_t letter) {
  return uc_combining_class(letter) == UC_CCC_VR || uc_is_property_logical_order_exception(letter);
}

std::size_t size_of_row(std::string_view text, std::size_t most) {
  if (text.size() <= most) return text.size();
  if (const std::size_t space = text.rfind(' ', most); space != std::string_view::npos) return space;
  std::string starts_cluster(text.size(), 0);
  u8_grapheme_breaks(reinterpret_cast<const std::uint8_t*>(text.data()), text.size(), starts_cluster.data());
  for (std::size_t size = most; size > 0; --size) {
    if (starts_cluster[size] != 0 && !clings_to_next(letters_of(text.substr(0, size)).back())) return size;
  }
  while (Utf8::is_trail(text[most])) --most;
  return most;
}

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

}  // namespace

void add_rows(std::string_view line, std::vector<std::string>& rows) {
  line = trimmed(line);
  const Direction direction = direction_of(line);
  const auto take_row = [&](std::size_t most) { return trimmed(line.substr(0, size_of_row(line, most))); };
  while (!line.empty()) {
    std::string_view mark;
    std::string_view row = take_row(wire::kMaxCaptionBytes);
    if (first_direction(row).value_or(Direction::kLeftToRight) != direction ||
        direction_of(row) != direction) {
      mark = direction == Direction::kRightToLeft ? kRightToLeftMark : kLeftToRightMark;
      row = take_row(wire::kMaxCaptionBytes - mark.size());
    }
    rows.emplace_back(mark).append(row);
    line = trimmed(line.substr(row.size()));
  }
}

}  // namespace holdfast::inline service
