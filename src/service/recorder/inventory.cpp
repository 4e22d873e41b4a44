#include "service/recorder/inventory.h"

#include <algorithm>

namespace holdfast::inline service {
namespace {

constexpr Duration kStretch = 4s;
constexpr Inventory::Stretch kCaptions = UINT64_MAX;
constexpr std::size_t kAnswerBytes = std::size_t{4} << 20;

std::string pack(const std::vector<std::uint64_t>& numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(std::uint64_t)};
}

std::vector<std::uint64_t> unpack(std::string_view bytes) {
  std::vector<std::uint64_t> numbers(bytes.size() / sizeof(std::uint64_t));
  std::copy_n(bytes.begin(), numbers.size() * sizeof(std::uint64_t), reinterpret_cast<char*>(numbers.data()));
  return numbers;
}

}  // namespace

const Inventory::Totals& Inventory::refresh() {
  files_.scan([this](const ArchiveEntry& entry, EntryPlace place) {
    const Stretch stretch = static_cast<std::uint64_t>(entry.captured / kStretch) << 32 | entry.epoch;
    Items& items = stretches_[entry.kind == EntryKind::kCaption ? kCaptions : stretch];
    const std::uint64_t identity = entry.identity();
    const auto later = std::ranges::lower_bound(items.sorted, identity, {}, &Item::identity);
    totals_.bytes += place.size;
    if (later != items.sorted.end() && later->identity == identity) return;
    items.sorted.insert(later, {identity, place});
    items.digest += identity;
    totals_.digest += identity;
    totals_.first = std::min(totals_.first, entry.received);
    totals_.last = std::max(totals_.last, entry.received);
  });
  return totals_;
}

// Each stretch, and its digest.
std::string Inventory::summary() const {
  std::vector<std::uint64_t> numbers;
  for (const auto& [stretch, items] : stretches_) numbers.insert(numbers.end(), {stretch, items.digest});
  return pack(numbers);
}

// Each is a stretch that differs, and the identities that this archive has of it.
std::vector<std::string> Inventory::requests(std::string_view summary) const {
  const std::vector<std::uint64_t> theirs = unpack(summary);
  std::vector<std::string> requests;
  for (std::size_t at = 0; at + 1 < theirs.size(); at += 2) {
    std::vector<std::uint64_t> request{theirs[at]};
    if (const auto own = stretches_.find(theirs[at]); own != stretches_.end()) {
      if (own->second.digest == theirs[at + 1]) continue;
      for (const Item& item : own->second.sorted) request.push_back(item.identity);
    }
    requests.push_back(pack(request));
  }
  return requests;
}

Bytes Inventory::answer(std::string_view request, ArchiveWallTime until) const {
  std::vector<std::uint64_t> numbers = unpack(request);
  Bytes entries;
  if (numbers.empty() || !stretches_.contains(numbers[0])) return entries;
  const auto held = std::span(numbers).subspan(1);
  std::ranges::sort(held);
  for (const Item& item : stretches_.at(numbers[0]).sorted) {
    if (entries.size() > kAnswerBytes || std::ranges::binary_search(held, item.identity)) continue;
    const std::optional<ArchiveEntry> entry = files_.load(item.place);
    if (entry && entry->received <= until) append_entry(entries, files_.lecture(), *entry);
  }
  return entries;
}

}  // namespace holdfast::inline service
