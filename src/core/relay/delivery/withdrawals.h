#pragma once

#include <map>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace holdfast::inline core {

// The withdrawals that a relay has heard, kept after the viewer's seat has gone. A hello that was held up on
// another connection would otherwise open a new seat's gate to frames that the viewer has lost.
class Withdrawals {
 public:
  void hear(Instant now, ViewerId viewer, std::uint32_t count) {
    if (count > 0 && !is_outdated(viewer, count)) heard_[viewer] = {count, now};
  }

  [[nodiscard]] bool is_outdated(ViewerId viewer, std::uint32_t count) const {
    const auto found = heard_.find(viewer);
    return found != heard_.end() && count < found->second.count;
  }

  void forget_old(Instant now) {
    std::erase_if(heard_, [&](const auto& each) { return now - each.second.at > kLife; });
  }

 private:
  // Twice as long as a connection lasts in silence.
  static constexpr Duration kLife = 30s;

  struct Heard {
    std::uint32_t count = 0;
    Instant at;
  };

  std::map<ViewerId, Heard> heard_;
};

}  // namespace holdfast::inline core
