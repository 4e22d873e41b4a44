#include "service/recorder/entry_list.h"

#include <algorithm>
#include <fstream>

#include "control/plan/durable_file.h"

namespace holdfast::inline service {
namespace {

constexpr const char* kEntryListFile = "entries";

}  // namespace

void write_entry_list(const std::filesystem::path& folder, const Inventory& sound) try {
  const std::vector<std::uint64_t> identities = sound.identities();
  replace_file(folder / kEntryListFile, {reinterpret_cast<const std::uint8_t*>(identities.data()),
                                         identities.size() * sizeof(std::uint64_t)});
} catch (const std::runtime_error&) {
  std::filesystem::remove(
      (folder / kEntryListFile).concat(".new"));  // it may have taken the disk's last room
  throw;
}

std::optional<std::set<std::uint64_t>> find_lost_entries(const std::filesystem::path& folder,
                                                         std::uint64_t sound_digest,
                                                         const Inventory& damaged) {
  const std::vector<std::uint64_t> held = damaged.identities();
  std::ifstream list(folder / kEntryListFile, std::ios::binary);
  std::set<std::uint64_t> lost;
  std::uint64_t digest = 0;
  for (std::uint64_t identity = 0; list.read(reinterpret_cast<char*>(&identity), sizeof identity);) {
    digest += identity;
    if (!std::ranges::binary_search(held, identity)) lost.insert(identity);
  }
  if (digest != sound_digest) return std::nullopt;
  return lost;
}

}  // namespace holdfast::inline service
