#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/fleet/child.h"

// The shape of the relay tree. A small fleet stays flat, for the least delay.
// In a large one the root feeds a few hubs for each site, and they feed the rest.
namespace holdfast::inline core {

inline constexpr std::size_t kMaxChildren = 64;
// Together these keep what a relay sends to others within 1 Gbit/s, with the stream at the default cap.
// Spares gather on the first hubs, so there is room for twice as many as there are.
inline constexpr std::size_t kMaxCountedByRelay = 24;
inline constexpr std::size_t kMaxSparesOfRelay = 48;

using ChildList = std::vector<std::unique_ptr<Child>>;

struct Placement {
  bool here = false;
  Child* under = nullptr;  // if neither, there is no place just now
};

// Of a relay. One that is turned away asks another that its parent names.
bool has_room_for_spare(const ChildList& children);

// These look only at counted children.
Child* smallest_subtree(Instant now, const ChildList& children, const wire::Attach& newcomer);
Placement place(Instant now, const ChildList& children, const wire::Attach& newcomer, bool is_root);

// A child of the root that would be better off under a hub and has no members to disturb, if there is one.
Child* misplaced_child(Instant now, const ChildList& children, std::span<const RelayId> voters);

// A sibling of `child` that could feed it or its children, drawn from those that are not much farther away.
// With `same_site`, one of another site only if there is no other.
Address pick_sibling(Instant now, const ChildList& children, const Child& child, bool same_site,
                     Random& random);

}  // namespace holdfast::inline core
