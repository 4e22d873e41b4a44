#include "core/fleet/directory.h"

#include <algorithm>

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
  return {std::max<std::uint16_t>(hash, 1), from_root};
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
    if (picked.size() + 1 == count) {
      const auto is_elsewhere = [&](const wire::Offer* offer) { return offer->location.site != asker.site; };
      std::ranges::copy_if(near, std::back_inserter(far), is_elsewhere);
      if (!far.empty()) near.clear();
    }
    picked.push_back(draw(near.empty() ? far : near, random_));
  }
  return picked;
}

std::vector<wire::Offer> Directory::pick_blindly(std::size_t count, RelayId except) {
  std::vector<const wire::Offer*> others;
  for (const wire::Offer& offer : listed_) {
    if (offer.relay != except) others.push_back(&offer);
  }
  if (others.empty()) return pick(count, except);
  std::vector<wire::Offer> picked;
  while (picked.size() < count && !others.empty()) {
    wire::Offer& offer = picked.emplace_back(draw(others, random_));
    // Only its own word has its pins.
    for (const Entry& entry : entries_) {
      if (entry.offer.relay == offer.relay) offer.contact = entry.offer.contact;
    }
  }
  return picked;
}

std::optional<wire::Offer> Directory::pick_in(std::uint16_t site) {
  std::vector<const wire::Offer*> there;
  for (const auto& [offer, heard_at] : entries_) {
    if (offer.location.site == site) there.push_back(&offer);
  }
  return there.empty() ? std::nullopt : std::optional(draw(there, random_));
}

}  // namespace holdfast::inline core
