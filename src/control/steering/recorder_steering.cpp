#include "control/steering/recorder_steering.h"

#include <algorithm>

namespace holdfast::inline control {
namespace {

constexpr std::size_t kCopies = 2;
// A fault that every recorder gets must not put each lecture on all of them.
constexpr std::size_t kMostCopies = 4;

using Recorders = std::map<std::uint32_t, const HeardHost*>;

void name_recorders(const HeardHosts& hosts, const Recorders& living,
                    std::map<std::uint32_t, std::size_t>& loads, std::vector<std::uint32_t>& named) {
  std::vector<HostOffer> well;
  std::vector<const HeardHost*> others;
  for (const auto& [number, host] : living) {
    if (std::ranges::count(named, number) == 0) {
      others.push_back(host);
    } else if (host->fault().empty()) {
      well.push_back(host->report.offer);
    }
  }
  const auto drawbacks = [&](const HeardHost* host) {
    const HostOffer& offer = host->report.offer;
    return std::tuple(!host->fault().empty(), !well.empty() && well[0].address.ip == offer.address.ip,
                      !well.empty() && well[0].site == offer.site, loads[offer.id.number]);
  };
  while (well.size() < kCopies && !others.empty()) {
    const HeardHost* best = std::ranges::min(others, {}, drawbacks);
    if (living.size() - others.size() >= (best->fault().empty() ? kMostCopies : kCopies)) break;
    std::erase(others, best);
    named.push_back(best->report.offer.id.number);
    ++loads[named.back()];
    well.push_back(best->report.offer);
  }
  std::erase_if(named, [&](std::uint32_t number) {
    const auto host = hosts.find({HostKind::kRecorder, number});
    return !well.empty() && (host == hosts.end() || host->second.is_retired);
  });
}

bool keeps(const HeardHost& recorder, const OpenLecture& lecture) {
  const auto is_in = [&](const auto& lectures) {
    return std::ranges::count(lectures, lecture.booking.id) > 0;
  };
  if (recorder.is_lost() || is_in(recorder.unrecorded)) return false;
  // A break of the source is no cure.
  const bool is_still_unfed = lecture.is_unrecorded && is_in(recorder.report.unwritten);
  return is_in(recorder.report.carried) || (recorder.fault().empty() && !is_still_unfed);
}

}  // namespace

void steer_recorders(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures) {
  Recorders living;
  for (const auto& [id, host] : hosts) {
    if (id.kind == HostKind::kRecorder && !host.is_lost() && !host.is_retired) living[id.number] = &host;
  }
  std::map<std::uint32_t, std::size_t> loads;
  for (const auto& [id, lecture] : lectures) {
    for (const std::uint32_t recorder : lecture.recorders) ++loads[recorder];
  }
  for (auto& each : lectures) {
    OpenLecture& lecture = each.second;
    if (lecture.booking.record) {
      name_recorders(hosts, living, loads, lecture.recorders);
    } else {
      lecture.recorders.clear();
    }
    lecture.is_unrecorded =
        lecture.booking.record && std::ranges::none_of(lecture.recorders, [&](std::uint32_t number) {
          return keeps(heard_of(hosts, {HostKind::kRecorder, number}), lecture);
        });
  }
}

}  // namespace holdfast::inline control
