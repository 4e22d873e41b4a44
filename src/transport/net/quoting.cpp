#include "transport/net/quoting.h"

namespace holdfast::inline transport {

bool may_be_secret(std::string_view text) {
  return text.size() >= kMinSecretBytes || text.find_first_of("?@=") != std::string_view::npos;
}

std::string name_unopened_file(const std::filesystem::path& path) {
  constexpr std::size_t kLongestExtension = 5;
  if (path.has_extension() && path.extension().native().size() <= kLongestExtension) return path;
  std::filesystem::path known = path;
  for (std::error_code error; known.has_relative_path() && !std::filesystem::exists(known, error);) {
    known = known.parent_path();
  }
  const bool is_hidden = may_be_secret(std::string_view(path.native()).substr(known.native().size()));
  return is_hidden ? known / "(not shown, since it may be a secret)" : path;
}

}  // namespace holdfast::inline transport
