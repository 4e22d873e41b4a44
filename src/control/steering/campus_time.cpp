#include "control/steering/campus_time.h"

#include <algorithm>

namespace holdfast::inline control {
namespace {

using Clock = std::chrono::sys_time<Duration>;

constexpr Duration kClocksAgreeWithin = 5s;
// So a control host that is cut off is not left alone with its own clock.
constexpr Duration kClockCountsFor = 1h;

Clock lower_median(std::vector<Clock> clocks) {
  std::ranges::sort(clocks);
  return clocks[(clocks.size() - 1) / 2];
}

}  // namespace

sys_seconds campus_time(Clock own, const HeardHosts& hosts, const std::string& own_machine) {
  std::map<std::string, std::vector<Clock>> by_machine{{own_machine, {own}}};
  for (const auto& [id, host] : hosts) {
    if (host.report.clock_ms == 0 || host.silence >= kClockCountsFor) continue;
    const std::string& machine = host.report.offer.machine;
    const Clock clock(std::chrono::milliseconds(host.report.clock_ms) + host.silence);
    by_machine[machine.empty() ? format_host_id(id) : machine].push_back(
        host.leapt > kClocksAgreeWithin ? std::min(clock, own) : clock);
  }
  std::vector<Clock> votes;
  for (const auto& [machine, clocks] : by_machine) votes.push_back(lower_median(clocks));
  const Clock median = lower_median(votes);
  const auto agrees = [median](Clock vote) { return abs(vote - median) <= kClocksAgreeWithin; };
  const bool is_agreed = 2 * std::ranges::count_if(votes, agrees) > std::ssize(votes);
  return std::chrono::floor<std::chrono::seconds>(is_agreed ? median : std::min(own, median));
}

}  // namespace holdfast::inline control
