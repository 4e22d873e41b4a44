#pragma once

#include <cstdint>
#include <span>

#include "base/time.h"

namespace holdfast {

class Seat;

// The viewers who are watching through one relay. Unlike Load it leaves out seats that only wait, so a sum
// over relays counts each viewer once.
struct Census {
  static constexpr Duration kLately = 10s;

  std::uint32_t viewers = 0;
  std::uint32_t members = 0;
  std::uint32_t on_websocket = 0;
  std::uint32_t on_poor_links = 0;
  std::uint32_t frozen = 0;  // told of a freeze within kLately
};

Census take_census(Instant now, std::span<Seat* const> seats);

}  // namespace holdfast
