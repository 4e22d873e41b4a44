#include "control/steering/recorder_steering.h"

#include <algorithm>

namespace holdfast::inline control {
namespace {

constexpr std::size_t kCopies = 2;
// A fault that every recorder gets must not put each lecture on all of them.
constexpr std::size_t kMostCopies = 4;

}  // namespace

void steer_recorders(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures) {
  std::map<std::uint32_t, const HeardHost*> living;
  for (const auto& [id, host] : hosts) {
    if (id.kind == HostKind::kRecorder && !host.is_lost() && !host.is_retired) living[id.number] = &host;
  }
  std::map<std::uint32_t, std::size_t> loads;
  for (const auto& [id, lecture] : lectures) {
    for (const std::uint32_t recorder : lecture.recorders) ++loads[recorder];
  }
  for (auto& [id, lecture] : lectures) {
    std::vector<std::uint32_t>& named = lecture.recorders;
    if (!lecture.booking.record) {
      named.clear();
      continue;
    }
    std::vector<HostOffer> well;
    std::vector<const HostReport*> others;
    for (const auto& [number, host] : living) {
      if (std::ranges::count(named, number) == 0) {
        others.push_back(&host->report);
      } else if (host->report.fault.empty()) {
        well.push_back(host->report.offer);
      }
    }
    const auto drawbacks = [&](const HostReport* report) {
      const HostOffer& offer = report->offer;
      return std::tuple(!report->fault.empty(), !well.empty() && well[0].address.ip == offer.address.ip,
                        !well.empty() && well[0].site == offer.site, loads[offer.id.number]);
    };
    while (well.size() < kCopies && !others.empty()) {
      const HostReport* best = std::ranges::min(others, {}, drawbacks);
      if (living.size() - others.size() >= (best->fault.empty() ? kMostCopies : kCopies)) break;
      std::erase(others, best);
      named.push_back(best->offer.id.number);
      ++loads[named.back()];
      well.push_back(best->offer);
    }
    std::erase_if(named, [&](std::uint32_t number) {
      const auto host = hosts.find({HostKind::kRecorder, number});
      return !well.empty() && (host == hosts.end() || host->second.is_retired);
    });
  }
}

}  // namespace holdfast::inline control
