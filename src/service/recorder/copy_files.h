#pragma once

#include <filesystem>

// What the folder of a copy that seeks holds. It may not be there.
namespace holdfast::inline service {

double seconds_of_copy(const std::filesystem::path& folder);
// Its playlist has an end, and every file that a player needs is there.
bool is_copy_whole(const std::filesystem::path& folder);

}  // namespace holdfast::inline service
