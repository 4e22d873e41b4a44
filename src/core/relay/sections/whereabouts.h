#pragma once

#include <algorithm>
#include <set>

#include "core/relay/relay.h"

namespace holdfast::inline core {

// The worker of each seat that a trunk has granted. A section may be granted two in one name, while two
// connections ask at once, and then gives one back.
class Whereabouts {
 public:
  void add(ViewerId name, WorkerIndex worker) { seats_.emplace(name, worker); }
  void remove(ViewerId name, WorkerIndex worker) { seats_.extract({name, worker}); }

  [[nodiscard]] bool is_elsewhere(ViewerId name, WorkerIndex worker) const {
    return std::any_of(seats_.lower_bound({name, 0}), seats_.upper_bound({name, UINT32_MAX}),
                       [&](const auto& seat) { return seat.second != worker; });
  }

 private:
  std::multiset<std::pair<ViewerId, WorkerIndex>> seats_;
};

}  // namespace holdfast::inline core
