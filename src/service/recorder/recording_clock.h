#pragma once

#include <algorithm>

#include "media/archive/entry.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

inline ArchiveWallTime archive_wall_now() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now());
}

// Dates one recording's entries. It runs steadily from where it was set, so a step of the machine's clock
// does not reorder them.
class RecordingClock {
 public:
  RecordingClock() = default;
  RecordingClock(Instant now, ArchiveWallTime reading) : origin_(reading - now.time_since_epoch()) {}

  [[nodiscard]] ArchiveWallTime at(Instant instant) const {
    return std::max(origin_ + instant.time_since_epoch(), ArchiveWallTime{});
  }

 private:
  ArchiveWallTime origin_;
};

}  // namespace holdfast::inline service
