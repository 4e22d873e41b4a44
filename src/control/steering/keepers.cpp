#include "control/steering/keepers.h"

#include <algorithm>

namespace holdfast::inline control {

bool could_keep_elsewhere(const HeardHost& host, const std::string& machine) {
  return host.report.offer.keeps_copies && !host.is_retired && host.machine() != machine;
}

std::set<HostId> choose_keepers(const HeardHosts& hosts, const std::string& machine,
                                const std::set<HostId>& present, const std::set<HostId>& failing) {
  constexpr Duration kGoneAfter = 3 * kHostReportPeriod;
  std::vector<const HeardHost*> able;
  for (const auto& [id, host] : hosts) {
    if (host.report.offer.keeps_copies && host.has_reported && host.silence < kGoneAfter && !host.is_retired)
      able.push_back(&host);
  }
  std::set<HostId> chosen;
  std::set<std::string> machines;
  const auto drawbacks = [&](const HeardHost* host) {
    const HostId id = host->report.offer.id;
    return std::tuple(failing.contains(id), host->machine() == machine, machines.contains(host->machine()),
                      !present.contains(id), !host->report.offer.has_copy, id.kind == HostKind::kRelay);
  };
  while (chosen.size() < kKeepers && !able.empty()) {
    const HeardHost* best = std::ranges::min(able, {}, drawbacks);
    chosen.insert(best->report.offer.id);
    machines.insert(best->machine());
    std::erase(able, best);
  }
  return chosen;
}

}  // namespace holdfast::inline control
