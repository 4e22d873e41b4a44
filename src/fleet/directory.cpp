#include "fleet/directory.h"

namespace holdfast {
namespace {

constexpr Duration kEntryLife = 600ms;
constexpr std::size_t kMaxEntries = 128;

}  // namespace

void Directory::add(Instant now, const wire::Offer& offer) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.offer.relay == offer.relay || now - entry.heard_at > kEntryLife;
  });
  if (offer.free_seats == 0 || offer.contact.empty()) return;
  if (entries_.size() == kMaxEntries) entries_.erase(entries_.begin());
  entries_.push_back({offer, now});
}

std::vector<wire::Offer> Directory::pick(std::size_t count, RelayId except) {
  std::vector<std::uint64_t> weights;
  weights.reserve(entries_.size());
  std::uint64_t total = 0;
  for (const Entry& entry : entries_) {
    total += weights.emplace_back(entry.offer.relay == except ? 0 : entry.offer.free_seats);
  }
  std::vector<wire::Offer> picked;
  while (picked.size() < count && total > 0) {
    std::uint64_t draw = random_.below(total);
    std::size_t at = 0;
    for (; draw >= weights[at]; ++at) draw -= weights[at];
    picked.push_back(entries_[at].offer);
    total -= weights[at];
    weights[at] = 0;
  }
  return picked;
}

}  // namespace holdfast
