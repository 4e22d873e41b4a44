#pragma once

#include <algorithm>

#include "core/base/saturating.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// What two groups of members hold together. The order and grouping of merges does not matter.
inline wire::Holdings merge(wire::Holdings left, const wire::Holdings& right) {
  if (left.abstains) {
    left.frames = right.abstains ? std::vector<FrameId>{} : right.frames;
  } else if (!right.abstains) {
    std::erase_if(left.frames, [&](FrameId id) {
      return std::find(right.frames.begin(), right.frames.end(), id) == right.frames.end();
    });
  }
  left.abstains = left.abstains && right.abstains;
  if (left.slowest == FrameId{} || (right.slowest != FrameId{} && right.slowest < left.slowest)) {
    left.slowest = right.slowest;
  }
  left.staleness = std::max(left.staleness, right.staleness);
  return left;
}

// Cuts one of a Load's lists to what a message carries.
void keep_lowest(auto& list) {
  std::ranges::sort(list);
  list.erase(std::ranges::unique(list).begin(), list.end());
  list.resize(std::min(list.size(), Load::kMaxListed));
}

inline Load& operator+=(Load& sum, const Load& more) {
  sum.relays += more.relays;
  sum.members += more.members;
  sum.guests += more.guests;
  sum.free_seats += more.free_seats;
  sum.displaced += more.displaced;
  sum.seatless += more.seatless;
  sum.refusals += more.refusals;
  sum.freezes += more.freezes;
  sum.lossy += more.lossy;
  sum.egress_bound += more.egress_bound;
  sum.cpu_bound += more.cpu_bound;
  sum.overloaded += more.overloaded;
  sum.lent += more.lent;
  sum.missing = std::max(sum.missing, more.missing);
  sum.newcomers += more.newcomers;
  sum.overdrawn += more.overdrawn;
  for (const Release& release : more.releases) {
    if (sum.releases.size() < Load::kMaxReleases) sum.releases.push_back(release);
  }
  for (const std::uint32_t mark : more.claims) {
    if (std::ranges::find(sum.claims, mark) == sum.claims.end()) {
      sum.claims.push_back(mark);
    } else {
      sum.displaced = minus_or_zero(sum.displaced, 1);
      sum.seatless = minus_or_zero(sum.seatless, 1);
    }
  }
  return sum;
}

}  // namespace holdfast::inline core
