#pragma once

#include <filesystem>

// What the folder of a copy that seeks holds. It may not be there.
namespace holdfast::inline service {

double seconds_of_copy(const std::filesystem::path& folder);
std::uint64_t bytes_of_copy(const std::filesystem::path& folder);
// Notes the checksum of a finished copy's files. Throws std::runtime_error.
void seal_copy(const std::filesystem::path& folder);
// Its playlist has an end, and every file that a player needs is there, and as it was sealed, if it was.
bool is_copy_whole(const std::filesystem::path& folder);
// Its playlist has an end, and the headers and most segments begin as they should.
bool is_copy_mostly_there(const std::filesystem::path& folder);
// Release 0.6.0 sealed none. Where the picture changes its size in its copies, Firefox may show grey.
bool is_copy_outdated(const std::filesystem::path& folder);
// It has no playlist. That takes no reading.
bool is_copy_absent(const std::filesystem::path& folder);

}  // namespace holdfast::inline service
