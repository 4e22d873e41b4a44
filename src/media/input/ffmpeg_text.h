#pragma once

#include <optional>
#include <string>
#include <vector>

namespace holdfast::inline media {

// Moves `rest` up to the first of `ends` that is not quoted or escaped, and gives what it passed.
std::string take_word(const char*& rest, const char* ends);

struct GraphFilter {
  struct Option {
    std::string name;  // empty if it goes by its position
    std::string value;
  };

  std::string name;
  std::optional<std::vector<Option>> options;  // none if they cannot be parsed
};

std::vector<GraphFilter> filters_of(const std::string& graph);

}  // namespace holdfast::inline media
