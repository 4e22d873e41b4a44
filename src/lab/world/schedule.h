#pragma once

#include <map>
#include <set>
#include <vector>

#include "lab/world/fault.h"
#include "lab/world/observer.h"

namespace holdfast::inline lab {

// Turns a scenario's events into faults as the run goes on.
class Schedule {
 public:
  explicit Schedule(const World& world);

  // When take_due() next has work, if no key frame comes first; kForever if never.
  [[nodiscard]] TrueTime next_due() const;
  // The same, if a key frame were made at `now`.
  [[nodiscard]] TrueTime earliest_due(TrueTime now) const;
  // An event on one lecture's viewers or encoder waits for a key of that lecture.
  void on_key_frame(TrueTime made_at, std::optional<std::uint32_t> lecture = 0);
  // The faults that start at `now`. The driver gives each to its target's link, and does the rest itself.
  std::vector<Fault> take_due(TrueTime now, const Observer& observer);

 private:
  struct Occurrence {
    std::uint32_t event = 0;
    std::uint32_t round = 0;  // of its repeats
    std::uint32_t turn = 0;   // which of the round's targets, if each has its own time
    Random random{0};
    TrueTime at{};
    TrueTime due{};
    std::optional<Duration> after_key;  // set while it waits for a key frame
  };

  void plan(std::uint32_t event, std::uint32_t turn, Random draws);
  [[nodiscard]] std::vector<Party> take_turn(const Occurrence& occurrence, TrueTime now,
                                             const Observer& observer, std::set<Party>& named);
  void fire(const Occurrence& occurrence, TrueTime now, const Observer& observer, std::vector<Fault>& out);
  [[nodiscard]] std::vector<Party> choose(const TargetSpec& spec, Random random, TrueTime now,
                                          const Observer& observer, const std::set<Party>& passed_over) const;
  [[nodiscard]] std::vector<Party> members(Party target) const;

  const World& world_;
  std::vector<Occurrence> pending_;  // by falling `at`
  std::map<Party, TrueTime> busy_until_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::set<Party>> picked_in_turn_;  // by event and round
};

}  // namespace holdfast::inline lab
