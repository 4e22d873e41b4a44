#include "core/fleet/placement.h"

namespace holdfast::inline core {
namespace {

// A hub's death moves its whole subtree, so a site first gets several small hubs, and then they grow.
constexpr std::size_t kSmallHub = 12;
// The sites share these out by size, so that the root's work does not grow with the fleet.
constexpr std::size_t kHubsInFleet = 8;
// A site's hubs are the spares of each other's children.
constexpr std::size_t kLeastHubsInSite = 2;
// Viewers see a step of this much in the delay when a spare takes over.
constexpr Duration kSpareDetour = 20ms;

std::size_t counted(const ChildList& children) {
  return std::ranges::count_if(children, &Child::is_counted);
}

bool is_hub(const Child* child) {
  return child->subtree_size() > 1;
}

// A child that has not reported yet has just been granted its session, and will in a moment.
bool can_adopt(Instant now, const Child& child, RelayId newcomer) {
  return child.is_counted() && child.attach().relay != newcomer && !child.is_leaving() &&
         (!child.report() || (child.is_responsive(now) && child.report()->takes_children));
}

struct SiteHubs {
  std::vector<Child*> hubs;
  std::size_t wanted = 0;
};

// The root's children that feed the newcomer's site, or are next in line to.
SiteHubs site_hubs(Instant now, const ChildList& children, const wire::Attach& newcomer) {
  SiteHubs site;
  std::size_t relays = 1;
  std::size_t fleet = 1;
  for (const auto& child : children) {
    if (!can_adopt(now, *child, newcomer.relay)) continue;
    fleet += child->subtree_size();
    if (child->attach().site != newcomer.site) continue;
    site.hubs.push_back(child.get());
    relays += child->subtree_size();
  }
  const std::size_t share = std::max(kHubsInFleet * relays / fleet + 1, kLeastHubsInSite);
  site.wanted = std::min(relays / kSmallHub + 1, share);
  std::stable_partition(site.hubs.begin(), site.hubs.end(), is_hub);
  site.hubs.resize(std::min(site.hubs.size(), site.wanted));
  return site;
}

// A restarted relay's old session lingers for a moment, and must not make a flat fleet look too large.
bool outgrows_flat(Instant now, const ChildList& children, std::size_t more) {
  std::size_t relays = more;
  for (const auto& child : children) {
    if (child->is_counted() && (!child->report() || child->is_responsive(now)))
      relays += child->subtree_size();
  }
  return relays > kMaxChildren;
}

}  // namespace

bool has_room_for_spare(const ChildList& children) {
  const auto recorders = static_cast<std::size_t>(std::ranges::count_if(children, &Child::is_recorder));
  return children.size() - counted(children) - recorders < kMaxSparesOfRelay;
}

Child* smallest_subtree(Instant now, const ChildList& children, const wire::Attach& newcomer) {
  const auto rank = [&](const Child& child) {
    return std::pair(child.attach().site != newcomer.site, child.subtree_size());
  };
  Child* best = nullptr;
  for (const auto& child : children) {
    if (can_adopt(now, *child, newcomer.relay) && (best == nullptr || rank(*child) < rank(*best))) {
      best = child.get();
    }
  }
  return best;
}

Placement place(Instant now, const ChildList& children, const wire::Attach& newcomer, bool is_root) {
  if (counted(children) < 2 * kMaxChildren) {
    if (is_root ? !outgrows_flat(now, children, 1) : counted(children) < kMaxCountedByRelay)
      return {.here = true};
    if (is_root) {
      const SiteHubs site = site_hubs(now, children, newcomer);
      if (site.hubs.size() < site.wanted) return {.here = true};
      return {.under = *std::min_element(site.hubs.begin(), site.hubs.end(),
                                         [](const Child* left, const Child* right) {
                                           return left->subtree_size() < right->subtree_size();
                                         })};
    }
  }
  return {.under = smallest_subtree(now, children, newcomer)};
}

Child* misplaced_child(Instant now, const ChildList& children, std::span<const RelayId> voters) {
  // Grants that are never answered, as across a one-way cut, must not move relays that are at work.
  const auto fed = std::count_if(children.begin(), children.end(),
                                 [](const auto& each) { return each->report() && !each->is_leaving(); });
  if (static_cast<std::size_t>(fed) <= kSmallHub || !outgrows_flat(now, children, 0)) return nullptr;
  for (auto child = children.rbegin(); child != children.rend(); ++child) {
    if (!(*child)->report() || is_hub(child->get()) || (*child)->is_leaving() ||
        !(*child)->is_responsive(now) || (*child)->report()->load.members > 0 ||
        std::ranges::count(voters, (*child)->attach().relay) > 0)
      continue;
    const SiteHubs others = site_hubs(now, children, (*child)->attach());
    if (others.hubs.size() == others.wanted) return child->get();
  }
  return nullptr;
}

Address pick_sibling(Instant now, const ChildList& children, const Child& child, bool same_site,
                     Random& random) {
  const Child* best = nullptr;
  std::pair<int, std::uint64_t> best_rank;
  for (const auto& each : children) {
    if (!each->report() || !can_adopt(now, *each, child.attach().relay)) continue;
    const bool is_far = each->path().least_round_trip() > child.path().least_round_trip() + kSpareDetour;
    const bool is_elsewhere = same_site && each->attach().site != child.attach().site;
    // A parent whose link is short feeds the lower ids first.
    const bool is_later = !same_site && !is_hub(&child) && each->attach().relay > child.attach().relay;
    const std::pair rank((is_later ? 1 : 0) + (is_far ? 2 : 0) + (is_elsewhere ? 4 : 0), random.next());
    if (best != nullptr && rank >= best_rank) continue;
    best = each.get();
    best_rank = rank;
  }
  return best == nullptr ? Address{} : best->address();
}

}  // namespace holdfast::inline core
