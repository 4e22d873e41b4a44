#pragma once

#include "lab/swarm/swarm.h"

namespace holdfast::inline lab {

struct AudiencePlan {
  std::uint32_t viewers = 0;
  std::uint32_t taken_ids = 0;  // by another audience of the same fleet
  Duration joining{};
  Duration staying = std::chrono::years{1};
};

// Simulated viewers on links that lose 1%, 3% and 8%, spread over the relays.
class DemoAudience {
 public:
  DemoAudience(const std::vector<std::string>& relays, const std::string& ticket, const AudiencePlan& plan);

  // False if nobody is watching.
  bool stall_one(Duration length);
  [[nodiscard]] bool has_left() const { return swarm_.clock().now() > world_.end(); }

 private:
  World world_;
  Swarm swarm_;
  std::uint32_t next_stalled_ = 0;
};

}  // namespace holdfast::inline lab
