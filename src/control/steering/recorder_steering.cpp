#include "control/steering/recorder_steering.h"

#include <algorithm>
#include <bit>

#include "control/steering/record_switches.h"

namespace holdfast::inline control {
namespace {

constexpr std::ptrdiff_t kCopies = 2;
// A fault that every recorder gets must not put each lecture on all of them.
constexpr std::ptrdiff_t kMostCopies = 4;
// A relief has by then fetched what came before it.
constexpr Duration kReliefTakes = 1min;
// Disks that last longer than this are equal, and the CPU counts.
constexpr Duration kAmpleRoom = 4h;

// What a recorder can do for one lecture, from the worst to the best.
enum class Fitness : std::uint8_t { kWritesNothing, kNearlyFull, kFaulty, kWell };

struct Candidate {
  const HeardHost* host = nullptr;
  std::size_t lectures = 0;
  double kbps = 0;  // of those, at their caps

  [[nodiscard]] const HostOffer& offer() const { return host->report.offer; }

  // Until its disk is full, with that lecture among its own.
  [[nodiscard]] Duration room(const OpenLecture& lecture) const {
    const std::optional<std::uint64_t> bytes = host->report.free_bytes;
    if (!bytes) return host->report.fault.empty() ? kAmpleRoom : 0s;
    const double added =
        std::ranges::count(lecture.recorders, offer().id.number) > 0 ? 0 : lecture.plan.max_kbps;
    const double seconds = static_cast<double>(*bytes) / 125 / std::max(kbps + added, 1.0);
    return from_seconds(std::min(seconds, to_seconds(kAmpleRoom)));
  }

  [[nodiscard]] Fitness fitness(const OpenLecture& lecture) const {
    if (room(lecture) < 1s || host->unrecorded.contains(lecture.booking.id)) return Fitness::kWritesNothing;
    if (room(lecture) < kReliefTakes) return Fitness::kNearlyFull;
    return host->fault().empty() ? Fitness::kWell : Fitness::kFaulty;
  }
};
using Candidates = std::map<std::uint32_t, Candidate>;

std::vector<const Candidate*> named_for(const OpenLecture& lecture, const Candidates& living, Fitness least) {
  std::vector<const Candidate*> named;
  for (const std::uint32_t number : lecture.recorders) {
    if (living.contains(number) && living.at(number).fitness(lecture) >= least)
      named.push_back(&living.at(number));
  }
  return named;
}

// Null if it has two that are as fit as any other.
Candidate* next_recorder(const OpenLecture& lecture, Candidates& living) {
  const std::vector<const Candidate*> well = named_for(lecture, living, Fitness::kWell);
  const auto merits = [&](const Candidate& each) {
    // Room counts in doublings, so that disks which are about as full share the lectures.
    return std::tuple(each.fitness(lecture),
                      well.empty() || well[0]->offer().address.ip != each.offer().address.ip,
                      well.empty() || well[0]->offer().site != each.offer().site,
                      std::bit_width(static_cast<std::uint64_t>(each.room(lecture) / 1s)), ~each.lectures);
  };
  Candidate* best = nullptr;
  for (auto& [number, each] : living) {
    if (std::ranges::count(lecture.recorders, number) == 0 &&
        (best == nullptr || merits(each) > merits(*best)))
      best = &each;
  }
  const bool is_needed = best != nullptr &&
                         std::ssize(named_for(lecture, living, best->fitness(lecture))) < kCopies &&
                         std::ssize(named_for(lecture, living, Fitness::kFaulty)) < kMostCopies;
  return is_needed ? best : nullptr;
}

// Each costs the relays three streams. The notes still name one that goes, so it completes its copy later.
void dismiss_surplus(OpenLecture& lecture, const Candidates& living) {
  std::vector<const Candidate*> kept = named_for(lecture, living, Fitness::kWell);
  std::erase_if(kept, [&](const Candidate* each) {
    return std::ranges::count(each->host->report.carried, lecture.booking.id) == 0;
  });
  std::vector<const Candidate*> named = named_for(lecture, living, Fitness::kWritesNothing);
  if (std::ssize(kept) < kCopies || std::ssize(named) <= kMostCopies) return;
  std::ranges::stable_sort(named, std::greater(), [&](const Candidate* each) {
    return std::pair(std::ranges::count(kept, each), each->fitness(lecture));
  });
  for (const Candidate* each : std::span(named).subspan(kMostCopies))
    std::erase(lecture.recorders, each->offer().id.number);
}

void name_recorders(const HeardHosts& hosts, Candidates& living, OpenLecture& lecture) {
  while (Candidate* next = next_recorder(lecture, living)) {
    lecture.recorders.push_back(next->offer().id.number);
    ++next->lectures;
    next->kbps += lecture.plan.max_kbps;
  }
  dismiss_surplus(lecture, living);
  // A retired one may be the only one with room.
  if (named_for(lecture, living, Fitness::kNearlyFull).empty()) return;
  std::erase_if(lecture.recorders, [&](std::uint32_t number) {
    const auto host = hosts.find({HostKind::kRecorder, number});
    return host == hosts.end() || host->second.is_retired;
  });
}

bool keeps(const HeardHost& recorder, const OpenLecture& lecture) {
  const auto is_in = [&](const auto& lectures) {
    return std::ranges::count(lectures, lecture.booking.id) > 0;
  };
  if (recorder.is_lost() || is_in(recorder.unrecorded) || is_in(recorder.report.held_back)) return false;
  // A break of the source is no cure.
  const bool is_still_unfed = lecture.is_unrecorded && is_in(recorder.report.unwritten);
  return is_in(recorder.report.carried) || (recorder.fault().empty() && !is_still_unfed);
}

}  // namespace

void steer_recorders(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures) {
  confirm_switches(hosts, lectures);
  Candidates living;
  for (const auto& [id, host] : hosts) {
    if (id.kind == HostKind::kRecorder && !host.is_lost() && !host.is_retired) living[id.number] = {&host};
  }
  for (const auto& [id, lecture] : lectures) {
    for (const std::uint32_t number : lecture.recorders) {
      if (!living.contains(number)) continue;
      ++living[number].lectures;
      living[number].kbps += lecture.plan.max_kbps;
    }
  }
  for (auto& each : lectures) {
    OpenLecture& lecture = each.second;
    if (lecture.booking.record) {
      name_recorders(hosts, living, lecture);
    } else if (!lecture.is_lit()) {
      lecture.recorders.clear();
    }
    lecture.is_unrecorded =
        lecture.booking.record && std::ranges::none_of(lecture.recorders, [&](std::uint32_t number) {
          return keeps(heard_of(hosts, {HostKind::kRecorder, number}), lecture);
        });
  }
}

}  // namespace holdfast::inline control
