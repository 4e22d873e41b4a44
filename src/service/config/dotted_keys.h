#pragma once

#include <string_view>

namespace holdfast::inline service {

// toml++ limits nested arrays and inline tables, but recurses without limit on a key's dotted parts.
// Throws std::invalid_argument that names the line.
void refuse_long_dotted_keys(std::string_view toml);

}  // namespace holdfast::inline service
