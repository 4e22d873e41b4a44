#pragma once

#include <optional>
#include <set>

#include "service/recorder/inventory.h"

// A list of a sound archive's entries lies beside it. Only that can tell later whether what a damaged one has
// fetched is what it lost, or another part.
namespace holdfast::inline service {

// Throws std::runtime_error.
void write_entry_list(const std::filesystem::path& folder, const Inventory& sound);
// The digest of the archive that is listed there, or else zero.
std::uint64_t listed_digest(const std::filesystem::path& folder);
// The identities that it lacks, or nothing if the folder has no list of the archive with that digest.
std::optional<std::set<std::uint64_t>> find_lost_entries(const std::filesystem::path& folder,
                                                         std::uint64_t sound_digest,
                                                         const Inventory& damaged);

}  // namespace holdfast::inline service
