#pragma once

#include <memory>
#include <vector>

#include "fleet/child.h"

// The shape of the relay tree. A small fleet stays flat, so that no relay's death touches another's viewers.
// In a large one the root feeds a few hubs for each site, and they feed the rest.
namespace holdfast {

inline constexpr std::size_t kMaxChildren = 64;

using ChildList = std::vector<std::unique_ptr<Child>>;

struct Placement {
  bool here = false;
  Child* under = nullptr;  // if neither, there is no place just now
};

Placement place(Instant now, const ChildList& children, const wire::Attach& newcomer, bool is_root);

// A child of the root that would be better off under a hub and has no members to disturb, if there is one.
Child* misplaced_child(Instant now, const ChildList& children);

}  // namespace holdfast
