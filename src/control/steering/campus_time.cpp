#include "control/steering/campus_time.h"

#include <algorithm>

namespace holdfast::inline control {
namespace {

using Clock = std::chrono::sys_time<Duration>;

// So a control host that is cut off is not left alone with its own clock.
constexpr Duration kClockCountsFor = 1h;

Clock lower_median(std::vector<Clock> clocks) {
  std::ranges::sort(clocks);
  return clocks[(clocks.size() - 1) / 2];
}

std::optional<Clock> clock_of(const HeardHost& host) {
  if (host.report.clock_ms == 0 || host.silence >= kClockCountsFor) return std::nullopt;
  return Clock(std::chrono::milliseconds(host.report.clock_ms) + host.silence);
}

// Each machine has one vote.
class Ballot {
 public:
  void add(const std::string& machine, Clock clock) { by_machine_[machine].push_back(clock); }

  [[nodiscard]] Clock median() const { return by_machine_.empty() ? Clock::max() : lower_median(votes()); }

  [[nodiscard]] std::ptrdiff_t votes_for(Clock time) const {
    return std::ranges::count_if(votes(),
                                 [time](Clock vote) { return abs(vote - time) <= kClocksAgreeWithin; });
  }
  [[nodiscard]] bool is_agreed() const { return 2 * votes_for(median()) > std::ssize(by_machine_); }

 private:
  [[nodiscard]] std::vector<Clock> votes() const {
    std::vector<Clock> votes;
    for (const auto& [machine, clocks] : by_machine_) votes.push_back(lower_median(clocks));
    return votes;
  }

  std::map<std::string, std::vector<Clock>> by_machine_;
};

}  // namespace

Clock campus_clock(Clock own, const HeardHosts& hosts, const std::string& own_machine) {
  Ballot told;
  Ballot believed;
  Ballot steady;
  told.add(own_machine, own);
  believed.add(own_machine, own);
  for (const auto& [id, host] : hosts) {
    const std::optional<Clock> heard = clock_of(host);
    if (!heard) continue;
    const std::string machine = host.machine().empty() ? format_host_id(id) : host.machine();
    const Clock clock = *heard;
    const bool has_leapt = host.leapt > kClocksAgreeWithin;
    // An address may be a proxy's, so a machine that is only presumed can hold the time back, and no more.
    const bool is_presumed = host.machine() != host.report.offer.machine;
    told.add(machine, clock);
    believed.add(machine, has_leapt || is_presumed ? std::min(clock, own) : clock);
    if (abs(host.leapt) <= kClocksAgreeWithin) steady.add(machine, clock);
  }
  return told.is_agreed() ? believed.median() : std::min({own, believed.median(), steady.median()});
}

sys_seconds campus_time(Clock own, const HeardHosts& hosts, const std::string& own_machine) {
  return std::chrono::floor<std::chrono::seconds>(campus_clock(own, hosts, own_machine));
}

bool do_most_machines_have(Clock time, Clock own, const HeardHosts& hosts, const std::string& own_machine) {
  std::set<std::string_view> machines{own_machine};
  Ballot told;
  told.add(own_machine, own);
  for (const auto& [id, host] : hosts) {
    if (host.machine().empty() || host.is_retired) continue;
    machines.insert(host.machine());
    if (const std::optional<Clock> clock = clock_of(host)) told.add(host.machine(), *clock);
  }
  return 2 * told.votes_for(time) > std::ssize(machines);
}

}  // namespace holdfast::inline control
