#include "core/fleet/directory.h"

#include "core/fleet/timing.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kEntryLife = 600ms;
constexpr std::size_t kMaxEntries = 128;

bool is_near(wire::Location one, wire::Location other) {
  return one.site == other.site || one.from_root + other.from_root <= kNearDetour;
}

const wire::Offer& draw(std::vector<const wire::Offer*>& offers, Random& random) {
  std::uint64_t total = 0;
  for (const wire::Offer* offer : offers) total += offer->free_seats;
  auto at = offers.begin();
  for (std::uint64_t seat = random.below(total); seat >= (*at)->free_seats; ++at) seat -= (*at)->free_seats;
  const wire::Offer& drawn = **at;
  offers.erase(at);
  return drawn;
}

}  // namespace

wire::Location locate(std::string_view site, Duration from_root) {
  std::uint16_t hash = 0;
  for (const unsigned char letter : site) hash = static_cast<std::uint16_t>(hash * 131 + letter);
  return {hash, from_root};
}

void Directory::add(Instant now, const wire::Offer& offer) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.offer.relay == offer.relay || now - entry.heard_at > kEntryLife;
  });
  if (offer.free_seats == 0 || offer.contact.empty()) return;
  if (entries_.size() == kMaxEntries) entries_.erase(entries_.begin());
  entries_.push_back({offer, now});
}

std::vector<wire::Offer> Directory::pick(std::size_t count, RelayId except, wire::Location asker) {
  std::vector<const wire::Offer*> near;
  std::vector<const wire::Offer*> far;
  for (const auto& [offer, heard_at] : entries_) {
    if (offer.relay != except) (is_near(offer.location, asker) ? near : far).push_back(&offer);
  }
  std::vector<wire::Offer> picked;
  while (picked.size() < count && !(near.empty() && far.empty())) {
    const bool is_last = picked.size() + 1 == count;
    picked.push_back(draw(near.empty() || (is_last && !far.empty()) ? far : near, random_));
  }
  return picked;
}

}  // namespace holdfast::inline core
