#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "lab/check/occupancy.h"

namespace holdfast::inline lab::check {

// Replays the link of each relay that carries a dense lecture, from the frames made and the seats taken. The
// seats must fit the link, and no lecture may have more than its window waiting there.
class LinkChecks {
 public:
  void add(const std::string& name, const Evidence& evidence, const Occupancy& occupancy);
  void judge(const World& world, Findings& findings) const;

  struct Lecture {
    std::string name;
    Promise promise;
  };

  // A frame for a lecture's seats, or a change in their number.
  struct Happening {
    TrueTime at{};
    std::size_t lecture = 0;
    double seats = 0;
    double bytes = 0;
    Duration lag{};  // from the frame's capture
  };

 private:
  void add_frames(const Evidence& evidence, RelayId relay, const ScannedLog& log);

  std::vector<Lecture> lectures_;
  std::map<RelayId, std::vector<Happening>> relays_;
};

}  // namespace holdfast::inline lab::check
