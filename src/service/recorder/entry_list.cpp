#include "service/recorder/entry_list.h"

#include <algorithm>
#include <fstream>
#include <numeric>

#include "control/plan/durable_file.h"

namespace holdfast::inline service {
namespace {

constexpr const char* kEntryListFile = "entries";

std::vector<std::uint64_t> read_entry_list(const std::filesystem::path& folder) {
  std::ifstream list(folder / kEntryListFile, std::ios::binary);
  std::vector<std::uint64_t> identities;
  for (std::uint64_t identity = 0; list.read(reinterpret_cast<char*>(&identity), sizeof identity);)
    identities.push_back(identity);
  return identities;
}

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

std::uint64_t listed_digest(const std::filesystem::path& folder) {
  const std::vector<std::uint64_t> listed = read_entry_list(folder);
  return std::reduce(listed.begin(), listed.end());
}

std::optional<std::set<std::uint64_t>> find_lost_entries(const std::filesystem::path& folder,
                                                         std::uint64_t sound_digest,
                                                         const Inventory& damaged) {
  const std::vector<std::uint64_t> listed = read_entry_list(folder);
  if (std::reduce(listed.begin(), listed.end()) != sound_digest) return std::nullopt;
  const std::vector<std::uint64_t> held = damaged.identities();
  std::set<std::uint64_t> lost;
  for (const std::uint64_t identity : listed) {
    if (!std::ranges::binary_search(held, identity)) lost.insert(identity);
  }
  return lost;
}

}  // namespace holdfast::inline service
