#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <functional>

#include "lab/world/world.h"

namespace holdfast::inline lab {

// Whom a relay feeds. One that is dead or paused feeds nobody.
struct RelayWork {
  std::uint32_t relays = 0;
  std::uint32_t viewers = 0;

  friend auto operator<=>(const RelayWork&, const RelayWork&) = default;
};

// The relay that feeds the most relays, or else the fullest. Of equals, the one with the lowest id.
inline RelayId choose_hub(const World& world, const std::function<RelayWork(RelayId)>& work_of) {
  return std::ranges::max(world.relays(), {}, [&](const RelayPlan& relay) { return work_of(relay.id); }).id;
}

// What a driver sees of the running system, so that an event can find its targets when it fires.
class Observer {
 public:
  virtual ~Observer() = default;

  // Whether the viewer with that index holds a seat now.
  [[nodiscard]] virtual bool is_admitted(std::uint32_t viewer) const = 0;
  // The slot of the encoder that made that lecture's newest frame, or 0 if none has been made.
  [[nodiscard]] virtual std::uint32_t newest_maker(std::uint32_t lecture) const = 0;
  [[nodiscard]] virtual RelayId hub() const = 0;
};

}  // namespace holdfast::inline lab
