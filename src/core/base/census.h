#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/time.h"

namespace holdfast::inline core {

// The viewers who are watching through a relay. Unlike Load it leaves out seats that only wait, so a sum over
// relays counts each viewer once.
struct Census {
  static constexpr Duration kLately = 10s;

  std::uint32_t viewers = 0;
  std::uint32_t members = 0;
  std::uint32_t on_websocket = 0;
  std::uint32_t on_poor_links = 0;
  std::uint32_t frozen = 0;         // told of a freeze within kLately
  std::uint32_t on_slow_links = 0;  // the poor links that are too long or too thin

  [[nodiscard]] std::uint32_t guests() const { return viewers - members; }
  [[nodiscard]] bool do_most_suffer() const {
    return std::max({on_poor_links, frozen, guests()}) > viewers / 2;
  }

  Census& operator+=(const Census& other) {
    viewers += other.viewers;
    members += other.members;
    on_websocket += other.on_websocket;
    on_poor_links += other.on_poor_links;
    frozen += other.frozen;
    on_slow_links += other.on_slow_links;
    return *this;
  }
};

}  // namespace holdfast::inline core
