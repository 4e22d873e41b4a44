#include "service/access/student_id.h"

#include <algorithm>
#include <array>
#include <stdexcept>

namespace holdfast::inline service {
namespace {

bool is_control_character(unsigned char letter) {
  return letter < ' ';
}

std::string_view trimmed(std::string_view text) {
  constexpr std::array<std::string_view, 4> kUnseen{" ", "\ufeff", "\u00a0", "\u200b"};
  for (std::size_t before = 0; before != text.size();) {
    before = text.size();
    if (!text.empty() && is_control_character(text.front())) text.remove_prefix(1);
    if (!text.empty() && is_control_character(text.back())) text.remove_suffix(1);
    for (const std::string_view mark : kUnseen) {
      if (text.starts_with(mark)) text.remove_prefix(mark.size());
      if (text.ends_with(mark)) text.remove_suffix(mark.size());
    }
  }
  return text;
}

}  // namespace

std::string student_named_by(std::string_view holder) {
  std::string student(trimmed(holder));
  std::ranges::replace_if(student, is_control_character, ' ');
  return student;
}

std::string require_student_id(std::string_view given) {
  const std::string_view id = trimmed(given);
  if (id.empty() || id.size() > kMaxHolderBytes || std::ranges::any_of(id, is_control_character)) {
    throw std::invalid_argument(
        "a student's id must be 1 to 255 bytes, with no line end or other control character within it");
  }
  std::string holder(given);
  std::erase_if(holder, is_control_character);
  return holder;
}

std::vector<std::string> require_student_ids(std::vector<std::string> words) {
  const auto is_blank = [](const std::string& word) {
    return word == "\r" || word == "\ufeff" || word == "\ufeff\r";
  };
  if (!std::ranges::all_of(words, is_blank)) std::erase_if(words, is_blank);
  std::ranges::transform(words, words.begin(), require_student_id);
  return words;
}

}  // namespace holdfast::inline service
