#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

// What an error may repeat of the operator's text, which may be a secret in the wrong place.
namespace holdfast::inline transport {

inline constexpr std::size_t kMinSecretBytes = 32;

// As long as a secret, or with the marks of a URL's password or query.
bool may_be_secret(std::string_view text);

// The path of a file that cannot be opened, unless the part of it that does not exist may be a secret.
std::string name_unopened_file(const std::filesystem::path& path);

}  // namespace holdfast::inline transport
