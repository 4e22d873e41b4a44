#include "service/caption_desk/caption_text.h"

#include <fmt/format.h>

#include <boost/locale/utf.hpp>
#include <utility>

#include "service/caption_desk/caption_rows.h"

namespace holdfast::inline service {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

constexpr char32_t kByteOrderMark = 0xfeff;

bool is_control(char32_t letter) {
  return letter < ' ' || (letter >= 0x7f && letter < 0xa0);
}

}  // namespace

tl::expected<std::vector<std::string>, std::string> split_captions(std::string_view text) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    return tl::unexpected<std::string>("The text is UTF-16. Send it as UTF-8.");
  std::vector<std::string> lines;
  std::string line;
  for (const auto* next = text.begin(); next != text.end();) {
    const auto* const start = next;
    const char32_t letter = Utf8::decode(next, text.end());
    const auto place = start - text.begin() + 1;
    if (!boost::locale::utf::is_valid_codepoint(letter))
      return tl::unexpected(fmt::format("The text is not UTF-8, at byte {}.", place));
    if (letter == '\r' || letter == '\n') {
      add_rows(std::exchange(line, {}), lines);
    } else if (letter == '\t') {
      line += ' ';
    } else if (is_control(letter)) {
      return tl::unexpected(
          fmt::format("The text has the control character U+{:04X}, at byte {}.", unsigned{letter}, place));
    } else if (letter != kByteOrderMark) {
      line.append(start, next);
    }
  }
  add_rows(line, lines);
  return lines;
}

}  // namespace holdfast::inline service
