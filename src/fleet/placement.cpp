#include "fleet/placement.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxHubs = 24;
constexpr std::uint32_t kFullHub = 56;  // under kMaxChildren, so that orphans find room

bool is_hub(const std::unique_ptr<Child>& child) {
  return child->subtree_size() > 1;
}

// A child that has not reported yet has just been granted its session, and will in a moment.
bool can_adopt(Instant now, const Child& child, RelayId newcomer) {
  return child.attach().relay != newcomer &&
         (!child.report() || (child.is_responsive(now) && child.report()->takes_children));
}

// The fullest child of the site that still has room, so that hubs stay few.
Child* hub_with_room(Instant now, const ChildList& children, const wire::Attach& newcomer) {
  Child* best = nullptr;
  for (const auto& child : children) {
    if (can_adopt(now, *child, newcomer.relay) && child->attach().site == newcomer.site &&
        child->subtree_size() < kFullHub &&
        (best == nullptr || child->subtree_size() > best->subtree_size())) {
      best = child.get();
    }
  }
  return best;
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

// A restarted relay's old session lingers for a moment, and must not make a flat fleet look too large.
bool outgrows_flat(Instant now, const ChildList& children, std::size_t more) {
  std::size_t relays = more;
  for (const auto& child : children) {
    if (!child->report() || child->is_responsive(now)) relays += child->subtree_size();
  }
  return relays > kMaxChildren;
}

}  // namespace

Placement place(Instant now, const ChildList& children, const wire::Attach& newcomer, bool is_root) {
  if (children.size() < 2 * kMaxChildren) {
    if (is_root ? !outgrows_flat(now, children, 1) : children.size() < kMaxChildren) return {.here = true};
    if (is_root) {
      if (Child* hub = hub_with_room(now, children, newcomer)) return {.under = hub};
      const auto hubs = static_cast<std::size_t>(std::count_if(children.begin(), children.end(), is_hub));
      if (hubs < kMaxHubs) return {.here = true};
    }
  }
  return {.under = smallest_subtree(now, children, newcomer)};
}

Child* misplaced_child(Instant now, const ChildList& children) {
  // Grants that are never answered, as across a one-way cut, must not move relays that are at work.
  const auto fed = std::count_if(children.begin(), children.end(),
                                 [](const auto& each) { return each->report().has_value(); });
  if (static_cast<std::size_t>(fed) <= kMaxHubs / 2 || !outgrows_flat(now, children, 0)) return nullptr;
  for (auto child = children.rbegin(); child != children.rend(); ++child) {
    if (!is_hub(*child) && (*child)->is_responsive(now) && (*child)->report()->load.members == 0 &&
        hub_with_room(now, children, (*child)->attach()) != nullptr) {
      return child->get();
    }
  }
  return nullptr;
}

}  // namespace holdfast
