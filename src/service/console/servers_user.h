#pragma once

#include <filesystem>

namespace holdfast::inline service {

// It is the file that the package's units name, and their user cannot read it. Only root can find that out.
bool is_hidden_from_servers(const std::filesystem::path& config);

}  // namespace holdfast::inline service
