#pragma once

#include <algorithm>
#include <vector>

#include "lab/world/world.h"

namespace holdfast::inline lab {

inline constexpr Duration kReloadTime = 300ms;
inline constexpr Duration kHiddenTimerPeriod = 1s;
inline constexpr std::size_t kStalledInputBytes = std::size_t{256} << 10;

// The other side of a partition.
struct Peers {
  bool all_viewers = false;
  std::vector<Party> listed;  // sorted

  [[nodiscard]] bool contains(Party party) const {
    return (all_viewers && party.role == Party::Role::kViewer) || std::ranges::binary_search(listed, party);
  }
};

// One event acting on one target, with every number drawn.
struct Fault {
  Disruption kind{};
  Party target;  // a group only for kRate: other kinds come as one fault for each member
  TrueTime from{};
  TrueTime until{};  // kForever if it never ends; `from` for a kind that has no length
  Direction direction = Direction::kBoth;
  Effect effect{};
  DiskState state{};
  SourceFault source{};
  Duration stale{};
  double mbps = 0;
  Duration delay{};
  double loss = 0;
  Duration step{};
  double drift_ppm = 0;
  double share = 0;  // of its CPU time
  Peers peers;

  [[nodiscard]] bool active(TrueTime now) const { return from <= now && now < until; }
  [[nodiscard]] bool acts_on(Direction way) const {
    return direction == Direction::kBoth || direction == way;
  }
};

}  // namespace holdfast::inline lab
