#include "service/config/dotted_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <string>

namespace holdfast::inline service {
namespace {

constexpr int kMaxParts = 16;

// The place of the last character of the string that opens at `start`.
std::size_t end_of_string(std::string_view toml, std::size_t start) {
  const char quote = toml[start];
  const std::string triple(3, quote);
  const std::string mark = toml.substr(start).starts_with(triple) ? triple : std::string(1, quote);
  std::size_t place = start + mark.size();
  while (place < toml.size() && !toml.substr(place).starts_with(mark)) {
    place += quote == '"' && toml[place] == '\\' ? 2 : 1;
  }
  // A long string may end in quotes of its own.
  return mark == triple ? std::min(toml.find_first_not_of(quote, place), toml.size()) - 1 : place;
}

}  // namespace

void refuse_long_dotted_keys(std::string_view toml) {
  int parts = 1;
  for (std::size_t place = 0; place < toml.size(); ++place) {
    const char letter = toml[place];
    if (letter == '"' || letter == '\'') {
      place = end_of_string(toml, place);
    } else if (letter == '#') {
      place = std::min(toml.find('\n', place), toml.size()) - 1;
    } else if (letter == '\n' || letter == '=' || letter == ',') {
      parts = 1;
    } else if (letter == '.' && ++parts > kMaxParts) {
      throw std::invalid_argument(fmt::format("line {}: a key has more than {} dotted parts",
                                              std::ranges::count(toml.substr(0, place), '\n') + 1,
                                              kMaxParts));
    }
  }
}

}  // namespace holdfast::inline service
