#pragma once

#include <filesystem>
#include <functional>

#include "swarm/run_clock.h"
#include "world/schedule.h"

namespace holdfast {

// A scenario's events in real time. Processes that share a world and a start draw the same faults on servers.
class LiveSchedule {
 public:
  using IsAdmitted = std::function<bool(std::uint32_t)>;

  // `after_key_ms` watches the encoder's record in `records`. If there is none it waits its full 4 s.
  LiveSchedule(const World& world, const RunClock& clock, std::filesystem::path records);

  // Sleeps until the next faults start, but not past `limit`, and returns them.
  std::vector<Fault> wait(TrueTime limit, const IsAdmitted& is_admitted);
  // No fault starts before this.
  [[nodiscard]] TrueTime calm_until() const { return schedule_.earliest_due(clock_.now()); }

 private:
  Schedule schedule_;
  const RunClock& clock_;
  std::filesystem::path records_;
  std::size_t keys_seen_ = 0;
};

// Whether the swarm alone produces the fault. All others need a hand on the servers.
bool acts_on_viewers(const Fault& fault);
bool acts_on_viewers(const FaultSpec& event);

}  // namespace holdfast
