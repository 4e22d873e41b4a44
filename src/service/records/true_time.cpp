#include "service/records/true_time.h"

#include <fstream>
#include <functional>
#include <string>

namespace holdfast::inline service {
namespace {

template <typename Clock>
Duration read_clock() {
  return std::chrono::duration_cast<Duration>(Clock::now().time_since_epoch());
}

Duration read_offset() {
  // A thread that is preempted between the readings would take that for a step.
  constexpr Duration kLongestReading = 200us;
  for (;;) {
    const Duration before = read_clock<std::chrono::steady_clock>();
    const Duration wall = read_clock<std::chrono::system_clock>();
    if (read_clock<std::chrono::steady_clock>() - before <= kLongestReading) {
      return wall - before;
    }
  }
}

Duration first_offset() {
  static const Duration offset = read_offset();
  return offset;
}

// Machines started from one snapshot share a boot id, so the name counts too.
std::uint64_t read_host() {
  std::string boot;
  std::string name;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::ifstream("/proc/sys/kernel/hostname") >> name;
  return boot.empty() ? 0 : std::hash<std::string>{}(boot + name);
}

}  // namespace

TrueTime WallClock::now() const {
  const Duration offset = first_offset();
  return read_clock<std::chrono::steady_clock>() + offset;
}

std::optional<ClockSetting> WallClock::setting() const {
  static const std::uint64_t host = read_host();
  return ClockSetting{.host = host, .offset = first_offset(), .step = read_offset() - first_offset()};
}

}  // namespace holdfast::inline service
