#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace holdfast::inline service {

// The rows of a post, with no empty one. The error names the cause, and quotes nothing.
tl::expected<std::vector<std::string>, std::string> split_captions(std::string_view text);

}  // namespace holdfast::inline service
