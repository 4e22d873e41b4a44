#pragma once

#include <filesystem>
#include <functional>

#include "lab/swarm/run_clock.h"
#include "lab/world/schedule.h"

namespace holdfast::inline lab {

// A scenario's events in real time. Processes that share a world, a start and their answers about the hub
// draw the same faults on relays.
class LiveSchedule final : Observer {
 public:
  struct Questions {
    std::function<bool(std::uint32_t)> is_admitted;
    std::function<RelayId()> hub;
  };

  // It watches the encoders' records in `records`. If there are none, `after_key_ms` waits its full 4 s and
  // the role `encoder` is the first.
  LiveSchedule(const World& world, const RunClock& clock, std::filesystem::path records, Questions questions);

  // Sleeps until the next faults start, but not past `limit`, and returns them.
  std::vector<Fault> wait(TrueTime limit);
  // No fault starts before this.
  [[nodiscard]] TrueTime calm_until() const { return schedule_.earliest_due(clock_.now()); }

 private:
  [[nodiscard]] bool is_admitted(std::uint32_t viewer) const override {
    return questions_.is_admitted(viewer);
  }
  [[nodiscard]] std::uint32_t newest_maker(std::uint32_t lecture) const override;
  [[nodiscard]] RelayId hub() const override { return questions_.hub(); }

  void read_key_frames(std::optional<std::uint32_t> lecture);

  const World& world_;
  Schedule schedule_;
  const RunClock& clock_;
  std::filesystem::path records_;
  Questions questions_;
  // For each lecture whose keys an event waits for. None stands for any lecture.
  std::map<std::optional<std::uint32_t>, std::size_t> keys_seen_;
};

bool names_hub(const FaultSpec& event);

// Whether the swarm alone produces the fault. All others need a hand on the servers.
bool acts_on_viewers(const Fault& fault);
bool acts_on_viewers(const FaultSpec& event);

}  // namespace holdfast::inline lab
