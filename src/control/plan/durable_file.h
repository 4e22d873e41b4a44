#pragma once

#include <filesystem>

#include "core/base/bytes.h"

namespace holdfast::inline control {

// A power cut leaves the old content or the new, and the new once this has returned. It makes the folder if
// need be. Throws std::runtime_error with the cause.
void replace_file(const std::filesystem::path& path, ByteView content);

}  // namespace holdfast::inline control
