#pragma once

#include <vector>

#include "lab/check/world.h"

namespace holdfast::inline lab::check {

// The ways through relays to a running encoder that no fault touches at any time in a span. They follow from
// the world alone, whichever ways the system used.
class Routes {
 public:
  Routes(const World& world, TimeSpan during);

  [[nodiscard]] bool reach(const ViewerNote& viewer) const;

 private:
  struct Server {
    RelayId id{};
    Faults partitions;
  };

  std::vector<Server> joined_;  // the encoders that run, and the relays that have a way to one
};

}  // namespace holdfast::inline lab::check
