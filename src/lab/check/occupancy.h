#pragma once

#include <map>
#include <vector>

#include "lab/check/evidence.h"

namespace holdfast::inline lab::check {

// The seats taken at each relay, for check 7. A viewer takes one in all. While several relays have admitted
// it or send it pieces, they divide that seat as they do its bytes in that second.
class Occupancy {
 public:
  void add(const Life& life);
  void merge(const Occupancy& other);
  void judge(const World& world, Findings& findings) const;
  // In seats.
  [[nodiscard]] std::map<TrueTime, double> changes_at(RelayId relay) const;

 private:
  struct Change {
    TrueTime at{};
    std::int64_t shares = 0;
  };

  void take_seat(const std::vector<const Trace*>& relays, TimeSpan span);

  static std::map<TrueTime, std::int64_t> net_of(const std::vector<Change>& changes);

  std::map<RelayId, std::vector<Change>> changes_;
};

}  // namespace holdfast::inline lab::check
