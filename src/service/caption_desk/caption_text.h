#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace holdfast::inline service {

// The lines of a post, trimmed and with no empty one. One that is too long for the wire is broken at a space
// if it has any, and else between two characters. The error names the cause, and quotes nothing.
tl::expected<std::vector<std::string>, std::string> split_captions(std::string_view text);

}  // namespace holdfast::inline service
